# Ending a bad leader's term

This follows [leader-timeouts.md](leader-timeouts.md), which explains how the engine's clock is adjusted. [Exclusions](leader-exclusions.md) have since replaced
suspensions and trials.

## Problem

With 13 of 40 leaders slow or lying, the first release had a p99 of 1.6 s against a target of 1 s. A leader kept its term by
certifying a single operation in time, each bad term cost half a second, and suspended neighbours had their trials together.

Two requirements conflict. Three bad leaders in a row are common among 13 of 40, so each must be removed in about 400 ms. But
with 13 operators down, an honest leader needs 300 ms to certify a block, and ending its term discards the blocks in flight.

## Design

| Rule | Why |
|---|---|
| A node watches for its own clients' operations in the proposals | It detects a slow, empty or censoring leader after one round trip, without waiting for a certificate |
| It sends an objection, and votes to nullify only once more than a third object | A nullify vote bars its operator from voting for the block. With exactly a quorum up, one mistaken vote stalls the term. |
| Objections are repeated as heartbeats | An offline leader is skipped with no timeout, whatever the backoff |
| A failed leader is suspended, with trials at turns that depend on its position | Nodes agree on trials without a message, and bad neighbours are tried in different turns |

## Measured

Development runs between `8a56bd0` and `355e642`, one each: 40 operators on six 8-core machines in three regions, 3,000 transfers
a second for 25 s, and the fault at 5 s. The figures cover the time after the fault. Up to 5% of processor time was stolen, and equal
runs differed widely: see the two rows with a lookahead of 64.

| 13 killed | Skipped terms | p99 ms | Longest gap ms |
|---|---|---|---|
| First set of machines: objections, no heartbeats | 17 | 1,685–1,933 | 1,548 |
| The same with heartbeats | 14 | 1,169–1,296 | 1,109 |
| Second set: heartbeats, lookahead of 8 views | 25 | 2,841 | 2,472 |
| Lookahead of 64, first run | 25 | 5,142 | 4,774 |
| Lookahead of 64, second run | 18 | 1,101 | 738 |
| The same, but each node votes on its own objection | 31 | 4,947 | 4,775 |
| Lookahead of 64, and no blame for retried operations (chosen) | 19 | 995 | 680 |
| The same, with heartbeats every 100 ms and a timeout of 400 | 19 | 1,143 | 888 |

| 13 faulty leaders | p99 ms | Longest gap ms |
|---|---|---|
| Slow by 700 ms, empty and invalid | 1,285 | 1,113 |
| The same without suspensions (30 s) | 1,354, and 1,404 in the second turn | 1,139 |
| The same, with more time for a leader that inherits a backlog | 2,192 | 1,905 |
| Slow by 150 ms | 1,285 | 1,022 |
| The same, with more time for a leader that inherits a backlog | 1,101 | 867 |

More time after a stall helps against one pattern and breaks the limit on gaps against another, so it was not kept.

## What failed

- **Voting to nullify on one's own timeout.** With 13 down the p99 was 4.9 s, twice: at `7731267`, and in the run above.
- **Counting every failed term toward the backoff.** A fault test took 13 operators down on 2-core machines. Their terms doubled
  the timeouts, each doubling lifted their suspensions, and each then cost the doubled timeout: gaps reached 13 s. Now a term counts only if it
  used up the present timeouts, and its leader was neither offline nor a known failure. A seeded schedule checks this.
- **Retransmitting on the slowed clock.** A stall outlasted a partition by 28 s. The engine's retry was slowed like its timeouts (25.6 s at
  most), objections were sent once, and TCP backs off. All three now follow real time, and the fault test saw receipts 0.6 s after the heal.
- **A lookahead of one term.** The engine counts it from the last notarized view, and a skipped term adds 8 views. So the leader after a skip
  waited a round trip before its second block, drew objections, and left a backlog for the next. A trace showed it: first block built at 0 ms,
  second at 370 ms. The lookahead is local policy, and is now 64.
- **Blaming the leader for retried operations.** After a stall, clients retry at other nodes. There the operation arrives after the block that
  holds it, and looked unproposed until that block was final. This was found by reading the code after five honest terms failed in a row. No
  test isolates it. Three later runs with a third down had no such cascade, against three of four before on the same machines.
- **Lifting suspensions at the first doubling.** Ten bad leaders within 14 terms doubled the timeouts, and so each got a second turn.
- **Suspending at most a third.** One honest leader's failure then released each faulty leader just before its turn (`b72f3be`).
- **Postponing a trial on a node's own record.** A node could skip the trial that all others held, and so fail it. The schedules locked correct leaders out
  for good in 2% of their runs (`4900458`).
- **Sending large blocks whole instead of in shards**, to save a hop after a stall. All three runs with a threshold of 600 kB had a gap of 1.9 s or
  more, although without faults the p99 after warm-up was 462 ms against 494. The machines were noisy, and the cause was not found.

## What remains

A faulty leader is known only once it has failed under load, and costs about 350 ms then. So the first turn after 13 leaders turn bad has a p99 above
1 s. A skipped term still costs a round of votes and the overlap between two leaders. Removing that needs a leader order that all operators
derive from the chain, which was not built.

When load first reaches a network that has just started, honest leaders lose 2 to 4 terms across regions. The operators object that operations are
missing from the proposals. Cold caches and TCP's slow start are both candidates, and neither was tested.
