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
That conversion is a calculation, and leaves out the loading of snapshots. The interval between snapshots grows with the state, so with 20,000,000 accounts the same replays take ten times as long.

## What is left

The goal of 500,000 transfers a second on 32 cores is not measured. `replay_benchmark 80` runs eight intervals in one process, without the network. With two intervals, in the
development profile and at a load average of 300, it gave 113,000.

The base chain is still downloaded from block 0, twice. Replaying 19,284 idle blocks took 13 s, which would be half an hour after five years if all of it were that download.
A replica that has rolled back from a fork jumps no more.
