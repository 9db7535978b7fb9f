# How a node is put together, and how it is tested

## Problem

An operator has about twenty duties: consensus, presigning, fronting, claiming, checkpoints,
defending disputes. A known failure of other bridges is that one bad state machine halts the rest.
Scenarios also need nodes that cheat, and honest code must not contain a branch for that.

## Options

| Option | For | Against |
|---|---|---|
| One event loop over all state machines | One order of events, easy to simulate | One panic or slow signing batch delays a Select. Every duty edits one file. |
| A process for each duty | Strongest isolation | Each would need its own copy of 2,000,000 accounts |
| A shared context and supervised tasks | Isolation of errors and panics; a cheater is a node with a task swapped | Each task must resume from durable state |

The first two were judged on paper only. We chose the third. It had a side effect that we wanted
anyway: a task that restarts after any error is the same code path as a node that restarts after a
crash, so that path runs often.

Bridge messages use signed HTTP, and not the consensus library's peer network, because watchers and
strangers are not in that network's peer set.

## The guard's own process

Supervised tasks isolate errors and panics, but not an exit, a deadlock or exhausted memory. An audit
showed that a quorum could keep a watcher in a crash loop through its replica, and that one 31 MiB
sync response took 1.76 GiB. A restarted watcher also made no move until its replica had recovered.
So a node is now [two processes](../docs/architecture.md#processes). The options that we did not
choose were judged on paper only.

| Question | Chosen | Not chosen |
|---|---|---|
| Who serves the public port? | The replica, which forwards the guard's routes. The guard answers no peer while the replica is down. | The guard: each receipt would take another hop, and floods would use the guard's descriptors. A second port: network files would change. |
| The link | HTTP/2 over two socket pairs, passed as standard input and output. It has multiplexing and cancellation, and carries forwarded requests. | A socket file: its path has at most 108 bytes, and it needs a writable disk. Our own framing. |
| Where do checkpoints, the exit relay, deposits and membership run? | In the guard, asking the replica small questions | In the replica: it would need a remote broadcaster, and so could spend base coins as it liked. |
| The base chain | A follower in each process, which doubles its disk use and the base ledger's connections | Lookups over the link: the follower's interface is synchronous. |
| The replica's configuration | Sent by the guard, with one key. It starts from `/proc/self/exe`. | Reading the files again: an edit or an upgrade would split a running node. |
| Vaults that are only in the head | A bounded list, refreshed when the vaults change | A lookup on demand: a Reject would wait for the replica. |

### Cost

Debug builds, 4 operators, short windows, 200 ms base blocks, and 25 s at 2,000 transfers a second.
The versions ran alternately. Figures are means for one operator, and sum both processes.

| Accounts | Processes | Anonymous memory after the load, MiB | Peak resident memory, MiB | CPU under load, s | Median latency, ms | p99, ms |
|---|---|---|---|---|---|---|
| 200,000 | 1 | 328, 380, 328 | 377, 428, 377 | 10.2, 10.4, 10.6 | 100, 183, 91 | 228, 558, 252 |
| 200,000 | 2 | 448, 473, 423 | 541, 569, 513 | 10.0, 11.8, 13.9 | 93, 135, 41 | 231, 1,240, 101 |
| 2,000,000 | 1 | 477 | 526 | 13.3 | 78 | 583 |
| 2,000,000 | 2 | 737 | 846 | 11.0 | 148 | 1,219 |

The split costs about 100 MiB with 200,000 accounts, and 260 MiB with 2,000,000, which is 11 GiB for
42 nodes. The machine's 32 cores had a load of 100 to 230 from other work, so these runs cannot show a
small change of CPU time or latency. A transfer's path gained one route comparison, and no hop.

### A client could close the link

The first version forwarded a request body chunk by chunk. The HTTP/2 library closes a connection that
carries many tiny frames, so 100 requests with tiny chunks ended the link, which would restart the
replica. Bodies now cross in frames of at least 4 KiB. For the same reason, the link has no limit on
cancelled streams, forwards one header, and reads each response whole. `transport/tests/link.rs` tests this.

## One log for receipts, checkpoints and history

The design has three commitments: a block's operations for receipts, a run of blocks for a
checkpoint, and a history accumulator in the state root. We made them one Merkle tree over all
segments since genesis, whose root is in every header. Any later certified header then proves any
operation, so a block that is final only through a descendant needs no header chain in its
receipts, and any certified header is a checkpoint.

## Starting balances

A devnet needs 2,000,000 funded accounts, backed by real vaults. Funding them by transfers would
cost 2,000,000 signature checks on each of 41 nodes before every scenario. Listing vaults in the
genesis would need a party that holds every signer's key. So the genesis commits to the balances,
and the ledger stays closed until ordinary presigned deposits cover them.

## What failed

- **Ports.** Devnets reserved a run of ports by a lock file in the temporary directory. Two devnets
  with different `TMPDIR` took the same run. A devnet now holds the last port of its run.
- **Priority.** Two full-size runs on a machine shared with compilers timed out on 85% of their
  transfers. We blamed fixed consensus timeouts, and adaptive ones were added, but the second run
  failed in the same way. The cause was Linux's per-session scheduling: the 42 processes got 9 cores
  and need about 20. `nice` on the compilers had no effect across sessions. With its own scheduler
  group, the same binary had no timeout. The lesson that remains: at half the CPU that it needs, the
  cluster queues until every request times out, and does not refuse early.
- **A compiler cache** across working copies had 1.4% hits, and was removed. Leaving the three
  crates with no hot loop unoptimized in debug builds saved more.
