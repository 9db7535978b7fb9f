# The time that CI takes

## Problem

`.ci/run` took 43 minutes on 32 cores. Its stages ran in a row, the test binaries ran in a row, and about 200 devnets ran five at a time,
because each reserved six cores.

## Measurements

All are from a shared 32-core machine with a load average of 90 to 800. CPU times are meaningful there, and wall times are too long.

| What | CPU time |
|---|---|
| Building the workspace with its tests | 57 minutes |
| 63 process tests, drawn at random | 66 s on average; 18 s for the shortest with a devnet |
| 1,295 other tests | 56 minutes, of which seeded simulations take about two thirds |
| A devnet's 32 channels | About 20 s |
| An idle devnet, with a base block every 200 ms | 0.27 core |
| The proofs of the gates | 2 minutes, on one core |

The 63 tests used 1.2 cores each, and all passed. So the machine was mostly idle, and the remedy is scheduling more than cheaper devnets.

## The first changes

| Change | Its own gain |
|---|---|
| nextest, with two cores for a devnet | 16 devnets at once in place of 5, and the other test binaries beside them |
| Stages start when their inputs exist | Lints, the proofs, the earlier releases, the alerts, the upgrade tests and `e2e` leave the critical path |
| A claimant [compiles a channel once](channel-setup-priority.md#one-compilation-less) | 39% of the channels' hashing: 5 CPU seconds in a devnet that opens all 32 |
| `e2e` files in four workers, each file with its own devnet | A file's result no longer depends on which files ran before it |
| CPU priorities in place of reserved cores | None in time. They let the stages overlap the tests of deadlines. |
| A network namespace for each test | None in time. A block of ports is reserved only while its devnet exists, so another process could take it before a resumption. |

The watcher's test of damaged files was the longest, at 759 s on the loaded machine. It is now two tests, one for each kind of damage.

## One whole run

This run of `746b30f1` shared the machine, at a load average of 450 to 1,400. The workspace was already built, and the releases and lints partly.
It took 1,224 s. Ten tests failed, and several of them waited for a timeout first. The CPU times omit replicas whose guard was killed.

| Stage | Wall time, s | CPU time, s |
|---|---|---|
| `build`, in an earlier attempt from a clean clone | 953 | 4,257 |
| `releases` | 642 | 1,691 |
| `lint` | 1,200 | 913 |
| `tests` | 1,222 | 12,772 |
| `upgrade` | 478 | 1,186 |
| `e2e` | 303 | 612 |
| `alerts` | 403 | 442 |
| All others | | 289 |

The sum is 11.5 minutes of 32 cores, which is a loose lower bound: the releases cost twice as much from a clean clone.
The guard's simulation, at nice 19, ended minutes after every other test. It now starts first, at nice 11, which has six times the weight.

## Full overlap failed

Two runs on an otherwise idle machine showed that the schedule above saturates it, and that priorities do not protect a test from that. Both were stopped before their end.

| Schedule | Result |
|---|---|
| 16 devnets, beside the builds of the releases and the alerts, from a clean clone | The build took 274 s, and the releases 743 s with 3,824 s of CPU time. After 16 minutes, about 50 process tests had yet to pass. A watcher paid an exit 123 blocks late at 10 ms a block, and an alert test timed out with a failed scrape. |
| 10 devnets, five of them tests of deadlines, beside the alerts, the upgrade tests and `e2e`, with nothing to build | The machine was still saturated, at a load average of over 900. A lagging replica exposed a race in the checker, which compared a forced ledger's totals with the head's. |

Every failure from load was in a test of a deadline or an alert. The next schedule therefore gave those tests six cores each, ran them before the other
process tests, started no devnet during the builds, and let the stages with devnets take turns.

## Taking turns left half of the machine idle

One run of that schedule on an idle machine, from a clean clone, ended after `tests` because one test failed.

| Stage | Start, s | Wall time, s | CPU time, s |
|---|---|---|---|
| `build` | 0 | 312 | 4,570 |
| `releases` | 0 | 486 | 4,412 |
| `lint` | 0 | 675 | 2,263 |
| `tests` | 486 | 1,095 | 15,612 |
| `upgrade` beside `e2e`, then `alerts` | 1,582 | 600 to 960, from other runs | |

That is 36 to 42 minutes. `tests` used 14 cores, without the replicas whose guard was killed, and the later stages ran at most five devnets each.

I then measured how much CPU a test of a deadline needs, on a shared machine whose scheduler gave my tests a fixed share.

| Approximate cores for each devnet | Result |
|---|---|
| 0.5 to 1 | 37 tests of deadlines, 22 of earlier releases and 5 of alerts passed |
| 0.3, in a peak of the load | `remittance_passes…` and `a_stranger_borrows…` missed deadlines, and a wallet command missed its timeout of 3 s |

Each test ran once, and some of those that passed ran during that peak too. Six cores were thus far more than these tests need. The two failed
overlaps had started 16 or more devnets, from stages that did not know of each other.

## One run for all devnets

| Change | Its own gain, estimated from the times above |
|---|---|
| `tests` starts when the workspace is built. A test of an earlier release waits in its wrapper, on the lock of the releases' build. | 3 minutes |
| One nextest run has the tests of releases and alerts too. It keeps ten devnets running, of which at most five test deadlines. | 4 to 8 minutes |
| `e2e` runs beside `tests`. Its four devnets are mostly idle. | It no longer follows them, which would cost 7 minutes |

I estimated 26 to 29 minutes. A run from a clean clone took 31, beside other work of a few cores, while the host took 7 to 35% of the processors. The next, on an idle machine, passed in 28. **That misses the goal of 20.** All stages together take about 40,000 s of CPU time, which is 21 minutes of 32 cores, so no
schedule reaches it. About half of a short test's CPU time is the hashing of its channels' scripts, which already uses the SHA instructions. Five
upgrade tests take 400 to 530 s of CPU time each.

These were considered and not built.

- **A clock that waits for the nodes in every test.** It would change the timing of about 150 tests, and there was CPU time to run each only once.
- **Less optimization for the releases.** It would save at most 90 s, and slow the old nodes down under a free-running clock.
- **Shorter timeouts in the two wallet tests that wait for minutes.** They would then fail under load. Each now reserves one core in place of three.

## The chains of stages

With the web wallet and a third era, a run took 1,377 s. Its longest chain was `releases`, `e2e` and `web`, one after another. I changed the
first five rows below, and ran CI once from a clean clone, on a Zen 5 machine of which other work took up to half. It passed in 1,517 s, with
24,700 s of CPU time, which is 770 s of 32 cores. The other rows follow from that run. No change was timed alone on an idle machine.

| Change | Evidence |
|---|---|
| Procedural macros and build scripts are not optimized. An opt-level under `package."*"` overrides Cargo's default for them, so the profile now names the workspace's crates instead. | `syn` alone took 73 s of CPU time in two versions, at the start of the critical path. All crates that run at build time now take about 90 s together. The workspace, the releases and the lints each compile them. |
| The lints compile C libraries without optimization. | `lint` took 1,490 s of CPU time. It took 1,900 on a Xeon before. |
| Only the 15 `e2e` tests of released SDKs wait for the releases, and `web` waits for no `e2e` test. | `e2e` ended at 565 s, before the releases did. |
| Simulations run under `SCHED_IDLE`. | By the scheduler's weights, their 190 threads at nice 11 and 19 left a compiler at nice 12 a tenth to a third of a core. |
| Four process tests that ran nowhere now run, and CI runs every ignored test that is no benchmark. | They cost 315 s of devnet time. |
| The releases build in parallel at nice 5, from copies of one target directory that holds the third-party crates. | One after another at nice 10, they ended at 707 s. Six tests of deadlines held their slots meanwhile, for 970 s in all. |
| `wasm` runs at nice 0. | At nice 15 it ended at 739 s, and `web` then took 619 s. |
| Seven tests of deadlines and eight other devnets run at once. | Without those waits, the 66 tests of deadlines took 5,200 s together, and the other 207 took 5,400 s. Eleven devnets used about 14 cores. |
| The alert tests start before the short tests of deadlines. | Four of them take 170 s each, and they ended last. |

That gives an estimate of 260 s for the build and 750 s for the tests, or 17 minutes. The goal of 15 would need about 20 devnets at once,
which failed [before](#full-overlap-failed).

These were considered and not built.

- **Two workers for `web`.** Which files share a devnet would then depend on timing.
- **Faster hashing of channels.** It is 17% of the samples of six tests, and more than half of that is the SHA instructions. Context switches are 12%, and the rest is flat.
- **The releases on the workspace's compiled dependencies.** Their features differ, so Cargo would reuse few.

`SCHED_IDLE` has a cost on a shared machine. Other sessions' builds took the idle cores, and the guard's simulation ended 160 s after every other stage.

## What did not help

One dispute test ran in four variants side by side.

| Variant | User and system CPU, s |
|---|---|
| Unchanged | 77 + 25 |
| Directories on tmpfs | 78 + 22 |
| No huge pages | 79 + 24 |
| Two threads in the test process | 80 + 25 |

The last variant did not reach the nodes, because the devnet sets their thread counts itself. Fewer threads in the nodes were not measured.
Context switches are about 15% of an idle devnet's samples, which bounds that gain.

- **No channels between operators by default.** It would save half of the channels, but every test would silently lose the operators' bonds and
  challengers. A test opts out by itself.
- **Lockstep for speed.** `Devnet::mine_in_lockstep` replaced five private loops, and keeps their polling interval. A node reacts to a block after it has
  processed it, so faster polling would take time from those reactions. No test with a free-running clock was converted.
- **A range of ports for each nextest slot.** The binaries of earlier releases would ignore it.

With that schedule, a clean clone passed in **1,372 s, so the estimate of 17 minutes was wrong**. A build on two cores ran beside most of it. Every other stage had ended after 900 s, and 198 process tests after 1,090 s.
The guard's longest simulation ended last, alone on one core, because it had received little time under `SCHED_IDLE`. It runs at nice 11 again, which was not timed in a whole run.
