# The processor time of a replica

## Problem

Forty operators and their load should fit in 12 of 32 cores, with a p99 of 120 ms. They took 21 cores on an Intel Xeon with AVX-512, and all 30 on an AMD EPYC of family 25, which has none.

A profile of `remittance` on the Xeon, at 34 blocks a second, gave these shares of the replicas' 15 cores.

| Work | Share |
|---|---|
| The consensus engine, its sockets and waking its threads | 31% |
| Copying, hashing and freeing the tree | 17% |
| Verifying votes and certificates | 11% |
| Verifying transfers | 9% |
| Both executions | 9% |
| HTTP | 6% |
| Page faults, four fifths of them for the tables of a batch of signatures | 5% |

Two block rates gave 7.9 ms for each block and replica. So the blocks cost more than the 3,000 transfers a second that they hold.

## Two libraries verify signatures

Transfers used `commonware-cryptography-curve25519`, which has AVX-512 code, and votes used the engine's AVX2 code. I moved the votes to the first, and the EPYC became slower.
Without AVX-512 that library runs portable code, and had done so for every transfer.

| Signatures in a batch, on the EPYC | AVX2, with the keys already decompressed | Portable |
|---|---|---|
| 4 | 24.0 µs each | 63.8 |
| 26 | 18.2 | 43.5 |
| 90 | 19.8 | 32.7 |
| 1,024 | 13.7 | 24.5 |

Those are the medians of three runs, which differed by under 2%. Votes and transfers now both use the faster library for the processor. Both libraries follow ZIP 215, and a test compares their verdicts with the guest's.

## Settings

These ran in turn on the idle EPYC, three times, over seconds 5 to 20 of `remittance --seed 61872`. The machine was saturated in every run, so a saving shows as more blocks and a lower median, and not as fewer cores.

| Setting | Blocks a second | p50, ms | p99, ms | A replica's faults a second | Its MiB |
|---|---|---|---|---|---|
| Before | 22.1; 22.6; 22.2 | 117; 104; 112 | 598; 278; 800 | 2,700 | 331 |
| Votes through the portable code | 19.3; 19.1; 21.1 | 124; 126; 118 | 469; 789; 624 | 5,800 | 326 |
| That, with a purge delay of 100 ms and a forced purge every 250 ms | 19.9; 20.7; 25.7 | 119; 119; 95 | 504; 500; 401 | 1,100 | 374 |
| The third row with huge pages | 14.9; 22.6; 25.6 | 156; 104; 83 | 2,418; 411; 582 | 120 | 505 |
| The third row with one consensus thread | 22.1; 22.5; 25.9 | 115; 113; 96 | 590; 531; 469 | 1,050 | 369 |
| All of these, and at least 45 ms between blocks | 18.5; 18.6; 18.7 | 96; 109; 97 | 1,095; 1,076; 984 | 140 | 477 |

The replica now has that purge. A devnet with more members than cores gives each one consensus thread. Huge pages cost 130 MiB for no clear gain. With longer blocks the guards took the freed time, and the tail grew.

## The tree

A loop wrote 176 Zipf keys to a tree of 2,000,000, kept five versions, and flushed the core's cache between blocks. Each cell has the medians of two runs, in µs a block, on the loaded Xeon.

| Variant | Freeing | Writing and hashing |
|---|---|---|
| Another thread frees, as in the replica | 447; 473 | 1,296; 1,375 |
| It also prefetches every line of a branch that it frees | 347; 373 | 1,322; 1,419 |
| The first row with huge pages | 390; 419 | 1,233; 1,322 |
| The first row, but the writing thread frees just before it writes | 334; 338 | 1,130; 1,142 |

The second is built. The last would save 3% of a replica's time, but it adds to the leader's serial work, which limits the capacity. The same prefetch before a copy gained nothing.

## The main job

The whole of `remittance` ran on the idle EPYC, before and after these changes and others, such as padded Claims and the handling of overload. The older code ran only once, first, and that run lost 61 s to the host, against 3 to 6.
So this is no alternating comparison, and the choice of the library was not timed alone on processes.

| Commit | Seed | p50, ms | p99 in each 20 s | Forced exits | Slowest Payout, blocks | Result |
|---|---|---|---|---|---|---|
| `669f5399` | 73101 | 664 | 986; 6,501; 3,658 | 37 | | Fails |
| `ca8a5432` | 73101 | 175 | 570; 1,384; 699 | 0 | 9 | Passes |
| `ca8a5432` | 73102 | 157 | 518; 2,114; 890 | 0 | 9 | Passes |
| `ca8a5432` | 73103 | 166 | 436; 1,386; 908 | 0 | 9 | Passes |

The goals of 12 cores and 120 ms are still missed. The worst period is now the second, which was not profiled.

## A second profile

This one has call stacks, and covers seconds 5 to 45 of `remittance` on a saturated EPYC with AVX-512, at 16 blocks a second. The replicas took 14.4 cores, and the operators' guards 3.9.

| Work | Cores |
|---|---|
| Votes, their sockets and their encryption | 2.9 |
| Writing, hashing and freeing the tree | 2.7 |
| HTTP, admission and the guard's queries | 2.0 |
| Verifying transfers | 1.5 |
| The second execution, for statements | 0.8 |
| In the guards: verifying transfers; channel setups; presigning | 0.8; 0.6; 0.5 |

No cost is large. Forty replicas share one cache of 32 MiB, so most of them are cache misses, which took 444 ns each with small pages and 236 with huge ones.

The second period is the worst because the first withdrawal causes the first checkpoint of the load. All guards then download and verify 20 s of transfers at once, while they still presign deposits.
On the EPYC without AVX-512 they went from 5.3 to 8.1 cores. Each guard uses one core for that, so it delays no receipt on a machine of its own.

Runs on a busy machine differ by more than these changes do. So each variant ran on every fifth operator of one devnet, and the table has the median of its eight replicas, from one run of 55 s.

| Variant | A replica's millicores | Its peak, MiB | Kept |
|---|---|---|---|
| Before | 364 (357 to 385) | 474 | |
| A view caches its live watchers and whether receipts are allowed, statements load their accounts in sorted groups, and a block's root is hashed in the job that writes it | 346 (337 to 356) | 476 | Yes |
| That, with huge pages while the state is loaded | 335 (328 to 371) | 488 | No |
| That, with huge pages throughout | 330 (325 to 383) | 545 | No |
| That, with batches of at most 32 signatures | 344 (337 to 365) | 457 | No |

A second such run, at 21 blocks a second, did not repeat the gain of the kept row: 425 millicores before, and 424 after.

Three more such runs on the other EPYC gave 3% less to 1% more for the first use of huge pages, at 30 to 40 MiB, and 2 to 6% less for the second, at 95 to 180 MiB. An operator has 70 MiB to spare.
A guard with the replica's purge delay took as much CPU time as before, and 55 MiB more.

The goal of 12 cores is still far off: the EPYC without AVX-512 gave the older code 26 cores and a p99 of 2.5 s. In the later runs the host took 3 to 8 cores, and 3,000 transfers a second then exceeded the capacity of both builds.
So those runs compare neither the builds, nor block intervals of 45 and 60 ms.
One run of `41dcdfa5` on another such machine, which lost 0.6 cores to its host, took 26.7 cores with a p99 of 3.2 s and no timeout. At 6,000 transfers a second, transfers timed out within 20 s.

With 20,000,000 accounts and four operators, that machine was offered 40,000 keyed payments a second for 5 s. It acknowledged 74% with a p99 of 2.1 s, and refused the rest.

## What did not help

- **Another SHA-256 library for the channels' scripts**, which are a quarter of a new guard's time. A leaf took 156 ns against 154, a node 130 against 167, and a lock 331 against 387.
- **Thin LTO with one codegen unit** shrank the binary from 141 to 97 MB, and its clean build took 53 CPU minutes on a loaded machine. In one run side by side, replicas took 409 millicores (392 to 458) against 424 (411 to 436), and guards no less. The profile is unchanged.
- **A lower priority for the guard's verification of checkpoints** was not built, because whoever can load the replica could then slow the disputes.
- **Taking the verdicts on signatures from the replica** would save a quarter of a guard's time. It was not built, because the guard must not depend on a process that any peer can reach.
