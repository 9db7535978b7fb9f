# The time between blocks

[slow-voters.md](slow-voters.md) has the rule that replaced this one.

## Problem

A transfer waits for the next block: half an interval on average, and a whole one at the 99th percentile. At
the fixed 60 ms of the first release, the p99 within one region was 143 to 154 ms against a target of 100. The
interval could not be shorter, because a block cost 20 syncs ([consensus-journal.md](consensus-journal.md)).

With 2 syncs a block, processor time is the limit. Each block costs every operator 78 votes to send, as many to
receive, and a state root. An idle machine affords that every 30 ms. Forty operators on 32 cores do not.

## Options

Development runs at 3,000 transfers a second, one each, shortly after `b264107`. The percentiles leave out
the first 5 s. "Execution time" is how long the leader took on its predecessors' proposals, as a moving average.

**40 operators on four 8-core machines, 20 s:**

| Interval | Blocks a second | Processor use | p50 ms | p99 ms |
|---|---|---|---|---|
| Fixed, 30 ms | 29 | 78% | 87 | 199 |
| 8 times the execution time, at most 60 ms | 17 | 57% | 78 | 135 |
| The same, at most 100 ms | 10 | 54% | 109 | 177 |

**40 operators on separate 4-core machines in one region, 15 s:**

| Interval | Blocks a second | Processor use | p50 ms | p99 ms |
|---|---|---|---|---|
| 8 times the execution time, at least 30 ms | 24 | 27% | 54 | 94 |
| 4 times, at least 30 ms | 32 | 33% | 48 | 131 |
| 4 times, at least 20 ms | 45 | not recorded | 41–43 | 138–142 |

## Decision

The interval is 6 times the execution time, between `block_interval_ms` (30) and 60 ms. Execution time rises with
large blocks and with contention for processors, so one signal covers both, and it needs no agreement among operators.

The factor 6 lies between the two that were measured, and was not compared with them. With 8, the slowest machines
chose 60 ms, which alone nearly reaches the target. With 4, one machine ran at 73%, and one leader's terms made the tail.
The final runs with 6, on other machines, had a p99 of 72 to 79 ms.

## Wrong guesses

- **That a shorter interval lowers the p99.** It lowers the median. Each operator leads 2.5% of the time, so the
  slowest machine sets the p99, and more blocks make it slower.
- **That it helps across regions.** With factor 4 instead of 8, the p50 stayed at 266 ms and the p99 went from 480
  to 518 ms. The round trips were removed a few seconds before the end of that run, which can only have flattered it.
- **That forwarding to the leader every 15 ms instead of 5 would save processor time.** On the four machines, use
  went from 57% to 66%, which is noise, and the p50 from 78 to 93 ms.
