# Era 4: five proposed rules

**This is a proposal by one model. A model that did not write it [reviewed it](#review) by reading, and nothing of it is built.** Every statement about a test comes from reading it, not from running it.
Figures are computed from the default parameters unless marked. Paths start at `crates/ledger/src/` unless they name a crate.

| Rule | Fixes | Expected failures that it turns | Recommendation |
|---|---|---|---|
| 1. Holds | A new action spends the funds of a deferred one | 3 | Build |
| 2. Netting runs | A funded cycle is void | 3 | Build last. It is larger than the other four together (a guess). |
| 3. One debit for each payment | A shared or already paid connector | None exists | Build |
| 4. Expiry of unproved withdrawals | An invalid or missing connector | None exists | Build |
| 5. Leases at a later height | [A dead watcher delays deposits](bug-lapsed-watcher-delays-deposits.md) | 0; its test must be replaced | Build |

No rule turns the test of [the key that pays twice](#what-no-rule-can-fix). A payer's policy can narrow that fault in era 3.

## Rule 1: holds

> A deferred action *holds* its debit, fees included. A logged payment does so from its deferral, and a posted action from its first attempt that fails with `InsufficientBalance`.
> Copies of one signed action hold once. A hold ends when any copy executes, when the last one leaves the queue, or when the queue is removed.
> While `FORCED_IMPORT_COUNT` is 0, a debit that is not a retry fails with `FundsHeld` if it would leave less than the account's holds.
> After the queue's `last_height`, that applies only to an account whose balance covers its holds.

- **Code.** `rules/deferred_actions.rs`: `queue_action`, `retry_exit` and `remove_deferred_action` keep a sum for each `(logged_height, sender)`, so a removed queue needs no cleanup.
  `debit_transfer` (`rules/payment.rs`) and `reduce_balance` (`ledger.rs`) check it. So does the balance check in `execute_payment`, which precedes two debits. A refused post is not deferred, so the wallet must post it again.
- **Tests.** In `new_transfer_cannot_spend_the_refund_that_funds_a_deferred_one` and `exit_in_the_block_of_the_first_retry_cannot_spend_the_funds_of_a_deferred_transfer`, 4,010 is held, the new debit fails, and the next retry pays.
  The second needs the count to be 0 in the log's first import, which `count_forced_import` does. In `large_unfunded_posts_delay_no_debit_of_a_paid_exit`, the paid exit has held 4,000 since it was posted.
- **Guest.** One read of the queue for each debit, and one more while a queue exists. Nodes can cache the first, as they do `is_known_open`.
- **A quorum** can hold only what an account has signed. It cannot keep an exit out, because forced imports ignore holds.
- **Cost.** After an outage, an overdrawn account cannot spend for 2,640 blocks. Its exit then misses two days.

| Attack | Result |
|---|---|
| A stranger posts 1,000 copies of a victim's deferred exit. | They hold once. |
| A stranger posts a victim's action with a future nonce or a used key. | It holds nothing, because it has not failed for funds. |
| Strangers' posts lengthen the last pass: one full block of 30 kB posts adds about 90 imports. | A funded account loses the use of only what it owes. An overdrawn one is free at `last_height`. That is why a hold is an amount, and not a freeze of the account. |
| A sender overdraws on purpose, delays the pass beyond `last_height`, and spends. | **It works** against a deferred exit. That sender could also have exited the same funds during the outage. |

## Rule 2: netting runs

> A deferred action is a *candidate* if it is the first copy of a logged transfer, of a posted transfer whose nonce the log has skipped, or of a withdrawal whose Payout is recorded.
> In a logged import up to `last_height`, a *run* starts when a pass ends the list of payments and one of them still fails. Other retries wait until it ends. It has four phases:
>
> 1. **Select.** Visit up to 65,536 summaries, logged actions first, continuing after those of the last run. Keep each candidate that passes every check but its balance, given the ones kept before it.
>    Lock its sender. Add its debit and its credit to the two accounts' net balances. A withdrawal credits its payer.
> 2. **Trim.** While a sender's net balance is negative, drop its last kept candidate, and undo that debit and credit.
> 3. **Credit** every kept candidate's recipient, from a new pool `netting_advance`.
> 4. **Debit** every kept candidate's sender into that pool, and record its key, connector and nonce. The end of the run unlocks every sender.
>
> A run continues in every import, forced or not, with the first 1,024 due tasks. Every other debit of a locked account fails with `FundsHeld`. In a forced import or an overtaken segment it is then deferred, as for missing funds.

If a set of accounts can fund all of its deferred actions from its balances and its credits to itself, and all are kept in one run, none is dropped. By induction, no account of the set is ever negative.
A Python model of the trimming alone confirmed that, the conservation of funds, and that no balance ends negative. It had 20,000 random sets of 2 to 200 funded transfers, shuffled with up to 50 of two underfunded accounts (modelled).

- **Code.** `rules/netting.rs` gets the phases as steps over stored records. `retry_deferred_actions` starts a run, and `queue_action` writes a summary of fixed size. `records/totals.rs` needs the pool in a record of its own,
  since stored formats are frozen. `statement/recorder.rs` must name each entry's action across imports. The netting of one batch stays, because eras 2 and 3 need it.
- **Tests.** `netting_executes_a_cycle_that_spans_two_batches` has 65 candidates, which take 520 tasks, so the run ends in the test's one import.
  In `netting_executes_a_cycle_with_a_posted_transfer`, the log has skipped nonce 1, and the net balances are 5 and 40 hundredths of the initial one. In `netting_executes_a_cycle_through_the_payer_of_a_withdrawal`, both are 0.
  The test that pins 10 imports for two passes has no failing payment, so it starts no run.
- **Guest.** A step handles one candidate. At 3 tasks to select it, 1 to credit it, 3 to debit it and 1 to drop it, a run takes at most 512 imports. These task counts need a measurement in `worst_case::`.
- **A quorum** creates no money: net balances sum to the old ones less the fees, and none is negative. It can fill a run with its own transfers, which keeps a real cycle out, or splits it between two runs. It could also drop those transfers from the log.
- **Cost.** An account with a deferred action can stay locked until `last_height`, and 512 imports more. The invariant of `docs/ledger.md` gains the pool.

| Attack or option | Result |
|---|---|
| A sender exits between the credits and the debits. | The lock binds forced imports for this reason. A hold alone would let it take vaults. |
| A recipient spends its credit before the debits. | Safe: the locked senders cover it. |
| Two candidates have one key or connector, or their credits overflow. | Selection keeps the first, and checks the gross total, as `compute_net_balances` does. |
| No limit on a run | Rejected: a quorum could then lock an exit for as long as it likes. **So a cycle that spans two runs is still void.** The limit moves from 64 to 65,536. |
| A batch of 256 in one step | Rejected: it would pass one test, and fix nothing else. |
| Overdrafts; partial payments | [Rejected before](bug-deferred-actions-single-pass.md). |

## Rule 3: one debit for each payment

> A connector's spend pays at most one withdrawal of each `amount`. Another pending withdrawal with that connector and `amount` is refunded as `ConnectorSpent`, and a later one fails with that error.

- **Code.** `credit_payer` (`rules/payout.rs`) records `(connector, amount)`. `resolve_withdrawal` and `check_withdrawal` (`rules/withdrawal.rs`) read it.
  A payer must bid from the fee of the first pending withdrawal with that pair. A wallet must read the ledger's state, since a matching Payout no longer implies that its own account paid.
- **Tests to write.** Two accounts name one connector, in both orders around the Payout: one debit and one credit. That is [the joint signer's remaining case](bug-joint-signer-connector.md).
- **Guest.** One read and one write for each withdrawal. **A quorum** chooses which of two accounts pays, and both have signed that payment. **Cost:** one record, and `refund_fee` for the duplicate.

| Attack or option | Result |
|---|---|
| A stranger copies a withdrawal first, with any signature. | It pays the owner's destination in full, and the owner is refunded. It blocks nothing. |
| It states a larger connector and an `amount` of 1, as in `stranger_cannot_block_a_withdrawal_or_take_its_payout`. | That is another pair, so the owner's withdrawal still credits the payer. A client that misstates its own connector can still pay for nothing; joint signers check the output. |
| A user's second account gets ahead with the minimum fee, in an outage. | **The payer loses the difference of the fees,** never the amount. |
| One withdrawal for each connector | Rejected: [a stranger blocks the owner](withdrawal-matching.md). |
| The connector's key signs the sender | Rejected: released wallets could not withdraw. |

## Rule 4: expiry of unproved withdrawals

> Anyone may submit `ExpireWithdrawal { sender, nonce }`. It refunds a pending withdrawal as `Expired` if it has no `verified_height`, and the imported height is at least 43,200 above both its `created_height` and the start of era 4.

`ProveConnector` already sets `verified_height` only for an existing output and a valid signature. It already refunds a withdrawal whose connector was spent earlier. So this one rule covers every other unpayable withdrawal.

- **Code.** A variant in `protocol/src/operation.rs`, a branch of `dispatch_operation`, and a call of `refund_withdrawal`. `guard/src/payout/proofs.rs` proves each valid withdrawal that has been pending for 720 blocks, and expires the others.
  A payer sends no Payout for a withdrawal that is 21,600 blocks old at the base tip, unless its settled ledger has the proof.
- **Tests to write.** A zero signature, a wrong key and an unknown txid are each refunded at 43,200, and not a block before. A proved withdrawal never is. `pending_withdrawals_expire_only_in_era_1` submits no such operation, and passes.
- **Guest.** A few records. Failures count toward the quota of costly operations.
- **A quorum** can censor a proof or an expiry, and both can be posted. It cannot shorten the time, which the sender does not choose.
- **Cost.** The money of a faulty client is locked for 30 days. After an outage of every node for that long, a valid exit can be refunded, and must be repeated.

| Attack or option | Result |
|---|---|
| A Payout confirms after the refund, [as in era 1](bug-withdrawal-refunded-and-paid.md). | **The payer loses** if its Payout stays unconfirmed for 15 days and no proof confirms either. |
| Verify the signature before the debit | Rejected. It costs 384 units, against about 130 for the withdrawal's bytes, so it needs a quota. An overtaken log has no imports to renew a quota, so receipts would fail. It also cannot see a missing output. |

## Rule 5: leases at a later height

> Let `h` be a certificate's height, and `L` = `h` + `availability_window`. A certificate that fails only with `MissingWatcher` is valid if `L` is imported,
> at least one cosigning watcher had a live lease in the registry at `L`, and all of those have signed.

The registry follows from base blocks alone, so no fork changes it. Signers name the highest settled `h` whose `L` is final. Deposits then resume about 560 blocks after the last renewal, in place of 1,260. No format changes.

- **Code.** `record_roster` (`rules/seats.rs`) also stores the registry's live set. `accept_batch` (`rules/deposit.rs`) reads it. `guard/src/cosign/` selects the signers, and its permit check takes the set from the schedule's registry, since its ledger has not imported `L`.
- **Guest.** One read for each batch, and one record for each height. **Cost** to users: none.
- **A quorum** gains nothing: with the same watchers it can already name `L` itself, [which is an open fault](bug-old-roster-redirects-deposit.md). A watcher that joined after `h` is live at `L` and cannot sign for `h`, so the rule cannot bypass it. Deposits then wait as they do today.
- **Test.** `lapse_of_a_lease_settles_early_so_that_deposits_resume` asserts one remedy, which is early settlement without the lapsed watcher. `lapsed_lease_counts_for_one_more_availability_window` asserts the opposite.
  That remedy is rejected: a watcher that returns after 480 blocks would have as few as 20, not 240, to stop a withheld checkpoint, and could be outbid for them. Replace the test by one that registers a vault within 60 blocks of the lapse.

## What no rule can fix

| Test | Argument |
|---|---|
| `receipt_survives_an_exit_of_the_same_funds` | The exit has taken the funds. The ledger cannot tell the transfer from one that a quorum logged afterwards, so a credit would let a quorum empty the vaults. |
| `total_outage_reorders_no_receipt_if_a_faulty_watcher_seals`, `receipt_that_the_watcher_lacks_survives_an_outage_of_three_days` | The base chain equals that of a run in which the operators have vanished, and exits must execute. [The proof](receipts-against-exits.md) applies. |
| `posted_redeem_leaves_the_funds_of_a_transfer_whose_record_is_lost` | The Redeem executes before the ledger sees the transfer. Only a second copy of the node's record helps. |
| `key_pays_once_if_an_exit_overtakes_its_fronted_withdrawal` | Its first Payout names no sender and no key. The same base chain arises if that Payout is for another key with equal terms, and then the exit must be paid. So both Payouts confirm. One debit then leaves an honest payer unpaid, which `overtaken_withdrawal_that_lost_its_key_or_lock_to_an_exit_executes_only_if_it_was_paid` forbids. |

**The key needs the payer to publish it, and no new rule.** A payer posts the signed `Pay` beside its checkpoint. It fronts once that post is final, if no earlier unsettled post has the key.
A forced import then gives the key to that withdrawal, and refuses the exit. A post holds about 80 withdrawals, so 174 keyed ones a block take 3 slots or more.
Instant fronting stays exposed, and so does a post that is deferred for its funds while a smaller exit takes the key. An exit can still overtake an unsettled cancellation. A replacement test would post the logged withdrawal before its Payout.

## The upgrade from era 3

- Follow [the steps for an era](numbered-eras.md#adding-an-era). Every rule tests `get_active_era`, so the image of era 3 stays true for 720 blocks after the commit. `ExpireWithdrawal` is malformed until then.
- A retry queue that exists at the start keeps the old rules until it is removed. So no hold or summary needs a migration.
- Rule 3 does not know of Payouts that were credited earlier, which the joint signer's check for an unspent connector covers. Rule 4 refunds old unpayable withdrawals 30 days after the start. Rule 5 needs `L` to be after the start.
- The graph does not change, but the commit still needs every member, sweeps every vault and reopens every channel. The yearly renewal costs the same, so adopt era 4 in its place.
- Not checked: whether released clients tolerate the error `FundsHeld`, a block that holds the new operation, and a certificate without a watcher whose lease has just lapsed.

## Review

A model that did not write the proposal read it against the ledger's rules and the named tests. It ran no test, so each attack is an argument. The text above is unchanged. **No rule is ready to build as written.**

| Rule | Verdict | Its tests, traced through their source |
|---|---|---|
| 1 | Needs three changes | All three would pass. |
| 2 | **Broken** by two attacks, each with a repair | All three would pass, in spite of both attacks. |
| 3 | Needs one change | None exists. |
| 4 | Needs two changes | `pending_withdrawals_expire_only_in_era_1` is unaffected. |
| 5 | Needs one change, or it **loses a deposit** | The two named tests do contradict each other. |

**Rule 1.** I found no theft.
- The sum of holds needs 128 bits. `netting_overflows_no_balance_and_uses_no_idempotency_key_twice` already defers three transfers of `u64::MAX / 2` from one sender.
- A withdrawal that a wallet signs again is another signed action, so it holds twice, and can make a funded account overdrawn. Hold once for each sender and connector.
- A quorum can keep an exit out until `last_height`: it imports the block in its log, and the post fails with `FundsHeld`. The exit then depends on a later post, which I did not check in released wallets. The API must map the error to an existing `ErrorCode`, since released clients cannot parse a new one.

**Rule 2.** The argument for trimming holds, and 512 imports is a true bound.
- **A stale balance creates money.** Select spans imports, and locks only senders. An account is first visited as a recipient, spends its balance, and is then kept as a sender against the balance that was read first, as `compute_net_balances` reads it.
  Its recipient is credited, and its debit fails or panics the guest. Store only net changes, and read each balance after its lock.
- **The advance overflows the totals.** A quorum logs a cycle whose gross total just fits in 64 bits. A deposit between Credit and Debit passes the check in `credit_vault`, which counts only the backing, and `move_funds` saturates.
  Apply each account's net change, debits first. No advance then exists.
- With rule 3, Select must reserve the pair `(connector, amount)`. Otherwise another account takes it before Debit, and one Payout debits both.
- Filling a run needs no quorum: one user gets 65,536 receipts, and exits their funds. Runs then follow each other until `last_height`, and deferred exits are retried only between them. A cycle of posted actions alone starts no run.

**Rule 3.** It stops the second debit. But the payer can lose the fee without an outage, even if it bids from the first pending withdrawal of the pair.
A user lists a withdrawal of another payment first, and then one with a high fee. `handle_connector_spend` resolves only the first, and defers the other to the end of the import.
A second account's copy with the minimum fee, posted after the Payout in that block, is credited at once and takes the pair. While `DEFERRED_SPENDS` has the connector, a new withdrawal must join its list.

**Rule 4.** The payer's margin holds, because `created_height` is never above the base tip.
- Successful expiries must count toward the quota of costly operations. Each pays about 18 units for its bytes, against 48 for a refund as a due task, and a quorum can accumulate any number and log them together.
- An expiry must fail while `DEFERRED_SPENDS` has the connector. Otherwise it refunds a withdrawal whose Payout is already imported.

**Rule 5.** I found no theft while an honest watcher's lease is live. The client already judges leases at the tip, so it should accept these certificates.
But `is_certificate_usable` accepts a funded vault after `certificate_lifetime` only if every watcher that was live **at `h`** still has its seat. Here that includes the dead watcher, which is removed about 3,360 blocks after its lapse.
If an outage delays the registration that long, the deposit is never credited. Today's certificates omit that watcher from the live set, and survive. That check must use the live set at `L`.

**What no rule can fix.** The first three rows stand. The row for the key proves less than its heading says.
- The argument holds only while a Payout names no key and the payer posts nothing. The proposal's own policy removes the fault for a payer that waits. So a fix exists, and the test stays open because it omits that post.
- An unsound rule could turn the test: delay a keyed exit while an unmatched Payout has equal terms. The opposing test puts its Payout after the post, so it would pass too. The delay must end if the log never returns, and the fault then returns.

**The upgrade.** I found no fault. An old retry queue can outlast the start by more than `inclusion_timeout`, because each further outage renews its `last_height`.
