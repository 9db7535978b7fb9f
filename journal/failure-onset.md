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

## What failed

**The second rule first made two seeds of four slower**, 955 to 987 ms against 729 to 751. The simulated socket failed a write to a dead peer at once, and so dropped the blocks that the peer had already sent.
TCP delivers a reset after the earlier data, and the simulation now does too. The case still occurs when a leader dies halfway through a broadcast. Its block then gets no certificate, and the rule costs its whole timeout, for at most 1,060 ms in eight seeds.
