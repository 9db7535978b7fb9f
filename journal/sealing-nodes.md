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
| **Seal once it has been silent for `challenge_window` since receipts stopped** | Selected. Exits keep their deadline. A bug that stops every replica for 35 hours, while a guard keeps running, gives era 2's reordering. The `ReplicaDown` alert comes in 5 minutes, and stopping the guard prevents it. |

The silent blocks are summed, and need not be consecutive. Otherwise a replica that answers once an hour would post no data and still hold the seal back.

## Proof of a faulty quorum

| Option | Result |
|---|---|
| Any void that leaves the custody log unsettled | Simple, but an absence or an attacker's bids would then reorder receipts. |
| Read each pending checkpoint's segments, as the fronting audit does | Up to 6 GB for each report. |
| **Compare roots, and let the guard's download and the schedule show the rest** | Selected. |

A false header matters only if it keeps the log from settling, and each way to do that has a cheap sign:

- A fork has another root.
- An understated size ends the guard's download, so the stored bytes exceed the header's.
- An overstated size or height, a false committee or a slashed one makes the schedule refuse the node's own checkpoint or prefix.
- A withheld header of an old committee that runs past the end of its epoch leaves the node only a prefix that is shorter than its custody.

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

- An operator fronts only under a checkpoint within the first 6 GB of unsettled data. One node posts that in 120 blocks, at 128 slots a block.
- Once half of `max_availability_delay` is left, every node posts those checkpoints, whoever is on duty. The rounds of stripes cover all demanded data, so a quorum could make them last until the deadline.

Operators keep their adaptive share of the slots there, because their bids escalate and 13 of them at 128 slots would outbid each other. A watcher takes 128 at a capped fee.
The cost is that a network with no early settlement fronts nothing above about 900 transfers a second. The large case was not run on processes.

## Resuming after three days

An import costs 738,000 units, so one checkpoint of 4,320 blocks executes for 50 heights, and covers nothing until it has finished. With the 32 blocks before it and 6 after, that misses the goal of 60.
A backlog that is older than `inclusion_timeout` is therefore checkpointed 720 imports at a time, and receipts resume with the part that has the last overdue operation.
One run of `total-outage` with 4 operators, the default parameters and a test build, on an overloaded machine, resumed after 50 blocks.

## Checkpoints that kept a watcher from sealing

The invariant is this: whatever checkpoints and demands others post, the watcher's custody log settles, or the watcher gets proof of a faulty quorum, within a bounded time.
So each demanded checkpoint that starts below the custody length must be posted whole, get the custody log as a prefix, or be proof. And while the admitted log is shorter, the watcher must post a checkpoint that ends the gap, or see it refused.
A model that did not write the code found the first two violations by reading, and a second one found the other three. Each could block exits for ever.

| Attack | Cause | Fix |
|---|---|---|
| A checkpoint is longer than the replica's log, and only the guard can download it. One operator with the last block suffices. | The planner expected the guard to post it, and the guard took it for a fork. | Both use `is_in_replica`. Comparing lengths would miss a replica with a gap in its log. |
| A checkpoint of exactly the custody log states over 6 GB. | Urgent posting skipped it, and a prefix must be shorter. | A watcher's urgent posts cover every checkpoint within its custody, whatever size it states. |
| A peer serves a checkpoint very slowly. | The download of pending checkpoints never starts its next round, so the guard lacks the watcher's own checkpoint. | Urgent posting requests that data from the replica, in the other download loop. |
| The first unsettled header states a future base height. | The backlog never became due, so the watcher posted no checkpoint. | The backlog is at least as old as the node's first sight of it. |
| Headers state base heights that are too low. | The backlog was divided into tiny or refused parts, while the proof checked the head. | A watcher's first part is its custody log, and the proof checks the checkpoint that it posts. |

The review proposed to count the second case as proof. That is unsafe: a log that was signed before era 3, or while the guard lagged, can exceed 6 GB under true headers, and a stranger's demand would then cause an early seal.
The fixes add no kind of proof. The first case has none for a prefix that stops at the end of an epoch, because the committee may have been elected again. It then costs one void for each epoch of the custody log.

The simulation covers the first two cases, and a test of the checkpoint duty covers the fourth. The third and fifth are argued, and have no test. Two limits remain, also by reading:

- An operator's custody has no size limit, so the second attack can still stop an operator's seal, which matters only once every watcher is gone.
- A withheld checkpoint counts as proof if its prefix stops at the end of an epoch. That is wrong if an honest committee was replaced and elected again while nothing was checkpointed.

## Tests

`guard/tests/simulation/outages` runs the three state machines on the real schedule with the default parameters, against total outages and against a quorum that withholds, forks or overstates.
It fails without each of seven rules: the wait for the custody log, the uptime, the prefix, the custody limits, the proof of a fault, the check of the replica's log and the posting of the custody log. It has no fees and no data volume, and it models the replica's proof of a fault.
The scenarios `total-outage` and `forked-quorum` run the real nodes.

Two mistakes showed in the tests. The node first named no prefix of a withheld checkpoint that was shorter than its custody log, so the blocks below a conflict waited for another checkpoint. And the simulation first passed without the wait for
the custody log, because `T` blocks of uptime settle that log anyway. The wait matters only if the watcher's posts are kept out, which the simulation now does.
