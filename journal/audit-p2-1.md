# Audit of receipts and liveness

The promise: an acknowledged transfer survives any crash with up to 13 of 40 operators lying, and no stranger or
minority halts the chain or crashes a node. The audit read `replica` (but not its consensus journal), `http-server`,
`transport`'s pages and the peer directory under era 1, and tested what looked wrong.

It found no lost or reordered receipt. It found five ways for one party to stall a node or exhaust its memory.

Figures are from single runs of a debug build, with four operators in one process, on a shared machine of 32 cores with a
load of 40 to 200. They show the size of a fault, and are no benchmark. Throughput at full load was not measured again.

## Findings

| Who does what | Before | Fix | After |
|---|---|---|---|
| A leader fills a block with 74,240 forged heartbeats. Voters verify each on the execution thread, which the next leader needs too. | Receipts of 7.1, 7.4 and 8.7 s, for three such blocks | Execution of a proposal ends at its first violation. An invalid block has no state, so its descendants are not executed. | At most 0.6 s |
| A stranger sends a request body byte by byte. Each chunk keeps a whole read buffer, which the byte budget does not see. | 30,000 bytes took 126 MB | Copy each chunk, and charge its overhead. | Within the test's budget of 16 MiB |
| An operator keeps the verification jobs busy, and sends messages of 8 MB. The p2p mailbox is shared, and counts only messages. | 3.1 GB at the peak, from up to 500 messages | A fair queue of 24 MiB for each peer, on the three channels whose consumers do costly work. | 0.6 GB, of which 0.2 before the flood |
| An operator forwards 262,144 signed transfers from empty accounts, over and over. Transfers were not checked on arrival, and every leader tried them first. | 45 sequential receipts in 20 s, the slowest in 5.3 s | Beyond a peer's reserved room, a transfer is executed before it is verified, and one behind a gap starts parked. | 919 receipts, the slowest in 52 ms |
| An operator answers a follower one byte at a time. | A current watcher waited 10 s on each visit | Wait 1.5 s, or as long as the node is behind already. | 1.5 s |

The tests are in `replica/tests/cluster/exhaustion.rs`, `http-server/tests/fragmented_bodies.rs`, and the unit tests of
`consensus/inbox.rs` and `mempool`. The two floods were timed with a temporary test.

## Options that were dropped

These were reasoned about, not built.

- Dropping or demoting a peer whose operations fail in a block. A stranger can make an honest peer forward those.
- Dropping forwarded operations behind a gap. Concurrent verification jobs reorder an honest sender's batches.
- Avoiding slow peers for a while. On a slow link every honest peer is slow, and a liar's empty answer is fast.

The first attempt at the mailbox flood sent too slowly to show anything. The second took 1.7 GB without the fix and
1.8 GB with it, because the mock operator's own send queue held copies. Sharing one payload separated the two.

## What held

- **Tested** (`extreme_views.rs`): signed votes in views 0, 2^63 and up to 2^64 - 1, proposals with parent views near 2^64, and
  certificate requests for such views. Three honest operators of four went on issuing receipts.
- **By reading only:** a minority cannot trigger a rollback, which needs a Merkle proof against the settled root, or the exit
  of a duplicate operator, which needs its own signature. `POST /v1/certificates` commits only what a certificate covers.
  A truncated store is downloaded again.

## What remains

All of these come from reading. None was reproduced.

- A node that is far behind, or has just started, still waits 10 s or more for each slow peer.
- One commit above 256 MiB, from many full blocks that become final at once, cannot be downloaded.
- A sender can leave a failing operation at the leaders, and submit another with that nonce to a third of the operators. Those
  then object to honest leaders, for about a second each time.
- One sender's long queue behind a failing operation is still ranked for a block, each time that a peer resends that operation.
- A valid block is limited in bytes, not in execution time.
- The broadcast cache admits 4 messages for each peer and view in a window of 42 views: over 1 GB for 13 faulty operators.
- Reports of missing batches count candidates too, so 13 operators and one candidate can exclude an honest peer's batches.
- Strangers can take all 64 snapshot downloads and all 1,024 payment streams. Only the byte budget limits subscriptions to proposals.
- A certified snapshot without a configuration would panic an operator. That needs a faulty quorum.
- Stopping on a poisoned store has no test. Votes, certificates, streamed proposals and commit pages have no coverage-guided fuzz target.
