# Striping the mempool's lock

All runs: 7 operators on 8-core virtual machines, 2,000,000 accounts, Zipf 1.0, two load generators.

## Problem

Under overload the chain executed about 160,000 transfers a second with 30 to 45% of each machine
idle. A CPU profile was flat: SHA-256 led with 6% of the samples, and the mempool had 3%. A profile
does not show waiting, so I put temporary wall-clock timers around each stage of a block.

Milliseconds in 6 s, on the fastest and the slowest operator:

| Stage | Fast, 130,000/s | Slow, 130,000/s | Slow, 200,000/s offered |
|---|---|---|---|
| Rebuilding blocks from batches | 333 | 437 | 668 |
| Decoding, and looking operations up in the mempool | 414 | 578 | 2,358 |
| Loading accounts | 414 | 620 | 910 |
| The ledger's rules | 336 | 446 | 611 |
| Merging and hashing the tree | 1,017 | 1,391 | 2,171 |
| Writing the log | 134 | 180 | 331 |
| Removing executed operations from the mempool | 695 | 1,110 | 3,324 |
| Time for which the mempool's lock was held | 1,291 | 1,724 | 2,898 |

Spreading batches means that every operator inserts, marks and removes every operation. The lock was
held for half of the time, and the lookups run on the pool that also hashes the tree. So a worker that
waited for the lock held up a merge, once for 271 ms.

## Options

Only the last one changes code. The machines share hosts with other work, and a run's steal time
varies from 1% to 70% of a core, so single runs show only large effects.

| Option | p50 ms at 110,000/s | p99 ms | Acknowledged of 200,000/s |
|---|---|---|---|
| None | 167–170 | 381–443 | 142,000 |
| Blocks every 100 ms, to share more tree paths | 227–229 | 367–380 | 132,000 |
| The allocator keeps freed pages for 20 s | 214–263 | 582–733 | 121,000 |

| Two alternating runs each | p50 ms at 150,000/s | p99 ms | Refused | Acknowledged of 220,000/s |
|---|---|---|---|---|
| One lock | 293–304; 408–412 | 679–967; 1,080–1,320 | 0; 5.5% | 159,000; 161,000 |
| 32 locks, by sender | 210–214; 200–204 | 831–1,081; 450–528 | 1.3%; 0 | 161,000; 161,000 |

The second build also marks and sorts a leader's operations on all cores.

## Choice

Striped locks. They take a third or more off the median near the capacity. **I expected them to raise the
capacity too, and they did not.** That is set by the leader, which spends about 5 µs of wall time on
each transfer: 0.4 to rank, 0.9 to load accounts, 0.6 in the rules, 1.7 to merge and hash, and the rest
to encode and send. Then each change of leader waits for one block's execution.

The limits on the mempool's size are now checked against a sum that other threads may be changing.
Requests still insert one at a time, so only forwarded copies can pass their limit, by one job each.

Not built: selecting the next block on top of the previous block's write set while that one is still
being merged. It would take the merge off the leader's path, for at most half as much again.
