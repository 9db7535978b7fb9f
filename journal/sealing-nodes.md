# How nodes seal, and what they post beside a withheld checkpoint

[The seal](seal.md) gives the ledger's rules and an honest watcher's conditions. This entry records what building the nodes' side added. A model wrote both the code and this entry.
The options were compared by reasoning, except where a figure is given. Heights are base blocks at the default parameters, and `h` is the height of the oldest unimported operation.

## Problem

The design speaks of one watcher. A real node is two processes: the replica holds the log and signs custody, and the guard posts the seal. The guard must pay exits whatever a quorum does to the replica.

## A replica that does not answer

| Option | Result |
|---|---|
| Wait for it | A quorum that can crash or hang the replica stops every exit. `replica_faults.rs` promises the opposite. |
| The guard stores each signed block and its checkpoint | Exact, but it puts a second process and a second sync on every receipt. [Custody](custody.md) rejected that. |
| Seal once it has been silent for `challenge_window` since receipts stopped | Built first. A block that crashed every replica for 35 hours then reordered the last receipts, although they were on the watcher's disk. |
| Start the replica in a mode that only serves its log | Whatever kills or stops every replica process stops that one too. |
| The guard stops the replica, and opens its log | It interrupts a slow recovery, and the replica cannot return while the guard holds the lock. |
| **The guard opens a copy of the log** | Selected. Tables and blobs are hard links, so only the journals take space. The replica is not touched. |

The guard copies the log once the replica has been silent for a minute, and again every hour. Checkpoints, prefixes and downloads then read the copy whenever the replica does not answer.
I first took the copy only when receipts had stopped. The process test then hung, because settlement needed an earlier checkpoint's data from the replica, and so never reached that height.
A copy that is taken during a compaction may not open, and is taken again a minute later. The timeout of `challenge_window` remains only for files that never open, which is a lost disk.
Those blocks are summed, and need not be consecutive. Otherwise a replica that answers once an hour would post no data and still hold the seal back.

## Proof of a faulty quorum

| Option | Result |
|---|---|
| Any void that leaves the custody log unsettled | Simple, but an absence or an attacker's bids would then reorder receipts. |
| Compare roots, and let the guard's download and the schedule show the rest | Built first. It needed a case for each kind of lie, and [three reviews](#checkpoints-that-kept-a-watcher-from-sealing) each found more. |
| Seal after a fixed number of blocks in which the node was up and not outbid | One rule, but a void after a short outbidding must restart the count, which an attacker can then do for ever. Any bug in posting would also reorder receipts. |
| **Check each header against the log's own segments** | Selected. It reads up to 6 GB once, and only while an exit is overdue. |

From the settled log, through each pending checkpoint within the custody log, to the custody log's own header, every increment must have its stated root and size. The fronting audit weighs segments with the same function.
If all are true, the data fits the watcher's posts, and a prefix replaces any longer checkpoint. The only other proof is that settlement refuses the node's own checkpoint or prefix, which covers false heights and committees.

A node also stops waiting once it has been up for 30 days since the exit was posted. A faulty operator can seal by then, so a longer wait protects nothing, and no attack that remains unknown can block exits for ever.

The proof is stored with the custody log that it excuses, so it ends when the node signs a longer one. The design kept it for good. It is collected from `h` + 1,260, when receipts stop, and not only from `h` + 2,100.
Otherwise a quorum could let its fork become void at `h` + 2,000, and follow it with a longer withheld checkpoint that proves nothing.

## Uptime

The design asks for a lease that has been live for `T`. The node measures gaps between the base tips that it has seen while synced, and stores the last one every 30 blocks. That serves operators too,
and an old or lost record can only delay the seal. A test that mines more than a lease in one call now looks like an absence, so `Devnet::mine_without_absence` mines in steps.

## Where the custody limits are checked

The replica checks them against its head's own copy of the schedule, which is at most 90 blocks old, so no message from the guard is on a receipt's path. A watcher with no quorum used to serve any synced receipt unsigned. It now signs
the log for itself first, so that one stored statement is the whole custody length. A rollback or a takeover removes that log, and thereby resets the length.

## Prefixes

The node names its custody log first, and the rest of its log only once that is posted and no quorum is up. Naming the head at once would let a quorum choose how much the watcher must post.
It does the same for a checkpoint that it holds but could not post, which may be its own.

## Data that a quorum makes too large to post

A quorum could fill the log with 42 GB after a fronted withdrawal, demand all of it late, and take what was fronted once the checkpoint was void. Two changes end that:

- An operator fronts only under checkpoints that it could post alone.
- Once half of `max_availability_delay` is left, every node posts those checkpoints, whoever is on duty. The rounds of stripes cover all demanded data, so a quorum could make them last until the deadline.

The first version allowed 6 GB in all, which stopped fronting above 900 transfers a second while a watcher lagged. A model that did not write it also found, by reading, that operators could not post even that much:

| Fault | Effect |
|---|---|
| An operator's quota shrank when a block had many data outputs, whoever's they were. | Cheap filler transactions held it at 6 slots, which is 0.6 GB in 240 blocks. |
| All operators posted the same checkpoint at once, and saw each other's posts only 6 blocks later. | Thirteen posted about as fast as one with 19 slots: 1.8 GB. |
| A post holds 8,192 operations, and an empty one weighs 4 bytes. | Such a log takes 8.6 times the posts that its size suggests. It is now a false header, because honest operators vote for no operation that short. |

No rule's constant was in the way, because each checkpoint has its own deadline. The limit is now a token bucket of 6 GB that refills by 45 MB a block, which is 3,260 keyed payments a second for any length of time.
An operator posts up to 250 transactions a block. It gives each stripe a random delay of up to 120 blocks, so that its share doubles every 20 blocks. The pace depends only on the height.

| Rejected pace | Why |
|---|---|
| Follow the count of missing segments | A quorum fakes progress with tiny segments. |
| Each operator posts at the rate that it would need alone | Thirteen need 830 slots a block from the start. |

A model of the posts, with 12 hours of the steady flow, the burst at three different heights, and posts that are only two thirds full, gives the most blocks that a post is overdue. The limit is 240.

| Operators | 1 | 2 | 4 | 13 | 40 |
|---|---|---|---|---|---|
| Burst alone | 159 | 143 | 128 | 103 | 105 |
| With the flow, worst of three | 196 | 180 | 176 | 158 | 148 |
| Full blocks in that case, at most | 0 | 330 | 395 | 388 | 487 |

I expected the random delays to keep blocks from filling, and they do not. Operators then outbid each other, so their cap for these posts is one vault's amount divided by the number of posts up to that checkpoint, and at most `challenge_reward`.
An attacker must buy only the blocks that are spare: 81 at 650,000 a slot for the burst, which is 1.6 vaults, and 44 at about 100,000 with the flow, which is 0.13. Hundreds of vaults are the price only up to 100 posts. No operator could have paid that rate for more.

A higher cap would not close that. The attacker pays an eighth of what one operator bids in all, and gains what all of them have fronted, so even a bid of an operator's whole loss is too low.
The fronting cap would have to shrink with the backlog, to that price divided by the number of operators: about 3 × 10^7 at the limit. That was not built, because larger withdrawals would then wait for settlement under load.

A model that did not write this found two more faults. The cap first counted later checkpoints, which a quorum can add with no data. And each batch started at the base fee again, so an attacker bought every other block for almost nothing,
which was so in the first version too. A batch that misses a full block now doubles the next one's least bid. None of this ran on processes with large data.

At 10,000 keyed payments a second, 138 MB a block exceed the base ledger's 120 MB. So that rate needs attestations under any rule. With them, about 27 blocks or 3.7 GB are pending, and operators front.
The watcher's custody also counts the 6 to 22 blocks before a checkpoint is imported, which makes 4.6 to 6.8 GB, so at that rate some receipts take the operators' custody.

Rationing began at 26.25 GB, or 2,600 keyed payments a second for 12 hours. That was the mempool's reserve of 3/8, and no rule. With a quarter it begins at 31.5 GB, or 3,070 a second.

## Resuming after three days

An import costs 738,000 units, so one checkpoint of 4,320 blocks executes for 50 heights, and covers nothing until it has finished. With the 32 blocks before it and 6 after, that misses the goal of 60.
A backlog that is older than `inclusion_timeout` is therefore checkpointed 720 imports at a time, and receipts resume with the part that has the last overdue operation.
One run of `total-outage` with 4 operators, the default parameters and a test build, on an overloaded machine, resumed after 50 blocks.

## Checkpoints that kept a watcher from sealing

The invariant is this: whatever checkpoints and demands others post, the watcher's custody log settles, or the watcher gets proof of a faulty quorum, within a bounded time.
So each demanded checkpoint that starts below the custody length must be posted whole, get the custody log as a prefix, or be proof. And while the admitted log is shorter, the watcher must post a checkpoint that ends the gap, or see it refused.
A model that did not write the code found the first two violations by reading, and a second one found the other three. Each could block exits for ever.

| Attack | Cause | First fix |
|---|---|---|
| A checkpoint is longer than the replica's log, and only the guard can download it. One operator with the last block suffices. | The planner expected the guard to post it, and the guard took it for a fork. | Both use `is_in_replica`. Comparing lengths would miss a replica with a gap in its log. |
| A checkpoint of exactly the custody log states over 6 GB. | Urgent posting skipped it, and a prefix must be shorter. | A watcher's urgent posts cover every checkpoint within its custody, whatever size it states. |
| A peer serves a checkpoint very slowly. | The download of pending checkpoints never starts its next round, so the guard lacks the watcher's own checkpoint. | Urgent posting requests that data from the replica, in the other download loop. |
| The first unsettled header states a future base height. | The backlog never became due, so the watcher posted no checkpoint. | The backlog is at least as old as the node's first sight of it. |
| Headers state base heights that are too low. | The backlog was divided into tiny or refused parts, while the proof checked the head. | A watcher's first part is its custody log, and the proof checks the checkpoint that it posts. |

A third model reviewed those fixes by reading, and found that they left these attacks.

| Attack | Cause |
|---|---|
| The quorum lets an overstated checkpoint settle, and keeps that offset in its headers. The watcher signs 40 GB. | The custody limit subtracted a stated size from a measured one. It now takes the larger of both for the head. |
| The log has empty operations. | Its 6 GB take 133,000 posts, and the watcher has 31,000. |
| The slow peer serves the watcher's own checkpoint, after one timeout of the replica. | The request in the other loop found that download active, and did nothing. |
| The guard can download a longer checkpoint of an old committee. | A prefix ends with its committee, so each change in the custody log cost one void. A withheld one counted as proof, which was wrong if an honest committee had been elected again. |

Four rules replace the first three fixes and close these attacks:

- The [check of each header](#proof-of-a-faulty-quorum) makes any false size a proof. A true size above 6 GB is none, as the second review had warned.
- A watcher names its custody log as a prefix of every demanded checkpoint that is longer, whoever has the data.
- A watcher signs no block of a new committee until a checkpoint has the change. Receipts take the operators' custody for those 20 blocks or so.
- A round of downloads ends after two minutes.

## Tests

`guard/tests/simulation/outages` runs the three state machines on the real schedule with the default parameters, against total outages and against a quorum that withholds, forks or overstates.
It fails without each of seven rules: the wait for the custody log, the uptime, the prefix, the custody limits, the proof of a fault, the prefix of a downloaded checkpoint and the check of sizes. It has no fees and no data volume.
The scenarios `total-outage` and `forked-quorum` run the real nodes.

Two mistakes showed in the tests. The node first named no prefix of a withheld checkpoint that was shorter than its custody log, so the blocks below a conflict waited for another checkpoint. And the simulation first passed without the wait for
the custody log, because `T` blocks of uptime settle that log anyway. The wait matters only if the watcher's posts are kept out, which the simulation now does.

Each of these ran once with 8 operators, the default parameters, 20,000 accounts, scale 0.1 and seed 50417, in a test build on 32 cores with a load average of about 200. All passed, with no reordered receipt and no operator's loss.

| Scenario | Result | Wall, s | CPU, s | Peak disk, MB |
|---|---|---|---|---|
| `total-outage` | Receipts resumed after 42 blocks. | 222 | 256 | 946 |
| `forked-quorum` | The slowest exit took 2,654 blocks. | 588 | 668 | 736 |
| `forced-exit --faulty-watcher` | The slowest of 100 exits took 2,652 blocks. | 382 | 332 | 983 |
| `quorum-loss --faulty-watcher` | Receipts resumed after 3,083 blocks. | 344 | 286 | 1,175 |
