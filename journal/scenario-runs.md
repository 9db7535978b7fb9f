# Past runs of the scenarios

These runs were judged by the checker that took the nodes' word for members' accounts and stakes
([checker-replay.md](checker-replay.md)).

## Runs of commit `355e642`

| Passed with | Scenarios |
|---|---|
| The full size, on 32 cores | `remittance`, `challenge-flood`, `chaos`, `presign-dropout`, `colluding-quorum`, `forced-exit` |
| 40 operators and 200,000 accounts, on 8 cores | `false-claim`, `frivolous-challenge`, and `data-withholding` at 1,000 transfers a second |
| 2,000,000 accounts, on 8 cores | `rotation` and `withdrawal-surge` with 13 operators; `data-withholding` with 10 |

Three runs with 40 operators on 8 cores failed: `colluding-quorum` and `chaos` stopped before their attack, and
`forced-exit` could not sustain 1,000 transfers a second ([journal](scenario-cost.md#the-scattered-flood-at-8000-claims)).

## Remittance

One full-size run of `355e642` with seed 1: release build, all 42 processes on one 32-core AMD EPYC virtual
machine, data on tmpfs. The latency has no warm-up, and includes 100 deposits and 500 withdrawals in one minute. Its p99
is far above that of [the benchmark on one machine](past-results.md#latency-at-3000-transfers-a-second), and above the goal of 250 ms; the cause is not known.

| Measure | Result |
|---|---|
| Transfers | 180,500; no timeout, no refusal |
| Receipt latency p50, p99, max | 73, 2,359, 3,524 ms |
| Deposits credited | 100 of 100 |
| Withdrawals fronted | 500 of 500, each within 1 block of its signature |
| Claims repaid | 100 of 100 |
| Largest operator's peak memory | 704 MiB |

## Data withholding

One full-size run of a build before 0.1.0, on the same machine.

| Measure | Result |
|---|---|
| Honest data demanded at 3,000 transfers a second | 40 checkpoints, 35 MB, posted in 127 transactions with at least 901 blocks to spare |
| Transfers | 180,000; no timeout, none lost |
| The withheld checkpoint | Void; the real log settled in its place |
| Claims against it | 5 of 5 defeated, with a least margin of 22 blocks |
| Largest operator's peak memory, the cheater included | 1,039 MiB |

Posting has not been tried anywhere near its limit of 48 GB.

## Chaos

Each row is one run of `355e642` on an AMD EPYC virtual machine, with 42 faults and a 36-stage dispute. **None had a
violation.** Those on 8 cores use `--short-windows`.

| Operators | Accounts | Other flags | Seed | Cores | Transfers | Longest gap in receipts | Slowest withdrawal | Least margin of a dispute move |
|---|---|---|---|---|---|---|---|---|
| **40** | 2,000,000 | None: the full size, with data on tmpfs | 1 | 32 | 540,000 | 14.0 s | 44 blocks | 11 blocks |
| 40 | 20,000 | `--scale 0.1 --slowdown 2` | 4 | 8 | 108,000 | 22.2 s | 29 blocks | 22 blocks |
| 22 | 200,000 | `--scale 0.2 --slowdown 1.25` | 5 | 8 | 135,000 | 15.6 s | 29 blocks | 18 blocks |
| 16 | 200,000 | `--scale 0.3` | 3 | 8 | 162,000 | 20.4 s | 55 blocks | 23 blocks |
| 10 | 200,000 | `--scale 0.3` | 202 | 8 | 162,000 | 11.1 s | 28 blocks | 23 blocks |
| 7 | 200,000 | `--scale 0.3` | 201 | 8 | 162,000 | 14.8 s | 37 blocks | 22 blocks |

The full size takes 9 minutes, and needs an idle machine: a move has only 12 s, and the watcher's restarts use much of that.
One more run, with 40 operators and 200,000 accounts on 8 cores, stopped before its first fault, because the cheater had not signed its vault.

## Separate machines

One run, with 40 operators and 2 watchers on 4-core AMD EPYC virtual machines, and the base ledger on an 8-core one.
Regions A, B and C have 14, 13 and 13 operators, and round trips of 80 (A–B), 140 (B–C) and 200 ms (A–C). The base
ledger is in A, and the watchers are in A and B. Traffic goes through a user-space tunnel. Each region has one load generator.

```sh
# On each machine, under a supervisor:
tovana devnet --operators 40 --watchers 2 --accounts 2000000 --short-windows --data-dir DIR \
    --hosts BASE,OPERATOR0,...,WATCHER1 --only operator-7
# In each region, with base blocks every 2 s:
tovana bench --network network.toml --rate 3000 --duration 480s --deposits 300 --withdrawals 900 \
    --timeout 150s --bridge-timeout 10m --retry-overloaded \
    --instance-count 3 --instance-index 0 --start-time TIME --output-dir run0
tovana audit --network network.toml --output-dir audit run0 run1 run2
```

| Second | Fault | Longest gap in receipts | Slowest transfer |
|---|---|---|---|
| 37 | **All 40 operators lose power**, and their unsynced writes. They start 5 s later, which takes 9 s. | 14.3 s | 17.1 s |
| 107 | **13 operators are lost**: cut off, killed and erased. They return 40 s later with only their seeds, and are ready in 7.6 to 15.2 s. | under 1.5 s | 2.2 s |
| 202 | An operator restarts with `--misbehave operator-39=false-claim-at:HEIGHT`, and lies down to one gate | under 1.5 s | 0.6 s |
| 247 | **Region C is cut off** for 30 s | under 1.5 s; 30.8 s in C | 1.4 s; 34.1 s in C |
| 332 | **Both watchers lose power** in stage 4 of their games. They start 5 s later, which takes under 5 s. | under 1.5 s | 0.6 s |
| 377 | Region A is cut off for 20 s, so that neither side has a quorum | 26.0 s | 28.2 s |
| 435 | 12 honest operators' machines are destroyed for good. The cheater is the 13th fault. | under 1.5 s | 1.5 s |

After the load, the base clock ran faster until every claim was resolved. The audit found **no violation**:

| Measure | Result |
|---|---|
| Transfers with a receipt, each proved against the newest state root | 1,440,000 of 1,440,000. Every balance and nonce equals the model's. |
| Deposits credited | 300 of 300 |
| Withdrawals paid | 900 of 900: 899 fronted within 10 blocks, and one forced exit, paid after 13 |
| The false claim | Disproved by both watchers after 36 stages, with at least 26 of 30 blocks to spare, and rejected. Its stake is forfeited. |
| True claims repaid | 261 of 261 |
| Conflicting votes, panics and errors in the logs | None. The destroyed machines' logs were last read two minutes earlier. |

An operator's memory peaked at 0.7 to 1.3 GiB through the first four faults, and at 1.4 to 1.8 GiB by the end of the audit.

## An hour at peak load

One run, with 4 operators and a watcher on two 4-core AMD EPYC virtual machines. The devnet has 2,000,000 accounts, short windows
and 1 s base blocks, so settlement runs and claims are repaid within the hour. It was built at `26f518d`, which lacks the last small changes to leader
timeouts and catch-up.

```sh
tovana bench --network network.toml --rate 3000 --duration 60m --deposits 209 --withdrawals 1042 --retry-overloaded --output-dir run
```

All 10,800,000 transfers got a receipt, with a p99 of 118 ms, and every deposit and withdrawal completed. The checker found no
violation in their order, nor in an audit of one transfer in 20 and of all bridge traffic.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Anonymous memory of three operators, MiB | 487–509 | 493–509 | 502–515 | 511–525 | 517–529 | 523–541 |
| Of the fourth | 495 | 501 | 509 | 523 | 562 | 609 |
| Of the watcher | 446 | 450 | 457 | 478 | 478 | 480 |
| Largest data directory, MiB | 751 | 1,344 | 1,814 | 2,448 | 2,818 | 3,334 |
| Most open files | 145 | 255 | 335 | 424 | 505 | 596 |

- **Memory is nearly flat, but not quite.** After minute 10, four nodes gained 32 to 36 MiB. The fifth gained 114 MiB, most of
  it in one step that ended at minute 53. The cause is not known, and no run has been longer.
- **Disk grows by under 4 GB an hour**, and grew by 3.5: 1.6 of log, 0.8 of index and 1.0 of settlement snapshots, which are
  [thinned](design-settlement.md#storage-and-replay) after a few hours.
- Open files follow the databases' tables. Each of the two keeps at most 900 open.
- **A new node is ready in 11 s.** After the hour, with no load, one operator was erased. It took a peer's snapshot, voted after
  11.4 s, and served the whole history after 68 s.

## Rotation

One run of `tovana scenario rotation --seed 1` at `254b549`, with 40 operators, 40 newcomers and 2,000,000
accounts. It ran on one 32-core AMD EPYC virtual machine beside other work, with data on tmpfs.

| Measure | Result |
|---|---|
| The honest leaver's open claims when it lost its seat | 300 |
| False claims defeated | 20 of 20 |
| True claims repaid, rollovers included | 514 of 514 |
| Vaults from before the rotation that were repaid or rolled over | 414 of 414 |
| Committee changes | 4 |
| Transfers across the first change: timeouts; p99; longest gap between receipts | 0; 1,390 ms; 692 ms |
| Fewest blocks left when a dispute move confirmed | 27 |
