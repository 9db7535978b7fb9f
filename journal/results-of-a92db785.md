# The results that the manual listed at `a92db785`

Most of these runs used earlier code, and were not repeated. [The manual](../docs/results.md) has the current figures.

**† marks a figure from before the guard became its own process.** That change [slowed receipts on one machine](#one-machine).
Most figures also predate TLS and statements, whose cost is unmeasured.
All but era 2's `remittance` predate [the allocator's settings](bug-operator-memory.md), which cost a replica about a quarter more CPU.

Unless a row says otherwise, it is one run of a release build under era 1, with 40 operators and 2,000,000 accounts, on AMD EPYC virtual
machines whose speeds differ by up to a factor of 2. The journal has [each run and its commit](past-results.md).
Era 2 has [its own section](#era-2). Each figure for a withdrawal is from operators that fronted at once; the default adds about 6 blocks.

## Method

The load is open loop with Zipf 1.0 accounts. Signatures, state roots and syncs (0.9 ms) are on, and a watcher
follows. The three regions have 14, 13 and 13 operators, and round trips of 80, 140 and 200 ms.

```sh
# On each machine; add --misbehave operator-7=faulty-leader:slow=700 (or :empty, :invalid, :censor=30)
tovana devnet --operators 40 --accounts 2000000 --starting-balance 100000000 \
    --block-interval 1s --data-dir DIR --hosts BASE,OPERATOR0,...,OPERATOR39,WATCHER --only operator-7
# On each load generator, with TIME about 30 s ahead
tovana bench --network network.toml --rate 110000 --duration 5m --batch-interval 20ms \
    --deposits 18 --withdrawals 87 --instance-count 4 --instance-index 0 \
    --start-time TIME --output-dir OUTPUT
```

## Three regions, era 3

These runs predate cold records and the present handling of overload. Forty operators and a central watcher share 12 machines of 8 cores, with TLS and a base block every second. The load is 3,000 transfers a second, with 100 deposits and 500 withdrawals in its first 60 s.
**The hosts took up to a fifth of the cores, and half of some machines'.** A range spans three runs, each in its worst region. No transfer timed out, and 1 of 1,500 withdrawals became a forced exit.
The journal shows [where the time goes](time-of-a-remittance.md), and the runs of the previous code.

| Phase | p50 ms | p99 ms | Goal for p99 |
|---|---|---|---|
| The first 60 s | 405–459 | 875–1,691 | 420, **missed** |
| The 20 s after 13 operators are killed | 535–730 | 1,132–2,106 | 900, **missed** |
| The next 20 s | 522–607 | 746–1,067 | 600, **missed** |

## Latency at 3,000 transfers a second †

Each operator has its own 4-core machine, and base blocks come every 5 s. A range spans three runs of 15 to 60 s, after 5 s of warm-up.
No transfer timed out or was refused, and the longest gap between receipts under faults was 1,287 ms. Four faulty leaders in a row can exceed its goal of 1.5 s.

| Setting | p50 ms | p99 ms | Goal for p99 |
|---|---|---|---|
| One region | 44–47 | 72–79 | 100 |
| Three regions | 260–271 | 447–459 | 500 |
| The same with the warm-up, in which honest leaders lose terms for an unknown cause | | 503–777 | 500, **missed** |
| Three regions, 13 operators killed | 465–471 | 854–988; **1,001** in one run's last 40 s | 1,000 |
| 13 leaders 700 ms slow, or proposing empty or invalid blocks | 283–292 | 831–939; **about 1,200** in development runs of only the first 20 s | 1,000 |
| 13 leaders 100 ms slow | 312–330 | 629–725 | 1,000 |
| 13 leaders censor 30% of senders | 277–292 | 769–867 | 1,000 |

## Emulated regions

Thirteen operators and a central watcher share one idle 32-core machine, behind a proxy that delays each link by the round trips above. They run era 3 with 200,000 accounts
and 3,000 transfers a second for 70 s, and no TLS, loss or jitter. A range spans three runs, in which no transfer failed, and covers the clients of all regions together. The journal [compares them with the previous release](time-of-a-remittance.md#emulated-regions).

| Phase | p50 ms | p99 ms | Goal for p99 |
|---|---|---|---|
| The first 5 s | 260–261 | 396–397 | 420 |
| Healthy | 266–268 | 404–409 | 420 |
| The 12 s in which 4 operators are killed | 377–386 | 598–609; **1,088** in one run | 900 |
| With those 4 down | 396–399 | 554–558 | 600 |

With 40 operators in that setting, three runs gave these figures in the worst region.

| Phase | p50 ms | p99 ms | Goal for p99 |
|---|---|---|---|
| The first 30 s | 293–323 | 453–524 | 420, **missed** |
| The 20 s after 13 operators are killed | 414–439 | 599–1,073 | 900, **missed** once |
| The next 20 s | 425–438 | 568–593 | 600 |

With 13 operators and 20,000 accounts, one gateway made 2,000 payouts a second for 30 s, three times in each region. Their p99 was 64–145 ms above that of a plain transfer from the same region, against a goal of 200.
**That plain p99 was 476–503 ms in the far region**, 420–429 in the near one and 336–344 in the central one.

## Throughput †

Each operator has 8 cores, in one region. A range spans four load generators, and leaves out refused transfers. The goal
of 30,000 a second for 5 minutes with a p99 under 1 s is met. **That of 140,000 is missed.** The
[limit](past-results.md#limits-of-the-hardware) is the leader's serial work.

| Offered a second | Duration | Acknowledged a second | p99 ms | Refused |
|---|---|---|---|---|
| 110,000 | 5 minutes | 109,900 | 456–480 | 0 |
| 110,000, one sender or one recipient in half | 20 s | 109,000 | 281–368 | 0 |
| 120,000, just after start-up | 20 s | 117,800 | 852–1,025 | 0.9% |
| 140,000 | 20 s | 132,800 | 919–1,321 | 3.6% |
| 270,000 | 20 s | 126,100 | 2,474–2,936 | 52%, and 2 timeouts |
| 100,000, 20,000,000 accounts, just after start-up | 30 s | 97,700 | 1,221–1,585 | 1.1% |
| 270,000, 20,000,000 accounts | 20 s | 102,100 | 3,300–3,375 | 60% |

No run lasted until settlement, which executes every transfer again. Over days, era 1's limit on unsettled data
slows heavy senders from about 3,900 transfers a second (computed). High rates across regions were not measured.

## One machine

All nodes share 32 cores. The goals are a p99 of 250 ms at 3,000 transfers a second, and 1,024 MiB an operator.

| `tovana scenario remittance` | p99 ms | An operator's peak, MiB |
|---|---|---|
| Era 2, `--seed 90417` | **4,646, missed**; 438 in an earlier build, whose receipts did not wait for the watcher | 914 |
| Era 1, with huge pages | 375, **missed** | 979 |
| Era 1, three runs † | 111–127; **2,359** in an earlier one, for an unknown cause | 615–691 |

## Scenarios

The margin is the fewest of 30 blocks left when an honest move confirmed. The goal in a flood is 20.

| `tovana scenario …` | Result | Margin |
|---|---|---|
| `challenge-flood`, [three runs](guard-at-full-size.md#the-flood-at-full-size) | 800 of 800 false claims defeated in 980 transactions. **One run failed: 44,472 transfers timed out, for an unknown cause.** The others had a p99 of 1.4 s. | 25–27 |
| `challenge-flood-scattered --accounts 200000 --transfer-rate 1000` † | 8,008 of 8,008 defeated in 9,733 transactions. **The full size does not fit in 125 GB.** | 26 |
| `colluding-quorum` † | 40 of 40 defeated in 836 transactions | 26 |
| `false-claim --accounts 200000 --slowdown 1.5` † | Disproved by the watcher; by a stranger | 28; 23 |
| `frivolous-challenge`, at that size † | 3 of 3 challenges dismissed | |
| `data-withholding` † | 35 MB posted on demand; the withheld checkpoint is void. Nothing near the limit of 48 GB was tried. | 22 |
| `chaos --accounts 200000` | No violation. 284 of 1,000 withdrawals became forced exits, paid within 39 blocks. | 23 |
| `chaos`, two runs † | No violation. In the first, receipts paused for up to 14 s. | **11**; **16** |
| `rotation` † | 514 of 514 true claims repaid, 20 of 20 false ones defeated; p99 1,390 ms | 27 |
| `forced-exit` † | 1,000 of 1,000 exits paid within 2,660 blocks. **The last 191 receipts stayed on the dead operators' disks**; watchers now get shards. | |
| `withdrawal-surge` † | All 5,220 paid in the next block | |
| `presign-dropout` † | 5,000 of 5,000 deposits credited, registered within 49 s; 13 of 13 faulty signers named | |
| `resource-exhaustion --small --era-2`, [two debug runs](resource-exhaustion.md) on an overloaded machine | 16 of 16 defeated, but **both missed goals**: p99 843 ms and 10 s, 486 timeouts in the second, withdrawals of up to 42 blocks | 25; **16** |
| The same, one debug run on 8 idle cores | 16 of 16 defeated, no timeout, p99 413 ms against 233 without the abuse. It cost the senders 6.3 million, and the nodes **8.1 million**, which is within the free budget. | 27 |

[One run on 43 machines](scenario-runs.md#separate-machines) † had a power loss of all operators, lost disks, partitions and a
false claim, but no Byzantine leader, voter or server. All 1,440,000 receipts held, and the audit found no violation.

## Era 3

`tovana scenario remittance --seed N` passed on the seeds 73101 to 73103, as a release build with 40 operators and 2,000,000 accounts on one idle 32-core machine without AVX-512. No transfer timed out, and every withdrawal was fronted within 9 blocks.
The p50 was 157–175 ms, but **the p99 was 1,073–1,826 ms, against a goal of 250**. An operator's peak memory was 911–954 MiB. The journal [compares this with earlier code](processor-time.md#the-main-job).

Each row below is one run of a release build with 40 operators and `--accounts 200000`. Up to three ran at once beside other work, so their latencies mean little. The checker found no violation in any.

| `tovana scenario …` | Result |
|---|---|
| `total-outage --seed 73201` | No receipt moved, despite 200 conflicting exits. Receipts resumed after 45 blocks. |
| `forked-quorum --seed 73202` | The honest operators lost nothing, and no receipt moved. The slowest exit took 2,648 blocks. |
| `forced-exit --faulty-watcher --seed 73204` | All 1,000 exits were paid within 2,653 blocks, and all 8 Claims repaid within 4,351. |
| `quorum-loss --faulty-watcher --seed 73205` | Receipts resumed 3,116 blocks after the loss of 16 operators. |
| `staged-claims --seed 73203` | All 1,600 false Claims were rejected, with at least 1,551 blocks to spare. **The last Challenge confirmed 15 blocks after `challenge_window`**, in which the watcher was away for 480. |
| `challenge-flood --operators-challenge --transfer-rate 300 --seed 73207` | All 800 false Claims were defeated, and all 91 withdrawals fronted within 8 blocks. **The margin was 20 blocks, against a goal of 25.** It wrote 41 GB. |
| `bridge-surge --accounts 100000 --seed 73206` | All 8,334 deposits were credited within 11 blocks, and all 41,667 withdrawals fronted within 9, in 20% of the base slots. |

`aged-network` has one operator, and ran with its data in memory, so it read no disk. With 2,000,000 accounts and 50,000,000 cold records, the operator peaked at 1,560 and 1,671 MiB in two runs. It restarted in 4.8 s,
and a standing watcher joined in 79 s. Its p99 was 52 ms, against 49 and 51 on a new network. Its log and base chain are short, so these figures do not show the cost of a long history.

## Era 2

Each row is one run of a release build, with 40 operators and 2,000,000 accounts on one 32-core machine.

| `tovana scenario …` | Result |
|---|---|
| `remittance --seed 90417` | Passes. 180,501 transfers with no timeout, but the CPU was saturated: p50 383 ms. All 101 deposits credited, and all 500 withdrawals fronted within 4 blocks. 90 vaults repaid by Releases, and 11 by Claims. |
| `remittance --seed 90311` | **Fails**: transfers [timed out on a saturated CPU](bug-remittance-saturates-one-machine.md). The checker found no broken promise. |
| `challenge-flood --seed 90312` | Passes, with 12 operators' data on tmpfs. All 800 false claims defeated in 982 transactions, with a margin of 27 blocks. 1,251,302 transfers with no timeout; p99 1,716 ms. 4 of 1,000 withdrawals became forced exits. It wrote about 70 GB. |
| `chaos --seed 90401` | **Failed** on [a fault of the checker](false-claim-on-released-vault.md), and was not repeated. The corrected checker finds no violation in its record: 540,000 transfers with no timeout under 42 faults, and a margin of 20 blocks. 4 deposits and 14 withdrawals could not start. |
| `bank-run --seed 55203` | Passes. All 25,000 withdrawals fronted in the next block; repayment p99 44 blocks. |
| `upgrade --seed 77341` | Passes. 470,361 transfers with no timeout; receipts paused for at most 0.9 s. All 161 withdrawals fronted within 3 blocks. The commit took 52 blocks. |
| `quorum-loss --seed 31877` | Passes. Receipts resumed 3,274 blocks after the loss of 17 operators, and **293,172 of 314,573 transfers timed out**. That predates [a fix](bug-resumption-outlasts-views.md). |

The rest are test builds on a shared 32-core machine, one run each.

`tovana scenario bank-run --operators 4 --accounts 4000 --scale 0.1` has 2,500 withdrawals in 240 blocks, and operators
with coins for 40% of them. They hold less than `max_vault_amount`, so the fronting cap does not apply.

| | Era 1 | Era 2 |
|---|---|---|
| Paid within 10 blocks | 1,009 | 2,500 |
| Slowest withdrawal, in blocks | 744 | 3 |
| Blocks from a Redeem to its repayment, p99 | 4,009 | 44 |
| Blocks from a Payout until its coins are back, p99 | 4,003 | 61 |
| Most capital out at once, as a share of all withdrawals | 40%, which is all of it | 23% |

`cargo test -p tovana-guard --lib 100_000_exits -- --ignored --nocapture` runs one watcher's state machines against the
real ledger, with no operator, and 1,536 exits posted a block. Each transaction confirms in the next block.

| Blocks from the first post | 100,000 exits | 2,000,000, extrapolated | Limit |
|---|---|---|---|
| With capital: last Payout | 2,653 | 2,787 | 2,880 |

A release build certified 5,000 deposits with 41 signers in 89 s: `cargo bench -p tovana-cli --bench deposits -- --era-2 5000`.

The costliest guest step takes 401 million of the 1,074 million instructions allowed, with every key of
the state at depth 96: `cargo test -p tovana-prover --test settlement worst_case -- --nocapture`.

## Deposits †

`cargo bench -p tovana-cli --bench deposits -- 5000` times requests until their verified certificates, with 41 signers. Three runs on 32 cores:

| Measure | Result | Goal |
|---|---|---|
| 5,000 deposits | 74–86 s | 120 s |
| The slowest single one; with a signer killed; stalled | 100 ms; 122 ms; 1.13 s | 1 s; 5 s; 5 s |
| 5,000 and 50,000, in one run on three 8-core machines | **128 s** and 1,428 s; 16 kB a vault on each node | Linear |

## Recovery and memory †

| Measure, on machines of 4 or 8 cores | Result | Goal |
|---|---|---|
| A watcher 3 hours (32,400,000 transfers) behind executes the log; three runs | 99–123 s | 120 s, **missed** once |
| It has settled that log too | 139–160 s | 120 s, **missed** |
| One of 4 operators votes again after SIGKILL; with an empty disk | 1.9–2.4 s; 5.2–5.5 s | 60 s |
| Peak of 4 operators with 20,000,000 accounts and settlement | 3,399–4,424 MiB, and rising | 4,096, **missed** |
| [An hour at peak load](scenario-runs.md#an-hour-at-peak-load), 4 operators | Disk grew by 3.5 GB, and memory by 32–114 MiB for an unknown cause | |

## Components

[The journal](past-results.md#components) has each command.

| Measure | Result |
|---|---|
| A channel's setup † | 3.76 MB; 0.7 s of the claimant, 0.25 s of the challenger |
| Witnesses of a 36-stage game; of its largest Assert † | 7.7 MB; 352,509 bytes |
| The slowest replay for a move, in a height of 1,800,000 transfers † | 4.1 s, against a goal of 10 s |
| One state in memory, with 2,000,000 and 20,000,000 accounts † | 163 and 1,407 MiB; each process holds its own |
| `cargo bench -p tovana-cli --bench payments`, era 2, 4 operators: a payroll of 100,000 rows; a statement of 1,000,000 entries; 1,000 withdrawals | 4.5 s; 10.5 s in 53 MB; 7 blocks |
| `wallet send` (4 operators, a loaded machine) † | 0.10 s |
| `GET` routes, on the same devnet † | At most 3.6 ms |
| riscv-tests `rv32ui` and `rv32um` † | 49 of 51 pass; `fence_i` and `ma_data` trap by design |
| Fuzzing † | No failure in 281 million inputs. The newer targets have run only their seeds and bit flips. |
