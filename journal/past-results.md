# Runs behind the results

Every run that the manual listed at `0f7965b`, with its commit and its comparisons. [The manual](../docs/results.md) keeps the
current figures, and [scenario-runs.md](scenario-runs.md) has more scenarios.

Latency runs from a transfer's scheduled submission to its verified receipt. The load is open loop,
over 2,000,000 accounts with Zipf 1.0 senders and recipients. Every signature is checked, state roots
and syncs are on, and a watcher follows. A range spans the load generators, each of which has its own
senders. "Baseline" is the `baseline` tag, the first version that worked from end to end.

## Hardware

Virtual machines with AMD EPYC processors (AVX-512 IFMA), on hosts that they share with other work, so their
speeds differ by up to a factor of 2. An `fdatasync` takes about 0.9 ms. Traffic between machines goes through a
user-space tunnel with a round trip of 2 to 3 ms. The three regions have 14, 13 and 13 operators and added round
trips of 80, 140 and 200 ms. Each has one load generator, which prefers its own region's operators.

## Latency at 3,000 transfers a second

Commit `355e642` with 40 operators, each on its own 4-core machine except in the last row. Each cell lists three runs,
and each percentile covers all generators' transfers. Runs of the baseline alternated with these, under the same load
generator. **The first 5 s of each run are warm-up and are left out.** No transfer timed out or was refused.

| Setting | Measured for | Target p99 | p50 ms | p99 ms | Baseline p50 ms | Baseline p99 ms |
|---|---|---|---|---|---|---|
| Three regions | 25 s | 500 | 260, 264, 271 | **450, 447, 459** | 348, 339, 319 | 939, 905, 731 |
| One region | 15 s | 100 | 47, 46, 44 | **79, 74, 72** | 85, 83, 84 | 131, 126, 130 |
| All on one 32-core machine, data on one disk | 45 s | 250 | 73, 71, 70 | **127, 124, 121** | 131, 141, 116 | 530, 814, 497 |

With the warm-up included, three regions **miss** the target: 777, 503 and 534 ms. When load reaches a freshly
started network, honest leaders lose 2 to 4 terms; the cause is not known. The other two rows change by at most 7 ms. On one machine,
the devnet runs operators at a lower priority than the load generator, which the baseline does not.

### With 13 faulty operators, in three regions

The fault begins at the end of the warm-up, so its onset is measured. Each run picks another 13 operators at
random. The targets are a p99 of 1 s, and no gap of over 1.5 s between two receipts of one generator. The baseline was not measured.

| The 13 operators | Measured for | p50 ms | p99 ms | Slowest ms | Longest gap ms |
|---|---|---|---|---|---|
| Are killed | 60 s | 465, 465, 471 | **973, 854, 988** | 1,246, 1,011, 1,227 | 691, 608, 747 |
| Delay each proposal by 700 ms (5), or propose empty (4) or invalid (4) blocks | 60 s | 283, 292, 291 | **831, 935, 939** | 1,391, 1,249, 1,562 | 1,065, 952, 1,287 |
| Delay each proposal by 100 ms, which mostly stays under the limits | 35 s | 330, 312, 323 | **642, 629, 725** | 836, 810, 950 | 424, 423, 586 |
| Censor 30% of senders | 35 s | 277, 281, 292 | **845, 769, 867** | 1,729, 1,287, 1,710 | 372, 338, 413 |

All twelve runs meet both targets, but the first two rows have little margin:

- With 13 killed, every vote is needed, so one slow machine delays every block. The last 40 s of the third run had a p99 of 1,001 ms.
- A faulty leader costs about 350 ms the first time, and is [suspended](../docs/consensus.md#slow-and-faulty-leaders) afterwards. The last 40 s of
  the second row had a p99 of 733 to 763 ms. [Development runs](objections-and-suspensions.md) that covered only the first 20 s had
  about 1.2 s. Four or more such leaders in a row can exceed the limit on gaps.

Deposits start at up to 8,600 a day and withdrawals at 26,000, with base blocks every 5 s. The runs are too short for most of them to finish:
a run credited 0 to 5 deposits and paid 0 to 6 withdrawals. The watcher was up to date at the end of every run.

## Throughput

Commit `355e642` on 40 operators with 8 cores each, in one region, with four load generators. The
machines share hosts with other work: the median one lost 0.1 to 0.2 of a core to steal time, and the
worst 2 cores. Deposits and withdrawals run at 5,000 and 25,000 a day or slightly more, and base
blocks come every second so that they finish within a run. All were credited or paid.

Each row is one run. A refused transfer is not retried, and the percentiles leave it out.

| Offered a second | Duration | Acknowledged a second | p50 ms | p99 ms | Refused | Timeouts |
|---|---|---|---|---|---|---|
| **110,000** | **5 minutes** | 109,900 | 196–209 | **456–480** | 0 | 0 |
| 120,000, the first load after start-up | 20 s | 117,800 | 232–248 | 852–1,025 | 0.9% | 0 |
| 140,000 | 20 s | 132,800 | 415–428 | 919–1,321 | 3.6% | 0 |
| 110,000, one sender in half | 20 s | 109,000 | 164–196 | 281–316 | 0 | 0 |
| 110,000, one recipient in half | 20 s | 109,100 | 173–177 | 352–368 | 0 | 0 |
| 270,000 | 20 s | 126,100 | 853–887 | 2,474–2,936 | 52% | 2 |
| 100,000, 20,000,000 accounts, the first load | 30 s | 97,700 | 242–253 | 1,221–1,585 | 1.1% | 0 |
| 270,000, 20,000,000 accounts | 20 s | 102,100 | 1,022–1,047 | 3,300–3,375 | 60% | 0 |

The acknowledged rate includes the time to the last receipt, so it is about 1% under the offered one in
a short run that refuses nothing.

| Target | Result |
|---|---|
| 30,000 a second for 5 minutes with p99 under 1 s; goal 140,000 | 110,000 held, the only rate tried for that long. The slowest of 33,000,000 transfers took 804 ms. An operator peaked at 1.1 to 1.2 GiB and stored 6 GiB, and the watcher ended 1 s behind. **The goal is missed:** the capacity is about 133,000. |
| 80% of the throughput with one sender or recipient in half | Met. In the first case, generators without that sender had a p99 of at most 304 ms. |
| Twice the capacity: throughput holds, and the excess is refused quickly | Met: 95% of the best rate. A refusal took at most 30 ms at the median and 76 ms at p99. In a sample of the transfers with a nonce below 5, which come from rare senders, 87% were acknowledged. |
| 20,000,000 accounts: 80% of the throughput, under 4 GiB a node | 81% under overload, and at most 3.5 GiB before anything settles ([**missed** with settlement](#recovery)). **The run at 100,000 missed a p99 of 1 s** in its first 4 s. After that, the worst 2 s had 877 ms. |

### Against the baseline

Three runs of each, alternately, on the same machines. Each offers 15,000 a second for 10 s and then
120,000 for 10 s, with base blocks every 60 s and no deposits or withdrawals.

| Run | p50 ms at 15,000 | p99 ms | Acknowledged a second of 120,000 | p99 ms | Timeouts |
|---|---|---|---|---|---|
| Baseline 1 | 140–142 | 246–254 | 15,600 | over 10,000 | 77% |
| Now 1 | 88–91 | 140–145 | 117,400 | 539–667 | 0 |
| Baseline 2 | 138–141 | 230–237 | 13,700 | over 10,000 | 77% |
| Now 2 | 88–90 | 136–140 | 118,000 | 432–469 | 0 |
| Baseline 3 | 129–130 | 203–206 | 6,600 | over 10,000 | 89% |
| Now 3 | 83–89 | 127–135 | 117,900 | 450–464 | 0 |

### Limits of these figures

- Settlement executes every transfer a second time, 720 base blocks later. No run lasted that long, so a
  rate that is held for days will be lower.
- An operator on a slow machine falls behind near the capacity: one was 8 s behind at 140,000, and grew to
  2.6 GiB. Its clients move to other operators.
- One sender that alone exceeds the capacity is [refused late](overload.md#open).
- High rates across regions were not measured.

## Recovery

These runs use 8-core machines in one region, whose speed varies by about a quarter from minute to
minute. [scenario-runs.md](scenario-runs.md) has the results for power loss and for an hour of load.

### A watcher 3 hours behind

The log has 32,400,000 transfers among 2,000,000 accounts, in 360,000 blocks of 90 transfers and 27
votes: what 40 operators certify in 3 hours at peak. The watcher starts with an empty disk, verifies
every signature, and also settles the whole log. Three runs, alternating with the first release:

| From the start of the process | Target | Runs | First release |
|---|---|---|---|
| The whole log is verified, executed and stored | 120 s | 104, 99 and 123 s (**missed** once) | 272, 217 and 265 s |
| Settlement has executed it too | 120 s | 140, 139 and 160 s (**missed**) | 350, 284 and 339 s |
| Peak memory | | 1,107, 1,107 and 1,304 MiB | 1,256, 1,233 and 1,248 MiB |

Consensus did not produce this log. To make it, open a devnet of 40 operators with
`--accounts 2000000 --starting-balance 100000000`, stop it, and run:

```sh
cargo run --release -p tovana-harness --example serve_history DEVNET_DIRECTORY 32400000
```

Then start the base node and `operator-0`, which stores the blocks and posts checkpoints. The watcher's
`network.toml` gives that one peer's URL for every operator. Unlike a real history, this one has no bridge
traffic, and its checkpoints hold about 2,500,000 transfers instead of 1,800,000. A peer in another
region was not measured; it adds a round trip to each of about 450 requests.

### An operator

Four operators, 2,000,000 accounts, 5,000,000 transfers of history, and a load of 3,000 a second. The
time runs from the start of the process until it has caught up and votes.

| Event | Target | Three runs |
|---|---|---|
| A start with an empty disk, from a peer's snapshot | 60 s | 5.5, 5.2 and 5.5 s |
| A restart 2 s after SIGKILL | | 1.9, 2.1 and 2.4 s |

No transfer timed out meanwhile. A new operator downloads the log before its snapshot afterwards, and
settlement and its history routes wait for that.

### Memory with 20,000,000 accounts and settlement

With the default windows, nothing settles in the first 12 hours. This run uses `--short-windows` and
3 s base blocks, so settlement and snapshots run beside the load. It offered 50,000 transfers a second for
7 minutes to four operators, two on each machine, and executed 20,700,000 of them.

| Node | Peak memory, MiB | Target |
|---|---|---|
| Operators | 3,399, 3,790, 3,878 and 4,424 | 4,096 (**missed** by one of four) |
| Watcher | 2,880 | 4,096 |

The operators' memory was still rising, and the cause of their spread is not known. **4 GiB is not enough for an
operator of this size.** [Settlement](design-settlement.md#memory) lists what a node holds.

## Limits of the hardware

| Resource | Bound | Use |
|---|---|---|
| Round trips | One hop to the leader, and three for consensus. Across the three regions that is 82 to 280 ms, depending on where the client and the leader are, and 185 on average. With 9 operators left in each region it is 211 to 400 ms, and 297 on average. | p50 264 ms, and 465 with 13 killed. The rest is the wait for a block, changes of leader and skipped terms. |
| Syncs | One for each of a block's two votes: about 2 ms | 1.96 a block. Within a region, the wait for the next of 31 blocks a second is the largest part of the latency. |
| CPU | An operator spends about 30 µs on a transfer in all, so 8 cores allow 260,000 a second | 133,000 a second, on 4.1 cores |
| The leader's stages, which run one after another | About 5 µs a transfer, of which 1.7 is merging and hashing the tree: 200,000 a second. **This is the limit.** Each change of leader also waits for one block's execution, and a slow machine leads more slowly. | 133,000 a second with 40 operators, and 161,000 with 7 |
| The ledger's rules, on one thread | 0.5 µs a transfer: 2,000,000 a second | 7% of a core |
| Signatures | 4 to 5 µs each in batches, on any core, before the proposal: 1,600,000 a second | 0.6 of a core |
| Bandwidth | Each operator receives each 150-byte transfer once: 0.16 Gbit/s at 133,000 a second, against 6.2 Gbit/s from a leader that sends whole blocks | The node of a sender with 55,000 a second sends 2.6 Gbit/s |

The use in the last three rows is computed, and the leader's stages were [timed on 7 operators](mempool-lock.md).

## Running it

On each machine, with the same host list:

```sh
tovana devnet --operators 40 --accounts 2000000 --starting-balance 100000000 \
    --block-interval 1s --data-dir DIR --hosts BASE,OPERATOR0,...,OPERATOR39,WATCHER --only operator-7
```

Add `--misbehave operator-7=faulty-leader:slow=700` (or `:empty`, `:invalid`, `:censor=30`) for a faulty leader.
With `,from=TIME` after it, the leader is honest until then.
On each load generator, with its own `--instance-index`:

```sh
tovana bench --network network.toml --rate 110000 --duration 5m --batch-interval 20ms \
    --deposits 18 --withdrawals 87 --instance-count 4 --instance-index 0 \
    --start-time TIME --output-dir OUTPUT
```

`TIME` must be about 30 s ahead. `--hot-account sender` or `recipient` gives the skewed rows.
The runs at 3,000 a second use `--block-interval 5s` and the default `--batch-interval` and `--starting-balance`.
Their percentiles come from the generators' `history.jsonl` files.

## Remittance with two processes

One full-size `remittance` (release build, 32 cores, data on tmpfs) had a receipt p50 of 77 ms and a p99 of 169 ms, and an
operator's two processes peaked at 881 MiB. Nearly the same code had a p99 of 442 to 546 ms on other 32-core machines.

## Disputes

`challenge-flood --seed 1 --accounts 200000 --transfer-rate 300`, one release run each on a 32-core AMD EPYC virtual machine:

| Challengers | Result | Honest transactions | Least margin, in blocks |
|---|---|---|---|
| The watcher, with 40 operators | 800 of 800 claims defeated | 980 | **26** |
| Every honest member, with `--operators 16 --operators-challenge` | The same | 2,121 | 23 |

With 40 operators that all challenge, the run does not fit in 64 GiB. The figures below predate the guard's process.

Release builds with 40 operators and default parameters, one run each with `--seed 1`, on AMD EPYC virtual
machines. During a game a block comes every 200 ms, times `--slowdown`. The commit is `355e642`, except for the
scattered flood, which ran shortly before `3fc26cc` beside other work. The floods kept their data on tmpfs.

| `tovana scenario …` | Cores | Result | Honest transactions | Least margin, in blocks |
|---|---|---|---|---|
| `challenge-flood` | 32 | 800 of 800 claims defeated | 981 | **27**; 271 for the Challenge, 1,221 for a Reject |
| `challenge-flood-scattered --accounts 200000 --transfer-rate 1000` | 32 | 8,008 of 8,008 claims by 13 operators defeated, through 4,991 evictions | 9,733 | 26; 1,183 for a Reject |
| `false-claim --accounts 200000 --slowdown 1.5`, by the watcher | 8 | Disproved after 36 stages; the same vault repays an honest operator | 79 | 28 |
| The same run, by a stranger | 8 | Disproved; the bond is returned | | 23 |
| `frivolous-challenge --accounts 200000 --slowdown 1.5` | 8 | 3 of 3 challenges dismissed, one after the loss of a disk; 3 of 3 claims repaid | 111 | 607, for Dismiss |

| During the flood | 800 claims | 8,008 claims |
|---|---|---|
| Full base blocks | 100% | 100% |
| The watcher's start after the first claim, in blocks | 185 | 200 |
| Its peak `required_fee_reserve`, and the fees that it paid | 5,743,080; 1,911,753 | 64,461,816; 19,297,357 |
| Transfers, none of which timed out | 1,218,687 at 3,000 a second | 421,582 at 1,000 a second |
| Receipt p99, and the longest gap | 482 ms; 3.0 s | 433 ms; 0.4 s |
| Deposits, all credited | 213 | 146 |
| Withdrawals, all paid | 1,000, of which 4 as forced exits within 14 blocks | 334 |
| Peak memory of an operator | 1,776 MiB | 934 MiB |

With 2,000,000 accounts and 3,000 transfers a second, the scattered flood does not fit in 125 GB of memory and tmpfs.

One channel setup takes the claimant 0.65 to 0.70 s and the challenger 0.23 to 0.25 s, and sends
3.76 MB (`cargo run --release -p tovana-dispute --example channel_setup`, five runs).

### All operators against one watcher

In `tovana scenario colluding-quorum`, all 40 operators checkpoint a block in which each takes a
depositor's balance and redeems that depositor's vault, and which registers a vault without the
watcher. Once it has settled, all 40 claim. Five play all 36 stages, and the others contradict
themselves within the first seven.

With 2,000,000 accounts, default parameters and 200 ms blocks during the games, in one run of `355e642` on 32 cores:
the forged block changed nothing, 40 of 40 claims were defeated in 836 base transactions, and no vault
moved. The watcher's closest move had 26 of its 30 blocks left.

## Deposits

The benchmark starts 40 operators and one watcher as processes, with data directories on disk. It times
each deposit from the request to the verified certificate. A burst has one vault for each deposit, is spread
over all 40 coordinators, and keeps 80 requests open for each core of the benchmark's machine.

```sh
cargo bench -p tovana-cli --bench deposits -- 5000    # the processes; --era-2 adds permits
cargo bench -p tovana-bridge --bench presign -- 1 256 # the protocol alone: signatures, CPU time, graph size
```

Three runs on an otherwise idle virtual machine with 32 AMD EPYC cores (family 25) and 125 GiB:

| Measure | Goal | Result |
|---|---|---|
| MuSig2 signatures a vault | one per claimant | 41, with 41 claimants |
| 5,000 deposits | 120 s | 74.0, 83.9 and 85.7 s, with a mean of 41.0 signers a vault |
| One deposit, 20 samples a run | 1 s | medians of 81 to 82 ms; at most 100 ms |
| The same with a signer killed, 5 samples a run | 5 s | medians of 111 to 116 ms; at most 122 ms |
| The same with a signer stalled, 5 samples a run | 5 s | medians of 1.10 to 1.11 s; at most 1.13 s |
| CPU time a vault in the protocol alone, for all signers and the coordinator | | 0.36 s, which is 57 s of 32 cores for 5,000 |
| Graph size a vault, on each node | | 5.5 kB in a full batch; 17.9 kB alone |

The goal for large bursts is linear cost up to 50,000. That run needs more disk than one of the machines had,
so the same 41 nodes ran on three virtual machines, each with 8 AMD EPYC cores (family 26) and 32 GiB, on shared
hosts. Start [a devnet that spans machines](#running-it) with the default accounts and block interval, then:

```sh
cargo bench -p tovana-cli --bench deposits -- --network network.toml 500 5000 50000
```

| Burst, in one run on 24 cores | Time | Time a deposit |
|---|---|---|
| 500 | 15.3 s | 30.6 ms |
| 5,000 | 127.6 s | 25.5 ms |
| 50,000 | 1,427.6 s | 28.6 ms; 26.3 to 31.4 ms in each 5,000 |

Ten times the deposits took 11.2 times as long, and the second 25,000 took 4% longer than the first. No request
failed, and a vault had a mean of 41.0 signers. Peak memory was 852 MiB for an operator and 1,577 MiB for the
watcher. After all three bursts an operator had about 1 GiB on disk, of which 830 MiB were graphs (16 kB a vault),
and the devnet had 43 GiB.

`tovana scenario presign-dropout` offers 5,000 deposits over 100 s, with 2,000,000 accounts. Thirteen
operators fail, each in another way: an invalid nonce, Reject, partial signature or certificate
signature; and in each of the three signing rounds a stall, a SIGKILL as signer and a SIGKILL as
coordinator. One run of `355e642` with seed 1, on 32 cores with data on tmpfs:

| Measure | Result |
|---|---|
| Deposits credited, each once | 5,000 of 5,000 |
| Faulty signers named, with the right fault | 13 of 13; no correct signer was blamed for an invalid message |
| Nonces checked for reuse | 1,401,740, none repeated |
| Request to registration receipt | median 13 s, at most 49 s |
| Vault indexes in use | 91% of the range |
| Peak memory of an operator | 688 MiB |

## Withdrawals

One full-size run each: 40 operators, 2,000,000 accounts, default parameters, a release build before 0.1.0, on one
32-core AMD EPYC. Delays count from the signature to the Payout's block.

| Command | Result |
|---|---|
| `tovana scenario forced-exit` | All operators killed at 3,000 transfers/s. 1,000 of 1,000 exits paid, the slowest after 2,660 blocks. 8 of 8 claims repaid. The last 191 acknowledged transfers had not reached the watcher, and stay on the dead operators' disks: the boundary of P2. |
| `tovana scenario withdrawal-surge` | 174 withdrawals a block (250,000 a day). All 5,220 confirmed in the next block. |

With 200,000 free vaults, updating a claimant's index after a block and selecting a vault takes 26 state reads and
under 0.1 ms. A full scan, which it needs at start-up and when seats change, takes 400,000 reads and 0.8 s. That is
a test build: `cargo test -p tovana-guard --lib 200_000 -- --ignored --nocapture`.

## Components

### The game

`cargo run --release -p tovana-circuit --example measure_game`, on one core of a 32-core AMD EPYC
that other work was sharing.

| Measure | Result |
|---|---|
| Wires, commit outputs, disprove leaves | 93,427; 292; 488,625 |
| Setup data | 3.74 MB from the claimant, 6.8 kB from the challenger |
| Setup CPU | 0.09 to 0.13 s for the claimant's hashes, and 0.22 to 0.37 s a side to compile |
| Witness of the largest Assert | 352,509 bytes |
| Witnesses of a 36-stage game | 7.7 MB |
| Witness of a three-lock Disprove | under 1 kB |
| Move, without reading the trace | at most 21 ms, a Disprove included |

A move also reads up to 10 digests from settlement's history, or runs one step in the emulator.

### The virtual machine

| Check | Result |
|---|---|
| `cargo test -p tovana-vm` | 500,000 random instructions, legal or not, agree with the `rrs-lib` emulator. Preimage instructions, and two reserved encodings that `rrs-lib` executes, are not compared. |
| `rv32ui` and `rv32um` of riscv-tests (commit `7cd98fb`), run locally with the `run_guest` example | 49 of 51 pass. `fence_i` (self-modifying code) and `ma_data` (misaligned access) trap, by design. |
| `cargo run --release -p tovana-circuit --example measure_game` | 260 to 490 million instructions a second on SHA-256 code, on one core of a shared AMD EPYC |

### Guest steps of era 1

A step may take 2^30 = 1,074 million instructions. The tests require at most half of that.
`cargo test -p tovana-prover --test settlement worst_case -- --nocapture` prints:

| Step | Million instructions |
|---|---|
| A vault certificate with 80 signers, in a 400,000-byte transaction | 269 |
| The largest post | 134 |
| A demand for 719 checkpoints | 58 |
| A Payout, Claim, Challenge or operation list of 400,000 bytes | 43 |
| Voiding 1,200 checkpoints | 27 |

### Settlement's replay

`cargo run --release -p tovana-prover --example replay_benchmark 30`, with 2,000,000 accounts and uniform
traffic. Three runs, alternating with the first release, on 8 cores of an idle AMD EPYC virtual machine.

| Measure | Result | First release |
|---|---|---|
| Settling 5,400,000 transfers, with snapshots | 11.2 to 12.4 s | 20.9 to 26.7 s |
| 16 step digests in a height of 1,800,000 transfers, 2^20 steps apart | 0.5 s | 2.3 to 3.2 s |
| Then 2^16 steps apart | 4.0 to 4.1 s | 8.2 to 9.8 s |
| Then 2^12 steps apart | 1.2 to 1.3 s | 1.8 to 1.9 s |
| One transfer in the guest | 3.6 million instructions | the same |

The goal for a move is 10 s, and its timeout is 30 minutes.

### The state tree

| Accounts | One state | A second one that differs in every balance | Snapshot: size, write, read and verify |
|---|---|---|---|
| 2,000,000 | 163 MiB | 68 MiB more | 104 MB, 0.6 s, 0.4 s |
| 20,000,000 | 1,407 MiB | 626 MiB more | 1,041 MB, 5.1 s, 3.0 s |

One run each of `cargo run --release -p tovana-state --example tree_benchmark ACCOUNTS`, on an 8-core AMD
EPYC virtual machine. [Performance](#recovery) has the memory of whole nodes.

### Executing a transfer

A block runs on a flat write set, which is then merged into the state tree in parallel. Only the rules
run on one thread. CPU time for one transfer without its signature, among 2,000,000 accounts, in blocks
of 8,192:

| Phase | Runs on | Uniform, µs | Zipf 1.0, µs |
|---|---|---|---|
| Load the accounts | all cores | 1.5 to 1.7 | 0.9 to 1.3 |
| Apply the rules | one thread | 0.5 to 0.6 | 0.4 to 0.5 |
| Merge and hash | all cores | 8.4 to 9.6 | 4.7 to 6.5 |
| Free the previous state | a background thread | 2.2 to 2.4 | 1.4 to 1.7 |

Three runs of `RAYON_NUM_THREADS=1 cargo run --release -p tovana-ledger --example transfer_benchmark`,
on an 8-core AMD EPYC virtual machine.

### The base ledger

`cargo run --release -p tovana-chain --example follow_congested_chain` mines full blocks 20 ms apart
for 41 followers, and prints the real interval and the followers' lag.

With `/congestion` and `/mine`, the node's memory was 136 MiB after 1,000 full blocks and 139 MiB after
4,000 (1.2 million transactions). That chain took 746 MiB of disk, 20 ms a block to mine, and 2.7 s to
restart (debug build, one run, 32 shared cores).

### The wallet and the API

`send` is one read of the recipient, one [proved read](../docs/api.md#verifying-a-balance) and one submission, over one connection to an
operator that the wallet remembers. `balance` adds one connection to the base ledger. The wallet takes the
first of 8 random operators to answer, and selects again after a failure or a week.

`e2e/time_interfaces.py` times a devnet of 4 operators with 1 s base blocks. These figures are from one
run of a release build on 16 cores of an AMD EPYC virtual machine, whose load average was about 150. Each
is a median of 3 to 5 calls, except for `watch`.

| | 2,000 accounts, 10 rows | 2,000,000 accounts, 100,000 rows |
|---|---|---|
| `address`, `balance`, `resume`, `refresh`, `history`, `receipt`, `verify` | 11 to 34 ms | 12 to 23 ms |
| `send`, which includes Argon2 | 0.17 s | 0.10 s |
| `send --file`, all rows | 0.18 s | 5.4 s |
| The same file and `--name` again | 17 ms | 1.3 s |
| `history`, all rows | 22 ms | 6.7 s |
| `watch --after 0`, all rows | 28 ms | 3.5 s |
| `deposit`, `withdraw`, until final | 6 blocks | 6 blocks |
| `GET` of a history page of up to 500 entries | 2.2 ms | 3.6 ms |
| Other `GET` routes, with no claim or dispute open | up to 2.7 ms | up to 1.7 ms |
| `POST /v1/accounts`, 1,024 accounts | 4.4 ms | 3.2 ms |

`cargo bench -p tovana-cli --bench payments` times a large payroll, statement and withdrawal file, and checks 10,000
sends from several devices under kills.
