# Design notes: fronting and redeeming

As built at `0f7965b`. [The manual](../docs/bridge.md#withdrawals) has the delays, capital and limits.

## Fronting

An operator's replica offers acknowledged withdrawals to its guard. They may be on a fork that never
settles, so the guard pays an offer only while at most half of its capital awaits settlement, or
`max_vault_amount` if that is more. What settles without a credit counts toward that cap for another
week, and from `max_vault_amount` on it fails the `payout` duty. A watcher takes no offers.

All withdrawals of one base height start at one operator. Each later turn admits more of them:

| Blocks since an operator saw the withdrawal | 0 | 2 | 4 | 6 |
|---|---|---|---|---|
| Operators that may pay, of 40 | 1 | 4 | 16 | 40 |

An operator that cannot afford a withdrawal passes its turn to the next one at once. A payer leaves a
withdrawal alone while any of these holds:

- Its connector is unconfirmed, spent or wrongly signed.
- It could expire within `challenge_window` blocks. Any node then proves the connector, which removes
  the deadline. So a Payout that confirms late is still credited.
- Another spend of the connector has just entered the mempool. After one block, the payer tries to
  replace it.
- The fees of the withdrawals that would share its Payout do not cover the base fee, even with a subsidy.
  An operator gives at most `challenge_reward` / 1,440 in a block: 69,444 by default. In era 2 it gives nothing.
- The operator's ledger is more than `availability_window` behind, or forced progress is near.

If a user double-spends a connector, the rest of that Payout is sent again in batches of 8, and after a
second failure one by one.

## Repayment

A claimant redeems as soon as its side balance covers a vault. It takes vaults that are short of operators
or have no seated watcher first, then those of former members, and within each kind the largest. It leaves a
vault that holds less than `min_withdrawal_fee`, or than 12 base slots cost.

An operator submits its `Redeem` to the other operators. If its settled balance still covers a vault after
40 blocks, it posts one on the base ledger. A watcher always posts, from its settled balance: a quorum could
collect its signatures on a fork, and use them to take the nonce of each posted `Redeem`.

A `Redeem` fails if a rival takes one of its vaults first, but that leaves the nonce unused. So one post has
256 of them: up to 64 nonces, each with other vaults to fall back on. After a post that stalled, the next has a
quarter of the nonces. To stall one with a single nonce, a rival must redeem all of its vaults, up to 255. Anyone can
execute the alternative of their choice, so each is worth at least half of its nonce's largest vault.

## What the promises assume

**A withdrawal is paid** (P4) if one honest cosigning watcher that signed the live vaults stays
connected and has the capital above. All operators may be gone. The wallet needs the base ledger and
that watcher, and no base coin.

**An acknowledged transfer survives** (P2) any number of crashes, if at most 13 of 40 operators lie.
The boundary is an outage of all operators for about a day. Blocks that no running node holds cannot
be checkpointed. Their transfers execute when the operators return, after the forced exits, and fail
where an exit took the same funds. If the operators never return, those transfers never execute. A
connected watcher holds the last blocks, and settles them once [a user posts a receipt's certificate](../docs/consensus.md#watchers).

## In the wallet

1. The wallet signs against a [connector](../docs/bridge.md#withdrawals), which a node creates, so the
   user needs no base coin. `new`, `deposit` and each withdrawal request a spare one for the next
   withdrawal. If the spare is not final yet, the wallet waits up to 6 blocks.
2. The side ledger debits the account, and an operator pays on the base ledger, normally in the
   next block.
3. If no payment confirms within `fronting_timeout` (10 blocks), the wallet has a watcher post the
   same operation on the base ledger, or posts it with its own coins. With every operator gone, it
   is paid after about [`inclusion_timeout`](../docs/architecture.md#parameters), just under two days.
4. The command ends when the payment has 6 confirmations.

The wallet must be running for step 3. Once the exit is posted, it is paid whether or not the wallet
runs. While a withdrawal waits to execute, it holds the account's next nonce, and other commands wait
for it, up to `--timeout`. Several `withdraw` commands can run at once. One that is resumed near or after
its deadline is signed again with a later one, under the same nonce. If a file's rows all become forced
exits, they are posted one base block apart.

The wallet reports a withdrawal as failed only if every watcher says so. It waits 30 blocks for one that does
not answer. If the balance no longer covers a file's row, that row holds no nonce, and the later ones stay
unfinished.

## The rules as built at `a92db785`

### The budget for free requests

Connectors, spares and relays share one queue at each node. Up to 256 share a transaction.

| Resource | At once | Refill for each block |
|---|---|---|
| Requests, first come, first served | 16,384 | 768 |
| Requests, shared by settled balance | 16,384 | 768 |
| Base fees | `challenge_reward` / 10; one post up to `challenge_reward`, if the base fee needs it | `challenge_reward` / 1,440 |

The second part favours senders with more balance for each recent request, so a flood gains nothing from many accounts.
`rate_limited` means that a request was refused, and `timeout` that it is queued.

### Checkpoints before Payouts

An operator pays a withdrawal once a final [checkpoint](../docs/settlement.md#checkpoints) of its own log holds it. A fork that comes
earlier is seen before any payment, and a later one cannot displace that checkpoint.

| Blocks after the receipt | Event |
|---|---|
| 1 | The checkpoint of the operator on turn confirms. If that operator had already posted one for this block, the next operator's confirms in block 2. |
| 3 | If neither has confirmed, the checkpoints of all operators do. |
| 6 | The checkpoint of block 1 is final, and four operators may pay. All others may pay one block later. |
| 7 | The Payout confirms. With absent posters and absent first payers, it confirms in block 10. |

The checkpoint and the Payout are [expedited](design-fees.md#expedited-posts). Each bids up to the fees of its withdrawals, plus a subsidy of
`challenge_reward` / 1,440 in a block, which is 69,444 by default. An operator pays only withdrawals whose fees together cover the base fee,
and one whose own fee is below the base fee comes after the others.

### The audit of checkpoints

Each operator checks that settlement will reach its replica's state:

- The two had the same state at some settled checkpoint.
- Every checkpoint since then has the operator's own log, and declares the size and the imports that the operator computes from the segments.
- The checkpoint is certain to settle before [forced progress](../docs/settlement.md#forced-progress), and any demanded data has `max_availability_delay` blocks left to be posted.
- The operator could post the unsettled data up to that checkpoint alone: 6 GB, and 45 MB more for each block that it spans.

Otherwise it fronts nothing that a later checkpoint holds, logs the reason, and sets `tovana_fronting_suspended` to 1. Those withdrawals are paid
by other operators, or once they have settled. A restart does not interrupt the audit. After forced progress, a snapshot from a peer, or an absence in which
a new checkpoint settled, the operator fronts again once one more checkpoint has settled.

### Answers without a quorum

Without a quorum, a watcher answers account and withdrawal queries from its settled ledger, as every node does until forced progress has ended. A watcher
that restarts during the outage answers them again once the last checkpoint has settled. During forced progress it answers
`unavailable` for an account whose operations have receipts and are yet to settle, because an exit would take their funds.
In the first 1,380 blocks after its start, it does so for a balance that lacks an unsettled credit too.
