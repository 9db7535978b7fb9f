# Timeouts that follow the load, and skipping bad leaders

The rules here are those of the first release. [objections-and-suspensions.md](objections-and-suspensions.md) has the next, and [leader-exclusions.md](leader-exclusions.md) today's.

## Problem

Commonware takes its timeouts once, when an engine starts. That failed in both directions.

- **Too short.** On a machine at load 250 with slow syncs, a full-size run got no receipt for 50 s.
  Once every view takes longer than its timeout, nothing is ever final.
- **Too long.** A leader that sends empty blocks on time never trips them, and holds operations for
  its whole term.

## Options

1. Restart the engine with other timeouts. Each restart reopens storage and syncs the file system,
   which is slowest exactly when it is needed. Not built.
2. Return `false` from `verify` for a late leader. Verdicts must be the same everywhere, and a slow
   leader sends nothing to refuse. Not built.
3. Drop a bad leader's messages, so that the library takes it for dead. That also drops its votes,
   which the quorum may need. Not built.
4. Give the engine's voter a clock that can run slower or jump ahead. Chosen: about 150 lines of
   delegation, and the policy is a pure state machine with unit tests.

Only the voter gets that clock. The batcher uses time to judge which peers are alive, and a jump
would make an honest next leader look dead.

## What failed

- **Suspension by a count of turns.** Each node skipped a failed leader for 2, 4, 8 turns. A leader
  that had judged its own first failure differently was out of step: it voted against its own term
  whenever the others gave it a trial, so it was skipped for 300 turns in a row. Now no node
  suspends itself, and trials fall on turns that are multiples of 4, 8 or 16 for everybody.
- **A backlog of imports.** 1,600 Claims in six base blocks stalled the chain in one run. The likely
  cause, not confirmed, is that each proposal imported the whole backlog. A block's imports are now bounded
  by estimated work, and work for an abandoned view is dropped from the queue.

## Measured

Three regions, 3,000 transfers a second, one run each. The ranges span the load generators.

| Fault | p99 ms | Longest gap ms |
|---|---|---|
| None | 456–513 | 253 |
| 13 killed during the run | 865–988 | 709 |
| 5 slow by 700 ms, 4 sending empty blocks, 4 invalid ones | 1,534–1,674 | 1,491 |

The last row misses the 1 s goal. Each bad leader must fail once under load before it is skipped,
two in a row cost over a second, and the 40 s run was only about two rotations. I did not measure
these rules separately from one another.
