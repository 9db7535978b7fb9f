# Custody of receipts

## Problem

A receipt proved that a quorum had voted for a block, and nothing about who could settle it. Three things followed.

- A node and its client each posted the certificate to the watchers, and skipped one that had been silent for 1 s. If the operators then vanished,
  [the receipt was lost](bug-last-receipts-need-a-certificate.md).
- A faulty node could [serve a block that a takeover was about to drop](bug-takeover-reorders-served-blocks.md). Its certificate was valid.
- Each sender kept one post open, so a receipt waited for up to two round trips to the farthest watcher. The watcher first polled one random
  peer for the block. With 13 operators in three emulated regions and 3,000 transfers a second, p99 was 817 to 845 ms, against 367 to 373 with no wait.

## Options for who signs

| Option | Result |
|---|---|
| Every live watcher, always | The only rule that survives the loss of all operators while a watcher is down. One faulty or lagging watcher stops all payments. Rejected on paper. |
| Any one watcher | It may be the faulty one. Rejected on paper. |
| A quorum of operators, always | No cover if all operators vanish, and 1,560 more messages for every block. Rejected on paper. |
| Every live watcher, or else a quorum of operators | Chosen. Either group has an honest member that refuses a revocable block, and keeps the others. |

## Options for the path

A model measured the first three in a prototype without signatures, in the setting above.

| Option | p99 ms |
|---|---|
| One open post for each watcher | 817, 845, 827 |
| Concurrent posts | 578, 573, 582 |
| Operators post every certificate, and the watcher streams its durable height | 452, 471 |
| Operators stream certificates, and signers stream signed logs | Chosen |

- In the prototype the watcher's replica went from 0.20 to 0.38 core, because its follower downloaded and executed each block again. Now a commit from shards keeps the follower idle,
  as consensus does on an operator, and a failed one starts it at once.
- Streaming votes in place of certificates would send a twentieth of the bytes, and save a hop for a watcher that is far from every operator. It needs a second vote
  counter outside the engine, and a hook after the journal's sync. It was not built.
- The operators' signatures use the same stream as the watchers'. A request for each receipt would have cost a whole round trip after the 100 ms.
  A node opens those streams at submission if the watchers were late for the last block, so only the first receipts of an outage wait for the 100 ms.
  Lateness is measured apart from receipts. Judging it by who completes a receipt first would keep the operators on for ever wherever they are the faster group.

## Measured

Release builds on an idle machine with 32 cores: 13 operators behind a delay proxy, in three regions with round trips of 80, 140 and 200 ms, the watcher in the central one,
and 3,000 transfers a second. The commits ran alternately, three times each, and no transfer failed. `03bd4967` also has other changes, so no part was timed by itself.

| ms | `c4f46e39` | `03bd4967` |
|---|---|---|
| Healthy, p50 | 374, 400, 394 | 276, 277, 270 |
| Healthy, p99 | 677, 683, 655 | 414, 416, 416 |
| First 5 s, p99 | 960, 928, 1,261 | 723, 1,057, 1,050 |
| The 12 s in which 4 operators are killed, p99 | 988, 1,177, 974 | 837, 845, 937 |
| With those 4 down, p50 | 505, 533, 512 | 417, 416, 416 |
| With those 4 down, p99 | 945, 935, 944 | 841, 843, 849 |
| Processor time of a run, in seconds | 808, 818, 799 | 801, 818, 767 |

The first 5 s did not clearly improve. A watcher that is far away or down has not been timed, and neither have 40 operators.

## What changed from the first design

The first design signed a header's digest, while `check_receipts_allowed` held. Attacking it on paper, and then the existing tests, changed these.

| Attack | Change |
|---|---|
| Nodes store different headers, and a signer may be ahead of the receipt or behind it. | The statement is a log's length and root. One Merkle path from the receipt's segment proves a common prefix in both directions, so no new kind of proof is needed. |
| The block that reaches the limit of unsettled data fails that check, so its own receipts would be withheld. | Signers ignore that limit. Voters and followers enforce it already. |
| A signer restarts during a suspension, and may no longer sign what it signed before. | It stores the statement in the same sync as the log, and signs it again. |
| The client's registry is an hour old, and names a watcher that has left. The node's custody is then complete, and useless. | The request names the client's watchers. The node needs those and its own, or else the operators. |
| With no quorum, one faulty watcher withholds its signature. Exits read receipts as evidence of what the account signed, so it could block them. | That read asks for no custody. With no quorum, a watcher answers such a request from its own synced log. |
| The operators complete the custody while the watcher lags, and then vanish. The client no longer posts the certificate. | The watcher keeps the newest streamed certificate, and commits it from shards once its log stalls, however far behind it is. That held only for 1,024 blocks, until [the shards moved to disk](bug-lagging-watcher-drops-shards.md). |
| A takeover replaces the log during the wait, and new signatures reach the old receipt's length. | The node checks after the wait that the receipt's log is still its own. |
| An operator that started from a snapshot cannot build a checkpoint. | It signs nothing until it has the skipped log. No test covers this. |
| New routes would answer `not_found` on an older node, which a client would read as "no such operation". | A header on the existing routes asks for custody. |

Two wrong guesses showed in tests. A union of both response types in the OpenAPI document broke the explorer's generated types, as it would any generated client, so the
custody has its own extension field. And streams outlived a peer's change of URL, so a test of the follower never saw it run; they now end at that change.

One of ten runs of a test on a loaded machine showed a third. A watcher that was over 64 blocks behind tried its shards only after a second with no new certificate. Without a
peer to download from, it then never caught up while the chain ran. It now tries them once a second while its own log is stalled.

The first design also had the watcher's guard store the block before the signature. That puts a second process and a second sync on every receipt, and protects only against the loss of the replica's
store in the minutes before the next checkpoint, together with the loss of all operators. It was not built.

## The delay before the operators are asked

It was 100 ms at first. With 40 operators in three regions, the watcher's signature reached the farthest region 88 ms after the commit at the median, so the operators signed 74% of that region's receipts although
nothing had failed. Their streams, syncs and signatures took about a seventh of a replica's samples, and stayed on for 10 s after each late block. On a busy machine that made the watcher later still.
The delay is now 200 ms, and the streams close after 2 s. In [the next runs](time-of-a-remittance.md) the operators signed 2 to 19% of the far region's receipts, against 45 to 57% on the same machines. The cost is up to 100 ms more behind a slow watcher, which was not timed.

## What remains

- If every honest signer is lost for good, so is the receipt. With the watcher down, that takes the loss of at least 14 honest operators.
  `a_receipt_survives_the_loss_of_all_operators_while_the_watcher_is_unreachable` shows it with one operator, and is expected to fail.
- A signature has no expiry. It is a promise to checkpoint, so it fails only if its signer stays down until forced progress.
- Released wallets do not verify custody, and neither does a state proof carry it. They rely on the node, as before.
- Anyone can subscribe to an operator's statements, which costs it one more sync for each block. It leaves its log free for commits at least half of the time.
- The replica's fault simulation has no watcher. Only [the one across regions](receipt-tail.md) covers custody.

## Tests

`replica/tests/cluster/custody.rs` has the signers' rules, `client/tests/lying_nodes/custody.rs` the client's, and `cli/tests/cluster/custody.rs` two runs under load on real processes.
In the second, every node is killed, and the watcher alone checkpoints and posts what it had signed.

## The rules as built at `a92db785`

A node signs the length and the root of its log, after it has synced the log, the last certificate and a record of that statement.

| It signs | If |
|---|---|
| Its head | It could still checkpoint that head in time: no forced progress is near, no takeover is due, and the head is at most 90 base blocks behind the base ledger. |
| The settled log | Otherwise. So settled blocks keep their receipts during a suspension. |
| Nothing | It has started from a snapshot, and the skipped log is neither settled nor downloaded. |

In era 3, exits wait until a watcher's signed log has settled, because it [seals](../docs/settlement.md#seals) only then. So a cosigning watcher signs its head only
within these limits, and receipts otherwise take the operators' custody.

- No posted operation has waited for over 900 blocks.
- At most 6 GB is unsettled, which the watcher can post alone.
- Every pending checkpoint is a prefix of its log, and the last committee change is checkpointed.
