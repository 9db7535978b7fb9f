# Starting a node from a snapshot

## The problem

A node with an empty disk executed settlement from genesis, at 135,000 transfers a second on 4 cores. After a year at 1,000 a second that is 2.7 days, and from day 45 on it
is longer than `challenge_window`. A watcher that lost only its data directory did the same, because `settlement/` had no mirror.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is signed | The digest and step count of every height up to the snapshot: 40 bytes a height, so 105 MB after five years | The last digest alone. A borrowed spare, or a restored channel, may be a year old, and its game bisects all heights since. `tovana challenge` would have gained nothing. |
| The signatures | The signed responses of ordinary peer calls, whose request names the network, the height and the base block | A certificate that nodes collect and store. It would let a node join while a watcher is down, but needs a format, a schedule and a rule for its age. |
| Which watchers | The registry at the final height, computed from the base chain alone | The snapshot's own registry, which a forger chooses |
| Which operators | A quorum of those in the network file, and no fewer than the quorum of genesis | The snapshot's committee, or the one in the watchers' leases: the watchers alone would then suffice. The chain of handovers from genesis breaks at each takeover. |
| When | Beside the replay from genesis, which the snapshot overtakes | Before the node starts. It would then answer no status and renew no lease, and need a timeout for the case that nobody signs. |
| Afterwards | Every node replays from genesis in the background | Trusting the snapshot for good, with an archive that starts in the middle. The replay verifies the snapshot, fills the archive in order with the existing archiver, and lets a standing watcher cosign later. |
| A restored member's old channels | Playable at once with states from peers; ready after the whole replay | A replay from the oldest channel's start first. The archive is written in order, so a year of pages, 5 TB, would stay on the local disk meanwhile. |
| The replica | Takes its guard's settled ledger, at a height where the next certified header commits to it | A second download from a peer. That trusts a quorum, which a watcher must not, and cannot pass a takeover. |
| A cosigning watcher's speed | Intervals from peers' states, each used only once the sequential replay has reached one of its digests | Only a deeper prefetch of signatures. The rules execute about 440,000 transfers a second on one thread, which is below the goal. |

## Offers that start before the snapshot

The first idea was that a claimant tells relayers when it joined. A claimant could then refuse any standing watcher by naming a recent height. Instead, a snapshot is at least
1,440 blocks old, and only an offer of that age may be refused for it. Relayers count that as nobody's fault, and the challenger opens a new channel.
Letting every offer expire at that age was simpler, but operators queue their offers for up to 800 s, which is thousands of blocks on a fast test chain.

## What a review changed

A model that did not write the code found three faults.

- A game's state came from a random peer, so the claimant's accomplices could stall a borrower past its timeout. Cosigning watchers are now asked first, and a joined node opens new channels beside its restored ones.
- A network file with one operator needed one signature.
- Exports ran on the prover's pool, which two strangers could fill on a small watcher. Exports and intervals now have their own threads.

An interval may start from a false state, if a quorum signs false digests. That can cost memory and time, and never a wrong result. So a watcher that starts with channels, and thus guards vaults, runs none.

## Cold records

A state from a peer arrives with all its cold records, in files of its own. Intervals therefore grow with the whole state, and not only with the part in memory. The head that results from one
moves to the previous head's files, as one generation of differences. Otherwise each interval would leave a copy of all cold records on the local disk.

## A gap in the replica's log

The replica already jumped to a peer's snapshot, but signed no custody, drafted no checkpoint and fronted nothing until it had downloaded the gap. On an old network that is days.
None of these needs a settled segment, so they now ask for the range that they read. The root of a log is computed from its peaks, which a jump stores.

## Forty games after a lost disk

The record store now holds the reference of each archived snapshot, with the digests before it. The test archives everything, deletes the data directory, and plays forty games
in step about heights that lie in different intervals. It counts the replayed heights of each round, and converts them to blocks for 2,000,000 accounts, at 440,000 transfers a second on each of four threads.
That conversion is a calculation, and leaves out the loading of snapshots.

**The rate was wrong.** 440,000 is the rate of the rules alone. A real node took 61 and 65 CPU seconds, on a busy machine, to replay 8,400,000 transfers from its archive: 137,000 a second. So forty worst
replays take 10 blocks on 4 cores, and 100 blocks with 20,000,000 accounts, because the interval grows with the state. The test also hid that memory holds six such states, and the disk held eight.
With more games than that, every round of step bisection repeated every long replay.

| Change | Effect, calculated for forty games on 4 cores | Cost |
|---|---|---|
| The state at the start of each disputed height is saved, up to 96 | The long replay runs once, during the stages that do not need it. A later round loads 40 snapshots, in under 2 blocks. | 105 MB each. A full disk keeps 4. |
| One old snapshot in 4 is kept, not one in 8 | That replay takes 5 blocks, or 50 with 20,000,000 accounts. | 15 more archived bytes a transfer |
| An interval that does not grow with the state | Not built. | 130 archived bytes a transfer with 20,000,000 accounts |
| Delaying the early Selects while the replay runs | Not built. It would add about 100 blocks. | Those Selects lose their margin. |

The scenario `archived-games` plays the games on processes, with 2,000 accounts. With 40 operators and `--short-windows --slowdown 2`, the watcher won all forty, and every move
had at least 26 blocks to spare. So it did with 13 operators and no slowdown. Each is one run on 6 cores. Their replays are short, so the times at full size remain a calculation.

## A long base chain

`e2e/time_age.py grow-chain` mines 120 blocks at a time under one operator and one watcher, which import, checkpoint and attest as usual. The era renewed itself at heights 524,308 and 1,048,603,
which no run had shown before. The first attempt mined 2,600,000 blocks while the nodes were down. That is an outage of five years, past the end of the era, and not an old network.

It did show that settlement executed 50 heights a second on an overloaded machine, where the follower stored 1,100 blocks. A height costs 0.3 ms, but passed between threads eight times. A backlog
now stays on one thread. The growing chain then ran at 1,300 heights a second, on 6 cores of the same machine, so the two figures do not isolate the change.

At 1,058,015 blocks, which are two years, on 6 cores of an overloaded machine:

| Start | Seconds | CPU seconds of the guard and the replica |
|---|---|---|
| A restart of the operator, two runs | 16.3; 9.9 | 2 + 9; 2 + 8 |
| A restart of the watcher, two runs | 12.3; 8.8 | 4 + 8; 5 + 9 |
| A new standing watcher has the base chain, one run | 644 | 135 + 99 |
| It has the signed snapshot | 732 | 198 + 109 |
| It covers every vault, and is ready | 758 | 234 + 121 |

Those blocks are nearly empty. A watcher with an empty disk took 64 s for 8,202 full blocks, which is 26 µs a transaction, settlement included. Five years have 2,630,000 blocks, and 65,000,000 transactions
at 25 a block. **That extrapolates to 31 + 28 minutes**, if the index stays as fast at 26 times the size. So the hour holds up to about five years, and not at any age.

A follower that fetches old blocks on demand would make the start constant. It was not built: the registry must be read from every block, since a snapshot cannot be trusted to name its own signers,
and the lookups of spends and transactions would all depend on the network.

## A real watcher's replay

`replay_benchmark` leaves out the peers' exports, the download, the two stores and the replica. `e2e/time_age.py replay` erases a real watcher beside one operator, with 2,000,000 accounts. The first run gave
**126,000 transfers a second** for 6,400,000, and the guard used 4 of 32 cores. Most intervals never started: the peer exported one state at a time, a refused request waited 5 s, and the first export was of a state that the watcher had.
A large node now exports four small states at once, and a short history has shorter intervals.

Two runs then gave **235,000 and 234,000 transfers a second** for 15,000,000, so the goal of 500,000 is not shown. Other work took about half of the 32 cores in all these runs, and the histories differ. A transfer cost
26 µs of CPU in the guard, 20 in the replica and 7 to 10 in the peer. The replica executes the same log for itself, until the guard has overtaken it. The longest interval set the time. It waited 15 s for one large checkpoint,
whose signatures are verified on one core as it arrives. Verifying them in parallel, and holding the replica back, are the next things to try.

## What is left

A watcher that has replayed in parallel has one snapshot for each interval, and an interval grows with the cold records too. That matters only for channels from before its replay.
A replica that has rolled back from a fork jumps no more.
