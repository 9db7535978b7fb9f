# A quorum's fork took what an operator fronted

Found by a model, by reading, and reproduced on processes. A model wrote the fix and this entry.

## Problem

A quorum certifies an accomplice's withdrawal, and an operator pays it. The log that settles has moved those funds, so nothing credits the operator.
A quorum could take half of each operator's capital every week.

**This entry first said that no fix is possible, and that was wrong.** It argued that an operator sees the same messages under an honest and a forking quorum until a checkpoint
is final, which is true, and that waiting for one takes up to 16 blocks. But 10 of those blocks are the interval between checkpoints, which is only the nodes' policy.
The ledger admits one in every block.

## Options

| Option | Result |
|---|---|
| Pay once the withdrawal has settled | At least 26 blocks after a checkpoint, and the promise is 10. |
| Repay from the quorum's stakes | A fork needs no conflicting votes in one view, so nobody is slashed. 27 stakes are also worth less than three vaults. |
| A lower cap | It only bounds the loss. |
| **Pay under a final checkpoint, and post one in every block while a withdrawal waits** | Selected. The Payout is in block 7 in place of block 1. No ledger rule changes. |

The old behaviour remains behind `instant_fronting_limit`, which is 0 by default. It gains 6 blocks, and the process tests show that a fork then takes the whole amount.

## Which checkpoint is safe

Each of these rules was attacked on paper before it was built.

| Rule | How it fails |
|---|---|
| The checkpoint's log is a prefix of the operator's | The quorum understates `byte_count`, and settlement skips the transfer that funds the withdrawal. A false `base_height` skips or adds an import. |
| Every pending checkpoint equals one of the replica's headers, in root, count, bytes and height | The false checkpoint settles first, and the withdrawal comes later. |
| The same for the settled ones too, since the replica last adopted the settled ledger | This was the plan. It has three holes. **A replica follows a certified header whose `byte_count` is false**, and only logs the violation, so its headers are the quorum's word. **A replica that lags takes a peer's snapshot**, for which only the quorum vouches, and a quorum can make it lag: the log is then true and the balances are forged. And settlement deletes settled checkpoints, so a node that was down cannot list them. |
| The guard executes the pending checkpoints on its settled ledger | Exact, and independent of the replica. But it executes every transfer a third time, within the block in which the Payout is due, and keeps another copy of the state. Not built. |
| The replica executes its unsettled log on the settled ledger at each start | Exact, with no stored state. It needs a second ledger in memory, and replays up to 720 blocks of load at each start. Not built. |
| Compare the settled root with the replica's own root at that position, in every block | Covers all three holes with no history. But a replica has no root for a position that it passed before a restart, or inside a batch, so every restart would stop its fronting until a new checkpoint settled: 26 to 720 blocks. |
| **Compare the roots once, and then check each checkpoint against the segments** | Selected. A stored cursor carries the result through restarts. It is tied to the state's lineage, which a peer's snapshot or a resumption changes. If the cursor is lost or a checkpoint was missed, the roots are compared again. |

The size is compared for each checkpoint, and not as a total: after an overstated one, the next honest header understates its own part.

Four more conditions came from the same review:

- **Forced progress** could overtake the checkpoint. So its margin must hold in settlement's schedule, and settlement must not lag.
- **A predecessor that is about to be void** takes its successors along. Refusing under any demanded checkpoint would let a stranger stop fronting for the price of a demand,
  so a demand counts only once less than `max_availability_delay` is left to post.
- **A segment that no post can hold** makes its checkpoint void at the first demand, so the audit checks the limits.
- **In era 1 a connector proof ends a withdrawal's expiry**, and a fork can drop the proof. So an offer names only a proof that the checkpoint has.

A takeover needs an empty list of pending checkpoints, so it cannot drop one. A reorg cannot reach a final one. An upgrade starts to meter
the pending checkpoints, which changes nothing for true sizes. Watchers pay only what has settled, as before.

**A future rule that shortens a pending checkpoint under the same index** must make the audit check that index again, because the cursor assumes that a final record never changes.

## Who posts and who pays

The plan was that every operator posts after one missed block. But a withdrawal that arrives just after a checkpoint was built looks like a miss, and under steady load
that is most of them, so 40 checkpoints would go into each block. Two operators now have one block each, and then all post. The worst case is the same: block 3.
All stop after `fronting_timeout`, because a checkpoint that settlement refuses would otherwise cost 40 slots in every block.

An operator posts once for a block. So under steady load a Payout is in block 8, and only the first withdrawal of a block gets block 7. Replacing the checkpoint for each
arrival would raise its fee each time, or take a slot for each of the 17 withdrawals of an average block.

Four operators may pay at finality, and all one block later. Turns of two blocks, as for instant payments, would pass block 10.

## Bids

| Post | Tried | Result |
|---|---|---|
| Checkpoint, Payout | A move's bids, with its floor of 1,024 | In an empty block, each would cost more than the minimum fee of 1,000 earns. The floor now applies only after a post is outbid. |
| Demanded data | A move's bids | The posts of 40 operators are the market, so each block doubles it. Against outside traffic at 1,000, the mean fee over 15 blocks was 20,410,880. |
| Demanded data | The market rate, doubling once outbid, up to `challenge_reward` | Selected. The mean fee was 1,024, and keeping one post out of 60 blocks costs over 100 vaults. |

Era 2 had no subsidy. It now has one for the bid alone: a Payout still starts only if its fees cover the base fee.

## The cap

It stays, because a quorum can fill the log with more data than the honest operators can post, and then demand it. The unsettled Payouts are read from the base chain
if `node.redb` is lost. Past losses cannot be: the ledger finds a finished withdrawal by its sender and nonce, and a Payout names neither.

## Costs

- A Payout takes 6 or 7 blocks more.
- Up to one checkpoint and one attestation in every block, where there was one of each in 11. Each checkpoint is also a pending record, and a download on every node.
- Each operator reads its log once more, and keeps 56 bytes for each unsettled side block.
- A quorum that has made the ledgers differ stops fronting for good. Withdrawals are then paid once they settle.

## Measurements

Each row is one run of `tovana scenario NAME --small --seed 1`, with 4 operators and a test build, on 32 cores that other work overloaded. No Payout went uncredited.

| Scenario | Block interval | Withdrawals paid within 10 blocks | Slowest, in blocks |
|---|---|---|---|
| `remittance` | 1 s | 10 of 10 | 8 |
| `withdrawal-surge` | 2 s | 104 of 104 | 8 |
| `challenge-flood` | 200 ms | 20 of 20 | 8 |
| `bank-run` | 250 ms | **312 of 500, which fails the scenario** | 18 |
| `bank-run`, with the same node code | 250 ms | 499 of 500 | 11 |

The 10 blocks used to leave 9 for the nodes' own work, and now leave 2. At a real block interval that is two minutes, but at 250 ms it is half a second, and the load average
reached 890 around the failed run. That is the likely cause, and was not isolated.

**Tests:** `crates/node/src/fronting/audit/tests.rs`, and the process tests in `fronting.rs` and `fronting_forks.rs`. Each attack of the latter also runs against instant fronting, where it must cause a loss.
