# Design notes: consensus and the mempool

As built at `0f7965b`, in `crates/replica`. [The manual](../docs/consensus.md) has the limits for clients, tuning and metrics.
[Exclusions](leader-exclusions.md) have since replaced suspensions, [the voters' speed](slow-voters.md) sets the pace and the timeouts, and
[connections and epochs](pauses.md) recover sooner.

## Blocks

Operators run the Simplex engine of Commonware 2026.10.0. A leader holds a term of 8 views, and
proposes each without waiting for the notarization of the one before. A turn is one term of each operator, in an order that each
epoch shuffles. The next leader builds its first block on the last one of the term before that is
notarized, so a change of leader costs one network hop.

A block appends segments to one log. It takes two rounds of votes, and each operator executes it
while the first round is in flight. It stops at the first invalid operation, and executes no descendant of that block.

| Vote | An honest operator casts it only if |
|---|---|
| Notarize | It has the whole block, and the header names the right view, leader and parent. The timestamp is at most 1 s ahead of its clock. A block with operations must not lag in its imports by more than `availability_window / 8` base blocks (at least 32). |
| Finalize | Every signature is valid, and every operation and import succeeds. The header's counts, `log_root`, `base_height`, `parent_state_root` and `next_committee` are its own results. The timestamp is not before the parent's, and at most 1 s ahead of its clock. The block holds no operation while receipts are suspended (see [settlement.md](../docs/settlement.md)). |

Votes go to every operator, and each assembles the certificates itself. It sends a finalization to two
random peers at once. It sends a certificate to all only if no later finalization replaces it within 150 ms.
The engine also gets the finalization of each block that arrives over HTTP.

A leader waits `block_interval_ms` between blocks, and up to 60 ms while a quorum is slow or distant. A term's first block
may wait twice as long. [slow-voters.md](slow-voters.md) and [handoffs.md](handoffs.md) have the rules.

| Limit of one block | Value |
|---|---|
| Size, segments | 8 MiB, 512 |
| Operations | `max_block_operations`, and what the leader executes in one block interval (at least 60 ms) |
| Imports | 64, and about 100 ms of estimated work; always at least one |

## Durability

Votes and blocks go to one write-ahead log, the consensus journal. A vote leaves the node only after a
sync covers it and its block, so a final block is on at least 14 honest disks of 40. A block costs two
syncs, and fewer when the disk is slow, because waiting votes share one. A receipt takes about four.

Receipts go out before the node syncs its log of segments, which every node does each second (less often on a slow disk). The journal keeps
each block until then, so consensus commits it again after a power loss of every operator.

## Watchers

A watcher follows certified blocks from one peer at a time. It waits 1.5 s for a response, or as long as it is behind already.
Before an operator votes to finalize a block, it also streams its own erasure-coded shard of it to every watcher. Any 14
of the 40 shards rebuild the block, so this costs a watcher three times the log's bytes. It keeps up to 1,024 shards and 8 MiB for
each operator without decoding them, and saves them if they stay uncommitted for a second.

## Faulty quorums

| A quorum certifies | A replica |
|---|---|
| An invalid operation, or a false state root | Executes as settlement does, and keeps the true state |
| An import of a base block that does not exist, a false committee, or a height or view above 2^52 | Does not follow, and asks other peers |
| More unsettled data than honest operators vote for | The same |
| Old segments of another log | Refuses them: a snapshot and the segments before it need a Merkle proof that they share one log |
| A log that loses to another on the base ledger | Refuses operations and is not ready. Once a peer follows the settled log, it truncates its own to the last settled block, follows that peer, and then votes again. |

## Epochs

An epoch ends with the first block after which the ledger names another committee. Blocks that
follow it in the old epoch are empty and repeat its height; they only finalize it. The next epoch
starts a new engine from an anchor that depends on the log alone. `GET /v1/committees` lists the
certified header of each change, so a client that was offline verifies every committee from genesis.

A [takeover](../docs/settlement.md#takeovers) starts an epoch with no such header. A replica learns of it from its own node's
settlement, and replaces its log and state with the settled ones.

## Slow and faulty leaders

An operator *objects* to a term by a message that binds nobody. Once more than a third object, all vote
to nullify the term, and the next leader starts. No rule below affects safety.

| An operator objects when | Time with the defaults | Multiple of T |
|---|---|---|
| An executable operation of its own clients is in no proposal after | 394 ms, and at least 225 ms into the term | 1.75, and 1 |
| Such an operation waits, and no block with operations is certified for | 450 ms | 2 |
| No proposal arrives for `idle_interval_ms + proposal_timeout_ms` | 800 ms | |
| The leader's heartbeat, due every 250 ms, is missing for | 700 ms, or 400 while this term or the last one fails | |
| The leader's connection has closed | at once | |

T is half of `operation_timeout_ms`, or three times the median block interval if that is longer. The
first rule is off while the median block holds 512 operations or more, because the leader may be at its
capacity. After a block of 4,096 it is off for the first 4 T of a term. The heartbeat rule is off while half of the operators seem offline.

- **Suspension.** A leader whose term fails under load is skipped, except for a trial in every 4th turn,
  then every 8th, then every 16th. One completed term clears its record. A node suspends fewer than half
  of the operators, and never itself. A skipped term costs one round of votes.
- **Backoff.** When timed-out terms exceed completed ones by 6, all these times double, up to 32 times.
  From the second doubling on, first suspensions are lifted. Leaders that are offline or have failed before do not count. The times
  halve, at most every 5 s, after a term that the shorter ones would have allowed.
- **Slow disks.** The times, but for the heartbeat's, also stretch so that T covers three syncs of this node's journal.
- **Clocks.** Timeouts and rate limits use the monotonic clock. Only block timestamps and handshakes, which allow
  10 s of skew, use the system's. A node recovers as soon as a wrong clock is corrected.
- **Partitions.** A stalled node repeats its objections, its nullify vote and its last certificate at
  least once a second. It replaces a connection that has been silent for 10 s.

A faulty operator can use up to 512 block requests a second of each peer's bandwidth. Inbound proposals, block
requests and operations each queue up to 24 MiB for a peer, and peers are served fairly by bytes. The queues of
votes, certificates and objections are bounded only in messages.

## Restarts

A node reads its newest snapshot and replays the log after it. It answers `unavailable` to
submissions and unproved reads until it has a block that was proposed after it started. Receipts and
proofs verify by themselves, so it serves those at once. It reports `is_synced`, and is ready, only while its
newest block is at most 1.8 s old, plus six of its syncs. It reports `is_voting` only if it has also cast and received
votes in that time.

An operator cannot tell a stale disk from an intact one, so it treats every start alike:

1. It asks the other operators for their highest certificate, and waits for a quorum of answers.
2. It follows without voting until a view more than three terms beyond that is final.
3. If the chain stalls for 1.5 s meanwhile (5 s if its journal is behind), it resumes from its
   journal. It does not if a peer shows it a signed vote of its own that the journal lacks.

So a whole cluster restarts by itself, and an operator with a lost journal does not vote again where
any responding peer saw it vote. Peers that lie, or that restarted too, can hide such a vote.

Two processes with one operator's key propose different blocks. The one whose block loses finds its own
signature on the other's, and exits. That check begins 128 views after its start.

## The path of an operation

1. The node that a client reaches verifies the signature, and executes the operation on a copy of
   the finalized state. A failure is refused at once, and the operation goes nowhere.
2. That node sends it to the leaders, as the table below shows. A node that does not vote sends it
   to an operator over HTTP instead.
3. The leader takes operations in order of arrival, skipping those in its unfinalized blocks. Each
   64 that a sender has waiting put its later ones back by 16 ms, so a burst yields to other senders.
4. When the block is final, the node updates its state and then answers. One certificate covers all
   receipts in a frame of the batch route.

| | Low load | The log grows by `min_spread_bytes_per_second` (about 10,000 transfers) or more |
|---|---|---|
| An operation goes to | The current leader and the next, and again at each change of leader | All operators, in a batch every 20 ms; after 1 s, to each new leader too |
| Voters verify signatures | When the block arrives | When the batch arrives |
| A proposal holds | The block. From `min_coded_block_bytes` on, it goes out in Reed-Solomon shards: each operator relays its own, and any 14 of 40 rebuild it. | The header, and ranges of batches named by digest |

An operator that still lacks a named batch after 40 ms asks the leader for the block. The leader
answers two such requests, and at the third sends shards to all. In every case an operator has the
whole block in its journal before it votes to finalize it. If the batch is still missing after 500 ms,
the operator reports that. Once more than a third have, that leader names no batch of the same sender for 10 minutes.

Spreading costs each operator 50 messages a second to every peer. To turn it off, set
`min_spread_bytes_per_second` to 1000000000000. At 120,000 transfers a second the median latency then
[doubles](batch-spreading.md).

## Failing operations

A leader tries a forwarded operation once. It drops one that fails, and skips one behind a nonce gap
until an earlier nonce arrives or executes. An operator executes every forwarded operation but a transfer on
arrival, and each peer has a budget:

| A peer forwards | The operator ignores |
|---|---|
| An invalid signature | All of its operations for 10 s |
| 512 failing operations in a second | All but its transfers for the rest of that second |
| More than its reserve of about 2,048 waiting operations, or 64 of one sender | Its further transfers that fail on the finalized state. A leader does not try those that begin behind a nonce gap. |

## Overload

A node is congested once its clients' operations have waited 700 ms on average in every block for
300 ms, and until it has refused nothing for 1 s. Only operations that could execute on arrival
count in that average. A congested node holds only as many as the chain executes for it in
700 ms, and at least 2,048.

- **The busiest senders are refused first.** A sender may queue 16 times the room that is left. One
  with nothing waiting is admitted up to 1.5 times the limit.
- **A refusal leaves no nonce gap behind.** While a node refuses anything, it also refuses operations
  whose earlier nonces it lacks.
- **A refusal is cheap.** It comes before signature verification, and an honest node has not passed
  the operation on. It speaks only for that request: a copy that went to another node may still execute.

After `overloaded`, the SDK sends the same bytes to the same node, with a random delay that grows
from 0.2 to 3.2 s. It moves to another node after 2 refusals, or after 10 while that node answers its
other requests. `Submission::report_overload` returns the refusal instead, for callers that shed load.

The SDK also asks a second node when the first is slow. It waits up to 1.5 s before that while the
first node's other receipts are as new as any, because the whole chain is then slow. It leaves a node
whose receipts name blocks 400 ms older than another's, and tries it again each second.

One client's delayed retries are at least 200 µs apart, up to a wait of 8 s, so a large backlog does
not saturate it during an outage.

## Unsettled data

All receipts stop at 7/8 of the unsettled data that operators could post. The last 3/8 below that are a reserve, which nodes ration:

- A sender that has logged `n` bytes since the last import may use `256 / (256 + n)` of the reserve, whichever nodes it uses.
- One base block may add the room that is left of that part, divided by `availability_window` / 8.

The rest gets `overloaded` until the next import. So the heaviest senders are slowed first, and the log does not reach the
limit. Keeping others out takes about as many funded accounts as the block has transfers. Faulty operators
can ignore the rule, and pay only the fees.

## Limits between operators

| Limit | Value | Past it |
|---|---|---|
| Copies that an operator holds for others | 262,144, for 4 s | dropped, and sent again |
| Batches of one peer | 16 MiB, for 3 s | the block is requested |

## Storage

| Path under `replica/` | Contents | Size |
|---|---|---|
| `log/` | Segments, their Merkle tree, certified headers | Grows: at most 160 bytes a transfer, and 2.3 kB a block that is not empty |
| `index/` | Positions by identifier, sender and recipient. Rebuilt if deleted or unreadable. | Grows: about 60 bytes a transfer, and 110 before compaction |
| `snapshot` | The newest state, with its proof | 52 bytes an account |
| `proposals` | A watcher's shards of uncommitted blocks, as of the last stall | At most 8 MiB an operator |
| `proposals.spill/` | [The shards that do not fit into that](bug-lagging-watcher-drops-shards.md) | At most 16 GiB |
| `resumption-HEIGHT` | The settled state at a takeover or the end of forced progress, until a snapshot covers it | As a snapshot |
| `follower/` | The replica process's copy of the base chain. Downloaded again if deleted. | As the base chain |
| `consensus/` | The journal: votes, and the blocks of the last second and 48 more views | Files of 4 MiB, overwritten in place |

Each of the two databases also keeps up to 128 MiB of journal. A node drops a torn tail of it, and any part of
the log that it cannot replay after losing its snapshot, and downloads them again. A failed write or compaction
stops the replica. [The journal](scenario-runs.md#an-hour-at-peak-load)
has the growth at peak load. The log is never pruned, because a dispute may open any segment since
its channel was set up, and a new watcher executes from genesis.

## Limits as built at `a92db785`

| Limit | Value | Past it |
|---|---|---|
| Block | 8 MiB, 512 segments, 64 imports | waits for the next |
| Blocks that are not final | 64 MiB for a leader, 128 MiB for a voter | blocks hold no operations |
| Final blocks that an operator holds and has not committed | 64, or 64 MiB | it takes no new proposal, and downloads what it missed |
| Nonce ahead of the account's | 131,072; 0 for a key without an account | `nonce_too_high` |
| Two operations with one nonce | the first stays | `rate_limited` |
| Waiting operations of one node's clients | `max_pending_operations`; less under congestion | `overloaded` |
| Those of them behind a nonce gap | A quarter of `max_pending_operations` | `overloaded` |
| Requests that wait for verification | 4,096 of up to 1,500 bytes, and 16 MiB of larger ones | `overloaded` |
| Open requests on one HTTP/2 connection | 16,384 | the client queues them |
| Requests that wait for one operation | 16 | `timeout` |
| Searches for operations that already executed | 256 at a time | `timeout` |
| Time in the mempool | 30 s; an HTTP request answers after 10 s | `timeout` |
| Payment streams | About 2,000, within the port's byte budget | the source with the most is disconnected |

An operation counts once for each 256 bytes.

| An operator is suspected | Until |
|---|---|
| Once its connection has closed, or its heartbeats have been missing for 700 ms | They arrive again, which is when it votes again |
| Once it reports that it took over 450 ms to commit a final block | It has kept up for 5 s |
| Once a term of its fails under load, or one of its blocks keeps the voters busy for 900 ms | 4 turns have passed. That doubles with each further failure, up to 32 turns. |

A turn is one term for each operator, which is 10 to 20 s with 40 operators under load. A leader changes the list when a quorum reports the
same, and the others vote for the change only if more than a third do. So faulty operators alone can neither exclude an honest one nor keep it out.
