# Design notes: what each test covers

As built at `0f7965b`. [The manual](../docs/testing.md) has the commands.

Every scenario records what its clients sent and got back, reads the final state from the honest
nodes, and copies the certified log and the base chain. `tovana check DIR` replays both in its own model
of the ledger, and tests the record against the promises. It shares data formats and cryptography with the
nodes, and none of their ledger rules. It trusts only the genesis and the clients' records.

| Load | Check its record with |
|---|---|
| `tovana scenario NAME` | Nothing more |
| One `tovana bench` | `--audit`, which leaves out balances. Without it, only `receipt_order` runs. |
| Several generators on a fresh devnet | `tovana audit --network FILE --output-dir NEW DIR...`, which merges their histories. Add `--partial` if the devnet had other load. |

## Promises and their checks

P1 to P4 are stated, with their assumptions, in [the architecture](../docs/architecture.md#promises).
Test files are in `crates/cli/tests/cluster` unless a crate is named.

### Checked on every record

`checks` in the report names those that ran, and `skipped_checks` gives the reason for each other one. A missing
file, audit, request or account is a violation. `tovana check --requests-only` runs only the first.

| Check | Promise | Requires |
|---|---|---|
| `receipt_order` | P2 | No height has two logs, no position two operations, and no operation two positions. The order agrees with nonces and with real time. |
| `completeness` | | The history has every request that the audit saw, and the account of each of their parties and of each member |
| `base_chain` | | The chain starts at the genesis. No transaction mints, spends twice or breaks a relative timelock. The bridge's scripts and signatures verify. |
| `deposit_confirmations` | P1 | The tip, read just after the wallet saw the credit, gives the deposit 6 confirmations |
| `withdrawals` | P4 | An accepted withdrawal is paid within 2,880 blocks, and once. A refund needs a spent or late connector. No payer is credited for an unpaid one. |
| `vault_spends` | P3 | Each vault is spent for its amount, with a Claim of age `claim_timeout` |
| `solvency` | P3 | What the side ledger owes equals the unspent vaults |
| `double_votes` | P2 | No node holds two conflicting votes that an honest operator signed |
| `certified_log` | P1, P2 | Every certificate, log root and action's signature verifies. Each state root commits to the log before it. Only final base blocks are imported. |
| `ledger_replay` | All | Every certified operation succeeds in the model, and each header names the model's committee. Every reported balance, nonce, stake, seat, withdrawal and total equals the model's. |
| `receipt_inclusion` | P2 | Each acknowledged operation took effect at its position, no settled fork replaces it, and a node proves it against the newest state root. Once the ledger advances without a quorum, it must have settled. A transfer refused with `nonce_used` never executes. |
| `history_balances` | P1, P2 | Each user's requests add up to its balance and nonce, so each executed exactly once |
| `claims` | P3 | A Claim whose Redeem had not succeeded and settled in the model is never repaid, nor open at its timeout |
| `stakes` | | A false Claim costs its claimant the stake, and no other member loses its own |
| `games` | P3 | Every game is readable. Each Assert of a guilty claimant is answered in time, none dismisses a challenge, and no innocent claimant loses. |

`remittance.rs` plants 33 faults in a real record, and asserts that the checker reports each. A seeded test in the
harness compares the model with the nodes' ledger on random histories of valid and invalid operations, in each era.

### Checked by one scenario or test

| Promise | Check |
|---|---|
| P4: fronted within 10 blocks; a forced exit within 2,880 | `remittance`, `withdrawal-surge`; `forced-exit`. The report gives the slowest of each. |
| An honest claimant is repaid, even if it is dead or has left | `remittance`, `chaos`, `rotation`; `forced_exit.rs` |
| No reorg below finality breaks a promise | `reorgs.rs` replaces a deposit, a Payout, a checkpoint and a Claim at each depth, under load; `deposits.rs` |
| Anyone may challenge | `false-claim`; `stranger.rs` |
| Deposits complete while signers drop out, and the faulty one is named | `presign-dropout` |
| Every move lands before its timeout in full blocks | `challenge-flood` measures each move's margin on the chain |
| No stake is released early, and no vault is stranded | `rotation`; `membership.rs` |
| Withheld data is posted, or its checkpoint is void | `data-withholding`; `availability.rs` |
| After forced progress, replicas adopt the settled order | `late_checkpoint.rs`; the replica's `resumption.rs` |
| A restarted node catches up before it answers | `chaos` compares its first nonce and totals after each lost disk with its last ones before |
| A node with an empty or stale disk never votes twice | `chaos`, by `double_votes`; the replica's `recovery.rs` |
| It never reuses a signing nonce or a vault index | `presign-dropout` compares all nonces; `deposits.rs`; the presigning [simulation](../docs/testing.md) |
| It never reveals two labels for one wire | `frivolous-challenge` erases an honest claimant's disk in its game, which it must still win; the game simulations compare every Assert |
| With only its seed it recovers its graphs and channels, and can claim and challenge | `deposits.rs`, `disputes.rs`, `frivolous-challenge`, `chaos`; from a mirror alone, `watcher_disk_loss.rs` |
| It catches up from a verified snapshot | `chaos`, where peers corrupt their answers; the replica's `recovery.rs` |
| A full disk stops a node, and loses nothing | `chaos`; `crash_recovery.rs` |
| A client accepts no false answer, and a payroll pays once | `chaos`; the client's `lying_nodes`; `wallet.rs` |
| Receipts verify offline, and across committee changes | `rotation`; `wallet.rs` |
| No input panics a node | [Fuzzing](../docs/testing.md) |
| A weakened check on money fails a test | [Mutation testing](../docs/testing.md) |
| Peers are authenticated, admin routes are off the public port, and key files are private | `access_control.rs` |
| Data of release 0.1.0 opens whole, and upgrades to era 2 | `upgrade.rs`, given that binary |

## The chaos scenario

```sh
tovana scenario chaos --operators 7 --accounts 200000 --scale 0.3 --short-windows --seed 1 --output-dir run
```

Transfers, deposits and withdrawals run for 450 base blocks, from the same accounts, while the only
watcher plays a dispute against a false claim. A third of the operators are Byzantine throughout:

| As | They |
|---|---|
| Leaders | Censor half of all accounts, withhold or delay proposals, and propose forged transfers and wrong state roots |
| Voters | Vote for anything. One runs twice under one key, each copy connected to half of the committee (needs 7 operators or more). |
| Servers | Stall, give false refusals and corrupt their answers, to clients and to nodes that catch up |
| Claimants | One files the false claim, and lies down to one gate |

The seed gives 42 faults in three shuffled rounds. `faults.log` lists them. Each lasts up to 15
blocks, or 5 on the watcher, and the next starts 6 blocks later. `chaos-short` has one round and no
dispute, and is part of the test suite.

| Fault | Strikes | How |
|---|---|---|
| SIGKILL | All operators at once; any number of them; the watcher; the base ledger | |
| Pause | Any number of operators | SIGSTOP to both processes |
| Partition, two-way and one-way | Any number of operators; the watcher | A TCP proxy for each link, the base ledger's included, holds bytes back. Clients reach both sides. |
| Empty disk | One operator; the watcher | It restarts with only its seed, and is killed again while it recovers |
| Stale disk | One operator; the watcher | It restarts from an earlier copy of its data |
| Full disk | One operator; the watcher | `RLIMIT_FSIZE` of 0 fails every write of both processes. A node that exits is restarted. |
| Reorg of depth 1 to 5 | The base ledger | Its mempool is emptied too |

A fault may cost time and nothing else. Besides the checks above, the scenario requires that every
transfer gets a receipt, every broadcast deposit is credited, every signed withdrawal is paid, every
claim is resolved the right way, no node crashes, and every honest node catches up and keeps its seat.

## Proofs of the gates

`crates/circuit/proofs/run` exports the dispute stages and proves with Z3 that the SHA-256 round and schedule word
equal FIPS 180-4, and that the instruction stage equals RV32IM for every machine state. The multiplier and divider
get a seeded search of 200,000 cases instead. It takes about two minutes on one core, and `.ci/run` runs all of it.

## Scenario records

Under era 2, Claims still occur beside the Releases: in `remittance` one operator asks for no Release, and in
`frivolous-challenge` and `rotation` the malicious node signs none.

A scenario that stops early lists the cause as its first violation. Its requests in flight are recorded as
unanswered, and every check still runs.

Latency runs from a request's scheduled time to its verified receipt, and a timeout counts as a
request. `min_timeout_margin_blocks` is the fewest blocks left when an honest move confirmed. Fields
that do not apply are absent. `operator_peak_memory_mib` comes from the operating system.

The credit's height is read after the wallet's poll, so a credit that is early by less than one
poll interval is missed. `deposits.rs` mines block by block to cover that.

## Resource exhaustion

The abuse goes only to the scenario's own devnet, which has at least 7 operators. Each process may open 8,192 files. The run
fails if a guard or replica exits, or if a node's processes together exceed 4 GiB of resident memory. It needs Linux.

| Abuse, from 512 accounts | A second, at full size |
|---|---|
| Idle connections, unread responses, unfinished bodies; to the watcher and one operator | 1,000, 20 and 4 at any scale |
| Connectors, spare connectors, relayed exits | 1,000, 1,000 and 200 |
| Transfers by heavy senders, to new accounts, behind nonce gaps | 7,000, 2,000 and 40,960 |
| Withdrawals with made-up connectors | 500 |
| Unfunded deposits of the most vaults, deposits of the smallest vault | 20 and 2 |
| Outputs of 0 or 1 unit to the nodes' keys | 9,000 |
| By a second operator: forged heartbeats, Claims on indexes with no vault | 1,000 in each message; 21,000 in all |

Beside the flood's goals, users' transfers must keep within twice the p99 of the run in `baseline/`. Their deposits must be
certified within 10 s, and their withdrawals paid within 10 blocks.

| Field of the report | Meaning |
|---|---|
| `abuse` | The requests and failures of each kind |
| `abuse_sender_cost` | The senders' base and side fees, without the slashed stake |
| `abuse_node_cost` | The honest nodes' base fees, above those of the baseline |
| `free_request_budget` | The sum of their [budgets](design-payouts.md#the-budget-for-free-requests). Beyond it, they must pay less than the senders. |

## The load generator

The load is open loop. Each request starts at its scheduled time, whatever became of earlier ones,
and latency runs from that time to a verified receipt. It includes signing, and up to
`--batch-interval` (5 ms) of waiting for other transfers to the same operator. A transfer with no
receipt after `--timeout` (10 s) counts as a timeout, with that latency.

Each sender uses one operator, and moves to another when that one fails or is slow. One core signs,
verifies and records about 20,000 transfers a second.

Signatures are randomized, so no two transfers are the same operation, even with equal fields.
Before the start, the generator scans its schedule and derives the keys. That takes about 15 s for
23,000,000 transfers on 8 cores, so leave room before `--start-time`.

A refused transfer is recorded with its code and time, apart from the latency of the others. Its
nonce goes to the sender's next transfer. If none comes within 150 ms while later nonces are in
flight, the generator sends 1 unit from the account to itself to use the nonce. That transfer is in
the history.

Rows of a trace may be in any order, and the file may have any form that a
[payroll](../docs/wallet.md#payrolls) may have. Deposits take their coins from the faucet. The run ends when
every deposit is credited and every withdrawal's payment is final, or after `--bridge-timeout`.

## Deterministic simulation

Tovana's protocols are state machines without I/O, so tests can drive them through thousands of random schedules. Every choice in a schedule comes from one seed.

| Simulation | `cargo test -p …` | Schedules on 32 and 2 cores | CPU time a schedule |
|---|---|---|---|
| Guilty claimant | `tovana-dispute an_honest_watcher` | 1,000; 100 | 146 ms |
| Frivolous challenger | `tovana-dispute an_innocent_claimant` | 1,000; 100 | 115 ms |
| Settlement | `tovana-settlement` | 500; 100 | 228 ms |
| Ledger | `tovana-ledger random_schedules` | 500; 31 | 140 ms |
| Presigning | `tovana-bridge every_schedule` | 2,000; 2,000 | 26 ms |
| Pacemaker | `tovana-replica every_correct_leader` | 2,000; 200 | 29 ms |
| Crashed leaders | `tovana-replica crashed_leaders_neither` | 1,000; 100 | 4 ms |
| Mempool | `tovana-replica mempool::schedules` | 4,000; 500 | 1 ms |
| Consensus journal | `tovana-replica files::schedules` | 300; 50 | 19 ms |
| [Replica](#the-whole-replica) | `tovana-replica votes_are_durable` | 48; 8 | about 1,300 ms |
| Fees | `tovana-broadcaster deadlines_are_met` | 32; 12 | 8,900 ms |
| [Guard](#the-whole-guard) | `tovana-guard --test simulation` | 48; 10 | 8,700 ms |

The times are from one run of the test profile, on a 32-core AMD EPYC that other work was sharing.
The guard's tests take 44 s on 2 cores.

A simulation also lists the cases that it must reach, such as a void checkpoint, and fails if no
schedule does. `crates/simulation` is the runner.

### What each one does

| Simulation | The schedule chooses | What must hold |
|---|---|---|
| Guilty claimant | The lie, second witnesses, Asserts ahead of their Select, stalls; the watcher's absence, crashes and failed reads | Forfeit confirms, and every claim is rejected in time. No stage gets two selections. No Select answers labels that could be lost. |
| Frivolous challenger | Selections, second witnesses, last-moment Selects; the claimant's absence, crashes and failed reads | Dismiss confirms. No two Asserts of a stage differ, and the revealed labels hold no contradiction. |
| Settlement | A quorum that works, stops, withholds and forges; conflicting operations on both routes; demands, posts and Claims within a block of their deadlines | The settled log equals an independent model's. Both ledgers reach settlement's verdicts, and equal roots, also after a rollback. Balances add up. A posted operation is imported in time. Forced progress overtakes no receipt that was checkpointed in time. |
| Ledger | Honest, dishonest and corrupted operations and transactions | A failure changes nothing. The totals equal the records and the unspent vaults. A replay gives the same root. |
| Presigning | Lost, late and replayed messages; crashes; old and empty disks; a lying operator | No nonce repeats, no index is signed twice, and every deposit is certified in the end. |
| Pacemaker | 4 to 16 operators, a third of them faulty; delays, missed terms and restarts, then a stable network | At most a third are excluded, and every voter accepts a correct leader's changes. After 52 turns every correct leader completes its terms. |
| Crashed leaders | The same committees with a third down, under overload and then on a fast network | Skipping a crashed leader costs no timeout, and the timeouts fall again. |
| Mempool | Clients, peers and blocks that compete for nonces | Each submission gets one true outcome. Only identical bytes skip a signature check. |
| Consensus journal | Appends, syncs, file reuse, and power losses that tear any unsynced sector | A restart returns a prefix that holds every synced record. |
| Fees | Against the real fee machine and mempool: floods of Rejects and dust, withdrawn bids, bought blocks, conflicts, pins, Payouts of every coin, reorgs, crashes and failed uploads | Every deadline is met. Nothing that is free delays a move by a block. The node pays at most three times what everyone else does. Lower classes leave the reserve, and no payment confirms twice. |

The games use the real state machines, stages and transactions, on a small guest. Their miner is
hostile: it reorganizes up to 5 blocks, lets the adversary win every race, and may delay each honest
move until the deadline that the move itself states. So a wrong deadline loses a game. The model chain
runs no scripts, and one game in 20 is therefore replayed on the real base ledger.

### The whole guard

One honest cosigning watcher opens channels, signs vaults and defeats the false Claims of one or two
colluding operators, who may challenge it too. The parameters are the defaults. No transaction is assumed to confirm.

| Part | Real code | Modelled |
|---|---|---|
| Base ledger | `Ledger`: scripts, mempool, standby, block selection, reorgs | The follower is always current, and its reads never fail. |
| Fees | `FeeMachine`; the class and fee cap of each move and Reject | Its driver, and its store, which is erased but never fails |
| Records | `Store`, `Scrubber`, `Channels` and `GraphStore`, on two `MemoryDisk`s | |
| Settlement | `History` on a third `MemoryDisk`, `Prover`, the guest of era 1 | There is no side ledger: no checkpoint, registered vault or true Claim. |
| Channels | `ChannelSetup`, and every message and signature | When to open one; a claimant's checks of an offer |
| Presigning | `Signer`, `Coordinator`, the choice of the covering channel | The head's members, and the signer's readiness |
| Disputes | `ClaimantMonitor`, `ClaimantGuard`, `Challenger`, `Claimant`, `LabelTracker`, the labels' records | |
| Runtime | | One loop replaces the Tokio tasks, HTTP and timeouts. |

Peers return no backup, labels or useful signature, so the watcher has only its own records. Leases, demands, payouts,
spares, standing watchers and operators' turns at Rejects are not part of it.

| The adversary chooses | |
|---|---|
| As an operator | New labels for every offer; withheld receipts and Rejects; a second address for its claim tree; late funding; up to 9,000 Claims with no vault; late signatures; lies, second witnesses and delays |
| In the mempool | Fee spikes, bought blocks, withdrawn bids, dust, spends of its own connectors, pins through standby, reorgs |
| On the node | Failed uploads; crashes, crash loops and power losses; failed reads, writes and syncs on every disk; corrupt files, old backups and unmounting on one copy of the records |

It sends each Dismiss, Forfeit and Repay in the first block that allows it, above every other bid, and plays
on truthfully after a wrong Select. Outages, reorgs and bought blocks take at most 14 of any 36 blocks.

No vault may be spent, the watcher must win every game, and none of its moves may have two versions. Its fees
are at most what the adversary bid for whole blocks, plus 50,000 a move. A Claim with no vault costs it nothing.

`crates/guard/tests/planted-bugs/run` applies each of these patches, and expects one of those checks to fail.

| Patch | Bug | A failing seed | Result |
|---|---|---|---|
| `shared-queue` | Every false Claim gets a Reject, in one queue with moves | 40 | Unbounded fees |
| `reject-by-address` | A Reject signature is looked up by address | 11 | Lost vault |
| `outbid-conflict` | A Reject outbids a spend of its connector | 7 | Unbounded fees |
| `repeated-offer` | A restart repeats an offer, and replaces the held channel | 12 | Lost vault |
| `retried-sync` | Digests have no checksum, and a failed sync is retried | 126 | Lost game |
| `mempool-estimate` | Fees follow bids that are withdrawn (planted in the simulated driver) | 10 | Unbounded fees |
| `standby-omitted` | A block omits an evicted package | 19 | Lost vault |

### The whole replica

Four replicas run under the consensus library's deterministic runtime, with its real engine and p2p stack, and their real
journal, log, mempool and HTTP follower. `replica/src/runtime` replaces time, tasks, sockets and the journal's sync. One seed gives
the same receipts, byte for byte. Watchers, epoch changes, snapshots and a growing base chain are not part of it.

| A schedule chooses | |
|---|---|
| For one faulty operator | Withheld, late and invalid proposals; false and held verdicts; a twin with the same key; finalizations that it serves only over HTTP |
| For any host | Latency and sync times up to 40 ms; partitions; the loss of power, also of all at once |
| For one honest host | Clock steps of 3 s or an hour, in either direction |

No vote may leave before its sync, no honest operator may vote twice or fail, and no receipt may be lost. Once the
faults end, receipts must resume within two minutes, also with the faulty operator silent.

`crates/replica/tests/planted-bugs/run` plants each of these, and expects a check to fail in 32 schedules.

| Patch | Bug |
|---|---|
| `unreported-head` | The engine never learns of a finalization that arrives over HTTP |
| `unsynced-vote` | A vote does not wait for its sync |
| `early-release` | The journal overwrites blocks that the log has not synced |

### Planted bugs in the other simulations

Each bug was planted in the product's code, and the simulation ran seeds 0 to 99.

| Bug | Simulation | First failing seed |
|---|---|---|
| Every deadline is one block late | Both games | 2; 23 |
| A deadline ignores that a reorg can advance an Assert | Guilty claimant | 6 |
| Only the newest open round is answered | Guilty claimant | 0 |
| A restart reads only the last Assert | Guilty claimant | 0 |
| A Select goes out before its labels are stored | Guilty claimant | 0 |
| A failed read counts as an unspent output | Frivolous challenger | 14 |
| A demand is accepted one block late | Settlement | 10 |
| A checkpoint is voided one block early | Settlement | 0 |
| A segment that is posted twice counts twice | Settlement | 10 |
| The ledger accepts a Claim on an unsettled assignment | Settlement | 0 |
| Receipts go on while forced progress is near | Settlement | 9 |
| Forced progress starts after twice the timeout | Settlement | 0 |
| Nonces do not depend on the entropy | Presigning | 1 |
| A restart forgets the index floor | Presigning | 44 |
| The mempool vouches for another operation with the same nonce | Mempool | 0 |
| Journal checksums ignore their file's salt | Consensus journal | 17 |

Five more stay in the suite, as tests that expect a failure: late deadlines, replicas that skip the rollback,
moves that queue with Rejects, and fee estimates that follow the mempool or a conflict.

### Limits

- The two game simulations assume that a move confirms by its deadline. Those of fees and of the guard check that.
- Settlement's quorum never forks its log or changes its committee.
- The pacemaker's model has one delay for all nodes, and no votes.
- The journal's simulation checks the file format. It takes each sync on trust.

## Fuzzing

Input from a peer, a client or the base ledger must never panic a node or corrupt its state. Three
kinds of test check that.

### Coverage-guided

Each target starts from valid inputs. `cargo test` runs those, so a target cannot go stale. A failing
input is saved in `target/fuzz/NAME/`.

| Target | Input | Besides not panicking |
|---|---|---|
| `records` | Operations, tags, segments, the genesis, receipts, state proofs | One encoding a value. No forged receipt or proof verifies. |
| `text` | Their JSON, and addresses | No forged receipt verifies |
| `frames` | The base block stream, and batch receipts | One encoding a frame |
| `spreadsheet` | Payroll and trace files | |
| `transaction` | Base transactions | Settlement's parser agrees with the `bitcoin` crate |
| `tapscript` | A script and its witness | |
| `mempool` | Packages, replacements, blocks and reorgs | No double spend, new coin or unmet timelock |
| `ledger`, `ledger-era-2` | Actions signed by members and users, other operations, base blocks | The totals balance, and a refused step changes nothing |
| `block` | A proposal, sent whole | One encoding a block |
| `manifest` | A proposal as references, and the batches that they name | The rebuilt block also decodes |
| `shards` | A proposal's erasure-coded shards | The joined data has their commitment |
| `vote`, `certificate` | Consensus votes and certificates | Only what was signed verifies |
| `certified-header` | The certificate of a receipt or checkpoint | Single and batch verification agree. No forged header verifies. |
| `commit-page` | A catch-up response | A replica accepts only a prefix of the certified log |
| `committee-page` | A list of committee changes | Only the certified committee is adopted |
| `peer-response` | Vote reports, and responses about presigning, channels and backups | One encoding a value |
| `record-store` | A record's file, a file name and a mirror's owner record | Reads agree before and after a scrub. A corrupt copy yields to the other. |
| `checkpoint-page` | Two responses with a checkpoint's segments | Joined and stored, they give the true segments and proofs |

The targets down to `shards` have run 281 million inputs on AMD EPYC cores and found no failure: 2 core-hours (6.6
million inputs) for `ledger`, 10 minutes each for `manifest` and `shards`, and 15 for each of the others.
The others have run only their seeds and single bit flips. CI does not fuzz.

### A hostile peer

`crates/cli/tests/cluster/hostile_peer.rs` signs 200 well-formed requests of each kind with a seated
operator's key, and sends them to a running operator and watcher. Their fields are extreme, random, or
identifiers that the network knows. No node may panic, and a deposit must still succeed.

`crates/replica/tests/cluster/mutated_messages.rs` takes an operator's place on the consensus port. It sends the
others 8,000 mutated proposals, shards, manifests, block requests, objections and forwarded operations. No task
may panic, and transfers must go on.

### Seeded mutation

Decoders that need a crate's private state have mutation tests in that crate: presigning messages,
channel setup, game witnesses, snapshots, catch-up responses, peer envelopes and the guest image.

### Not covered

- `peer-response` stops at decoding. What a node does with a response is mutated only where the list above says so.

## Mutation testing

Survivors are listed in `target/mutants.out/missed.txt`.
[.cargo/mutants.toml](../.cargo/mutants.toml) selects the checks on money.

| Crate | Selected | Left out |
|---|---|---|
| `protocol` | Amounts, signed digests, certificates, receipts, Merkle verification, segment limits, Claim and Repay | Encoders and decoders, tags, votes, Merkle proving, fan-out trees, the game's hashing, genesis and parameter validation |
| `ledger` | Authorization, imports, rules, records, checkpoints, demands, forced progress | Seat rotation, endpoints, queries, storage, genesis, packing of posts |
| `bridge` | Deposit terms, requests and responses, the graph, the signer, reservations, MuSig2 | The coordinator, its roster and its blame |
| `client` | Proofs, receipts, vote counting, the watchers of a vault, credits, Payouts, conflicts, the validity of an exit | Node selection, transport, history, coin selection, fee bumping, connectors, posting, payrolls, nonce handling |
| `dispute` | `ClaimantGuard`, turns, `Rejecter` | The game and the channel's setup |
| `guard` | Cosigning's checks and permits, the payer and its fronting cap, the redeemer, the selection of vaults | Everything else: cosigning's environment and recovery, connector lookups, channels, loans, stores, settlement, leases |
| `broadcaster` | Bids, caps and reserves | Rounds, queues, coins, the fee estimate |

Functions that only era 2 uses are left out. So are all other crates.

cargo-mutants deletes no statement, so it does not show whether a call such as `check(..)?;` is needed
at one of several call sites.
