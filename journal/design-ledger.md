# Design notes: the ledger's edge cases and quotas

As built at `a92db785`, for eras 2 and 3. [The manual](../docs/ledger.md) has the main rules. The checker's model implements both texts, and shares no code with the ledger.

## Genesis

The genesis state holds the initial balances, and seats each member with a live lease and no stake.
Until deposits with the purposes `Stake` and `Allocation` have funded both, the ledger refuses other
deposits and every action but `Announce` with `not_open`; `RegisterVault` works. What a deposit brings beyond the need goes
to its recipient's balance. A genesis member that never deposits keeps the ledger closed. Until it opens, nobody loses a seat for silence.

## Deposits

A vault is credited when the ledger has both its certificate and its finalized output, in either
order. The transaction needs a `Deposit` tag, and the output must have the certified key and amount.
An output belongs to one vault, and an index is registered once.

A certificate names a base height `H` that is imported (watchers sign only a settled one) and at most `certificate_lifetime` old, [outages](../docs/ledger.md#outages) aside. Its
signers must all have had a seat at `H`, and include a quorum of the committee (27 of 40), every
cosigning watcher whose lease was live at `H`, and at least one cosigning watcher. The signatures
of a batch are verified once, at its first vault.

Once the ledger is open, a new vault holds at least `min_vault_amount`, 10,000. A registration lasts until it is cancelled; `Queries::list_registered_vaults` lists the unfunded ones.

## Withdrawals

The import watches every pending connector, so these outcomes need no further operation.

| What the ledger imports | Outcome |
|---|---|
| A spend of the connector with the payment at the same index, and a `Payout` tag | The tag's payer is credited `amount + fee`. |
| The same, with no tag for that input | Paid. The funds go to the reserve. |
| Any other spend | Refunded. |

A Payout that is imported before its withdrawal is kept, and matches when the withdrawal executes.
Any other earlier spend takes a `ProveConnector`.

A withdrawal is at most `max_vault_amount`. There is one for each sender and connector, even if it is refunded; another gets
`duplicate_withdrawal`. A pending one never expires, and needs no connector proof: only the spend of its connector ends it.

A posted `Pay` that holds a withdrawal executes with any nonce, so only its `connector_deadline` cancels it, unless a Payout came first. From era 3 on, that deadline
binds a logged withdrawal in the same way. In era 2, a later Payout lets the log execute it. If an exit's nonce is not the
account's next, the ledger lists it under a unique one from 2^52 on. One logged copy with its terms, identity and reference succeeds, and
only uses a nonce. A posted `Withdraw` always needs its nonce.

## Challenges

A Challenge's tag carries the challenger's signature over the channel root, and its [bond](../docs/disputes.md#bonds) is in that root. A forfeited stake pays
`challenge_reward` at the Forfeit, and then `reject_reward` for each rejected false Claim. The rewards go to the first challenger that has a stake or
bond, until a cosigning watcher challenges; so `challenge_reward` is paid at most twice, unless that watcher is slashed too.

## Expired assignments

A vault locks its signers' stakes, and keeps its watchers on duty, until it is spent. So that its assignee cannot prevent
that, an assignment expires after `inclusion_timeout` + 2 × `claim_timeout` (21 days), and the vault is free again for
every other signer. The first assignee may hold a signed Release, so it stays debited, and its Claim stays true.

| Final event | Effect |
|---|---|
| A Repay or Release for any of its assignees | The vault is repaid. Each other assignee is refunded. |
| A sweep, or any other spend of the vault | Each assignee is refunded. |
| Another spend of an assignee's claim connector | That assignee is refunded. |

A node that returns after the expiry files its Claim. Faulty signers can each delay a vault once, for those 21 days.

## Posted Redeems

A claimant that cannot rely on the operators posts `RedeemAmount` operations, up to 64 in a transaction. They execute
only from the base ledger, under a counter of their own, so no use of the account's nonce affects them.

1. The budget is `amount`, or the balance if that is less.
2. The ledger assigns each of up to 32 `vault_indexes` that the claimant can redeem and the budget still covers.
3. It adds free vaults of at least `min_substitute_amount`, up to 32 in all. It searches by the power of two below a
   vault's amount, largest first, and within one the most recently freed first. After two unsuitable vaults it goes on
   to the next power. Each lookup costs 48 units.
4. The counter advances, even if nothing was assigned.

The errors are `redeem_not_posted`, `too_many_preferred_vaults` and `wrong_redeem_counter`.

## Epochs

The committee changes only when the ledger imports a multiple of `epoch_length` (360 blocks). The
number of seats is the number of operators at genesis. With `f` faults tolerated (13 of 40):

- Up to `f` queued operators are seated at one boundary, oldest first. They take vacant seats, then
  those of leavers, then those of silent operators.
- An operator is silent after `silence_timeout` (1,440 blocks) without a heartbeat. The node sends
  one after a quarter of that, and posts it on the base ledger if it is still not included at half.
  With no quorum, it then posts one after each quarter.
- Silent operators yield to newcomers only while a quorum sends heartbeats. They lose their seats if only a majority does, on the base ledger.
  Otherwise they keep them, and their silence counts again from that epoch boundary.
- A leaver goes without a successor only if nobody else is queued and at least 4 operators remain.
  The last cosigning watcher cannot leave.
- A slashed member stops signing vaults at once, and leaves the committee at the next boundary. If
  fewer than 4 operators remain, former ones keep ordering blocks.

## Stakes

| Subject | Rule |
|---|---|
| Slashing | Half of a full stake is burned. `ReportEquivocation` slashes for two conflicting finalize votes, or if a third of the committee voted twice in one view. Former operators with a stake count toward a third of all seats. Lost or restored journals explain neither, unless their operators and the liars together are [a third of the committee](../docs/known-issues.md#outages-and-forks). Operators report on both ledgers. |
| Charges | A rollover fee is at most 0.01% of its vault, and leaves 5/8 of a stake. |

## Rollover

A newcomer cannot claim a vault that was signed before it joined. Once at most `2f` of a vault's
signers are seated operators, or none is a seated watcher, the seated signers take turns of 30 blocks to roll it over: one
deposits the amount under the current signers, and redeems the old vault with the credit. When that
vault is repaid, its departed signers' stakes pay the claimant `rollover_fee`.

Above 258,048 free vaults, each operator also rolls its share of the smallest over into one, 256 at a time, for no fee.

A node uses only coins beyond its fee reserve and one `max_vault_amount`, [until the repayment](../docs/treasury.md#working-capital).
A vault that has not moved stays claimable by everyone who signed it.

## Outages

Forced imports overtake the unsettled log. From era 3 on, they wait for a [seal](../docs/settlement.md#seals), so these rules matter only for the blocks that its signer did not wait for.
What has a receipt or a confirmed deposit does not expire meanwhile:

| Subject | Rule |
|---|---|
| A logged operation | Its certificate, `connector_deadline`, idempotency key and watcher's lease expire by the last import in the log. Forced imports do not count. |
| Its nonce | Until the log imports again, it may share a nonce with a forced exit, or skip the nonce of one. It uses its own even if it fails, so its sender's later receipts stay valid. |
| An exit that overtook its funds, nonce or idempotency key | If it failed, it is *deferred*, and expires like a logged operation. One that has executed uses its nonce once that is its account's next. Its sender's later operations may skip that nonce, which a deferred `Withdraw` can then still use. |
| Any other posted action that did so | Is deferred like a `Withdraw`. Its nonce may be skipped, but not shared. |
| A logged payment that lost its funds to an exit | Is deferred too. A transfer creates its recipient's account at once, and pays that `record_fee` when it executes. |
| A logged withdrawal that lost its idempotency key or lock to an exit | Executes if it has been paid, so that its payer is credited. |
| A deposit that confirms within `certificate_lifetime` | Can be registered at any later height, while the watchers that had to sign it keep their seats, and until a new one's [admission delay](watcher-registry.md#the-admission-delay) ends. So every roster is kept. |

Each import retries the deferred payments and then the exits, in passes, until a pass completes none. Transfers among 64 consecutive
deferred payments are also netted, so a cycle such as a payment and its refund executes if together they overdraw nobody.
Retries use what an import has left of its 2,048 tasks: about 400 payments or 200 exits. An import that continues among the exits repeats the payments first.
Once the log has imported again, the retries go on while any action fails, for `inclusion_timeout` and one more complete pass.
So a payment or an exit executes if any credit of that time funds it, however many exits strangers have posted. The rest is then void.
If an epoch boundary was forced, the log's first import shares the fees again before it retries.

## Quotas

| What | Limit |
|---|---|
| Encoded operation | 16 KiB |
| Posted operations | 30,000 [cost units](design-settlement.md#work-of-one-height) for each base transaction: 80 exits, or at least 30 connector proofs of transactions up to 16 KiB. |
| Vaults that count in one deposit transaction | 256 |
| Payments of one Payout that are kept for a later withdrawal | 256; the others need `ProveConnector` |
| Logged failures, from era 3 on | 64,000 units between two imports, for the failed operations that are not payments, for applications, and for skips of either. Each counts as its bytes plus 48. Past that, only payments execute. Applications stop at half of it. |
| Logged proofs | 640,000 units between two imports. Transactions over 16 KiB get a quarter of that. |
| Expired assignments, and further withdrawals of a spent connector | 2,048 in one import. The rest carry over. |
| Signers of a vault | 80: 64 operators and 16 cosigning watchers |
| Vault index | below 2^30 |
| Sum of all vaults | 2^64 − 1 |
| One import step | 32 inputs looked up, or one watched input, operation or deposit output handled |

The state is never pruned. Accounts, spent vaults, claimed leaves, finished withdrawals and their
Payouts each keep a record.

| What | Limit |
|---|---|
| Queued operators | 64 |
| Cosigning watchers | 16 |
| Standing watchers, those with a locked bond after notice included | 16, first come |
| `Announce` | 4 for each sender and base height, because it has no fee. |
| URL | 256 visible ASCII characters |

## Parameters

| Parameter | Default | Meaning and constraint |
|---|---|---|
| `confirmations` | 6 | Fixed by the base ledger |
| `fronting_turn`, `fronting_timeout` | 2, 10 | An operator's turn at a withdrawal; then a forced exit |
| `availability_window` | 720 | Until a checkpoint settles: how far a watcher's download may lag |
| `max_availability_delay` | 480 | The time to post demanded data. It caps unsettled data at 48 GB. |
| `inclusion_timeout` | 2,640 | Until forced progress; ≥ 3 × `availability_window` + `max_availability_delay`, and ≤ 4,096 |
| `certificate_lifetime` | 3,816 | The greatest age of a vault certificate; > `inclusion_timeout` |
| `challenge_window` | 480 | How long a watcher may be away, outside a game |
| `cosigner_lease`, `lease_renewal_interval` | 540, 30 | The lease is ≥ `challenge_window` + the interval |
| `select_timeout` | 30 | The challenger's time for one move |
| `game_timeout` | 1,800 | ≥ 36 × (`select_timeout` + 6) + `challenge_window` |
| `reject_window` | 10,925 | ≥ 0.3 × (`challenge_window` + `game_timeout`) + 6, and what the worst case of Rejects needs. |
| `claim_timeout` | 13,685 | ≥ `challenge_window` + `game_timeout` + `reject_window`. In era 3 a [Claim's timeout](../docs/bridge.md#deposits) is instead 4/3 × (3 × `challenge_window` + `game_timeout`), or 4,320. |

## Era 1

Era 1 has no transfer or refund fees, `Pay`, references, idempotency keys on the ledger, permits, Releases, watcher registry, early settlement,
takeovers, outage rules, slashing for equivocation or cost limit for one height, which executes up to 65,536 segments.

| Subject | Era 1 |
|---|---|
| Windows | `certificate_lifetime` 2,880, `reject_window` 960 and `claim_timeout` 3,240. So capital returns after 3,960 blocks, or 66 hours. |
| Deposits | A certificate names any imported height within `certificate_lifetime`, even an unsettled one, and a registration cannot be cancelled. A vault has no minimum. Each node presigns a burst of 14,336 vaults, and 28 a base block. |
| Withdrawals | One is refunded at `connector_deadline`, unless `ProveConnector` on the creating transaction has verified the output and the BIP 341 signature. **A payer must not pay an unverified one unless its Payout confirms by the deadline.** The terms of a refunded one may be used again. |
| Exit premium | `exit_premium_per_block` (100) for each block past `fronting_timeout` from that verification, up to `max_exit_premium` (10,000). The seated operators' stakes pay it in equal shares. A withdrawal above `max_vault_amount` earns none. |
| Fronting | If the withdrawals' fees do not cover the base fee, an operator covers the rest out of its [subsidy](../docs/bridge.md#fronting). An exit above `max_vault_amount` waits until some node has that much beyond its reserves. |
| Operations | 256 execute from one base transaction. 1,024 `ProveConnector` execute between two imports, for all watchers together, and one counts even if it fails. |
| Checkpoints | Only the first admitted one of a base block counts, and it must prove that it extends the previous one. A stranger who outbids `challenge_reward` with shorter checkpoints for about 500 blocks suspends receipts, and after about 1,900 starts forced progress. |
| Demands | A paid one gives `demand_price` per 390,000 bytes to the checkpoint's poster, and burns as much. A newly seated watcher needs a cosigning watcher's `DemandGrant`, which is never revoked. Its abuse costs the operators base fees and block space, and cannot void an honest checkpoint. |
| Challenges | A channel's root has no value, and nothing bounds the number of channels that former members keep. A Challenge against a claimant with a false Claim earns `challenge_reward` at once, and `reject_reward` for each later Reject, even of a true Claim. Any other pays the claimant `channel_bond` from the challenger's stake or standing bond. Premiums and those bonds never take a stake below half. |
| Joining | An operator needs only its stake. A cosigning watcher needs the approval of a quorum of operators, and of every cosigning watcher with a live lease. |
| Leaving | Half of the stake unlocks after `certificate_lifetime`, once every vault assigned to the leaver is repaid. A genesis watcher that left with an earlier release needs `member announce`. |
