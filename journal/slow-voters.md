# Slow voters are not the leader's fault

## Problem

Forty operators ran on machines of which five had lost cores to their hosts. At 15,000 transfers a second nearly every term failed, and the chain made one block a second. With 13
operators killed, blocks were notarized and not final for seconds. The slowest receipts at 3,000 a second all waited for leaders that were seconds behind in their commits.

The deadlines blamed the leader for any delay, and adapted only after six failed terms for each doubling. Each failed term also discarded the blocks that the voters had been executing.

## Design

One measurement drives the first three rules: the time from a block's notarization to its finalization. A quorum has the block by then, so a leader can lengthen that time only with a heavy block.
The estimate is the median of the longest such delay in each of the last five terms.

| Rule | Why |
|---|---|
| Nobody objects while an earlier term's operations wait for finality, and the deadline for progress runs only while none wait | It needs no estimate, so it acts in the first slow term |
| The timeouts stretch once the delay exceeds 337 ms | The engine's own timeouts would otherwise fire, and one vote to nullify stops finality for a term when exactly a quorum is up |
| The time between blocks is that delay, from 30 to 60 ms, or a quarter of it if that is longer | More blocks would only queue at the slowest member of the quorum |
| A block that takes 900 ms, times the stretch, penalizes its leader | The first rule would otherwise excuse a leader that proposes slow blocks |
| A node that takes over 450 ms to commit a final block says so, and is skipped and then [excluded](leader-exclusions.md) | It knows that before its term fails. If half of the operators are unready, nobody counts as lagging. |

## Measured

The simulation of [leader-exclusions.md](leader-exclusions.md), with 13 operators. A busy operator's jobs on the execution thread take the stated time on average, whatever the block's size.
Each cell has p50 and p99 in ms, and the skipped terms, in the 20 s after the fault and in the next 20 s. There is one run of each.

| Fault | Exclusions alone | With the deadlines, lag reports and a quarter of the delay | With all rules |
|---|---|---|---|
| 4 busy, 80 ms | 378, 701 (5); 374, 706 (3) | 356, 566 (2); 379, 557 (0) | 303, 657 (3); 388, 518 (0) |
| 4 killed, and 4 busy, 120 ms | 1,036, 2,351 (9); 945, 2,213 (8) | 631, 1,913 (3); 699, 1,375 (0) | 670, 1,426 (2); 693, 1,786 (0) |
| All busy, 250 ms | 1,146, 4,675 (10); 880, 2,406 (2) | 855, 2,173 (4); 896, 2,290 (0) | 884, 2,094 (2); 977, 1,805 (0) |

The rules of the middle column were not timed apart. A sudden overload still fails a few terms before the median moves, and their leaders are excluded for four turns. A test that no term fails afterwards
passed with six seeds of eight and was not kept: with four operators and jobs of 0 to 500 ms, the other two lost one term in 15 s.

## The time between blocks

The [earlier rule](block-interval.md) was six times the wall time of this node's execution, which sat at 60 ms on a machine with idle cores. Using processor time was the plan. It would have shortened
the interval where 40 operators share a machine, which is where blocks cost most, and it says nothing about the other voters. The delay until finality covers both, so the separate pacer is gone.

| Three regions, 13 operators | p50, p99 healthy | With 4 killed | The simulation's processor time, healthy |
|---|---|---|---|
| 30 ms, or a quarter of the delay | 241, 335 | 389, 551 | 77 s |
| 60 ms | 246, 324 | 402, 532 | 56 s |

I expected a worse p99 at 60 ms. It is better, because half as many terms start each second. The new rule was not measured with 40 operators on one machine.

## Wakeups

The journal's thread woke for every record and certificate. Records now travel with the next vote, and a certificate with no vote ahead of it goes out on the caller's thread. With four real operators at 200 transfers
a second, that thread's voluntary switches fell from 11.5 to 2.9 a block. That compares release `c4f46e39` with a development build on a loaded machine, once each.

Small blocks are also decoded without a thread switch, and the deadlines are checked every 25 ms, not 10. Neither showed: Tokio's threads had 48 switches a block before and 49 after, with custody added in between.
