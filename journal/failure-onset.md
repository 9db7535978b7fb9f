# The receipts around a failure of 13 operators

## Problem

In the 20 s around the failure of 13 of 40 operators, the worst region's p99 should be under 900 ms, and better 700. Three runs had 599, 787 and 1,073 ms.

The three figures fit no dead leader, one, and two in a row. In one run of three the current leader is among the dead. Its term ends by the deadline for operations, after about 500 ms with the objections and the votes.
If the next leader is dead too, nobody knows that before its heartbeat is 700 ms old, and that term needs its own round of objections and votes. The 1,073 ms run was not traced, but a simulation that kills
the current leader and the next one gives 1,040 to 1,160 ms.

## Changes

| Rule | Why |
|---|---|
| An operator whose connection has closed is offline until its next heartbeat | The kernel closes the connections of a process that exits. A busy process keeps them, so overload causes no false alarm. |
| The blocks that such a leader has already sent get one timeout to be certified | Objections now arrive while two or three blocks are in flight. With exactly a quorum up, one vote to nullify keeps them all from becoming final. |
| Heartbeats time out after 400 ms while a term fails, and in the next one | A machine that loses power closes nothing. A shorter timeout at all times would skip leaders on every busy machine. |

The simulation has 7 operators in three regions, and fails the current leader and the next one. Each cell is the range of the slowest receipt over six seeds, in ms.

| Rules | Both crash | Both become unreachable |
|---|---|---|
| None | 1,043–1,157 | 1,036–1,155 |
| The first and the third | 692–719 | 967–1,027 |
| All three | 638–667 | 967–1,027 |

The first two rules do not act on unreachable leaders, so the last column is the third rule's gain alone.

## Forty processes

Release builds ran alternately on [an idle machine](handoffs.md#forty-processes), and 13 operators were killed. Each cell has the worst region's p99 in ms, for three runs. The later build of the first two rows lacks the second rule.

| Delay proxies | Period | `a92db785` | After |
|---|---|---|---|
| One, saturated | The 20 s after the kill | 1,344; 1,432; 1,035 | 624; 628; 665 |
| | The next 10 s | 678; 661; 606 | 601; 608; 602 |
| Six | The 20 s after the kill | 1,022; 697; 676 | 590; 583; 586 |
| | The next 10 s | 626; 599; 601 | 572; 599; 615 |

The last three runs had no pause above 250 ms, so their current leader probably survived. Two of the first three had one of 500 ms.

## What still misses

Each is one run of the later build.

| Fault | Result |
|---|---|
| All 13 operators of the central region are killed | p99 is 795 ms in the first 20 s. That region's clients must then reach another one. The other regions have 626 and 691. |
| 13 leaders turn slow by 700 ms, empty, invalid or censoring | p99 is 2,213 ms in the first 20 s. Each must fail once before it is excluded. The next turn was not measured. |
| The 14 operators of one region are paused for 12 s | Receipts resumed about 6 s after their return, against a limit of 3 s. The generators had queued 36,000 transfers on a machine with 8 idle cores. The cause was not traced. |
| One of 13 operators leaves, at 300 transfers a second on a busy machine | The longest pause was 773 ms. Another run, on a machine with no idle core, had a pause of 28 s that ended at the change, and was not traced. |

## What failed

**The second rule first made two seeds of four slower**, 955 to 987 ms against 729 to 751. The simulated socket failed a write to a dead peer at once, and so dropped the blocks that the peer had already sent.
TCP delivers a reset after the earlier data, and the simulation now does too. The case still occurs when a leader dies halfway through a broadcast. Its block then gets no certificate, and the rule costs its whole timeout, for at most 1,060 ms in eight seeds.
