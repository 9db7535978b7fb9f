# Catching up from three hours behind

## Problem

A watcher that was away for 3 hours at peak must verify, execute and store 32,400,000 transfers, and
settle as many older ones. The target is 2 minutes on 8 cores: 30 µs of CPU a transfer, and 3.7 µs in
any stage that runs on one thread.

The first estimate, 3.9 minutes, was extrapolated from a log written at 35,000 transfers a second. Such
a log has full segments and few certificates. At 3,000 a second a block has 90 transfers and 27 votes,
so everything that is counted in segments or blocks weighs about three times as much, or more.
Consensus would need 3 hours to write that log. `serve_history` writes it in under 7 minutes, with the
devnet's keys. On it, the first release takes 4.7 to 5.8 minutes.

## Options

One watcher from genesis, on an 8-core AMD EPYC virtual machine; [past-results.md](past-results.md#recovery)
has the method. The machine's speed drifted by a quarter within minutes, so single runs rank only large effects.

| Build, each on top of the last | Log, s | Settlement too, s | CPU, s |
|---|---|---|---|
| First release, three runs | 272, 217, 265 | 350, 284, 339 | 1,611, 1,328, 1,531 |
| `254b549`: the [write set](write-set.md); download, verification, execution and commit as four stages; the genesis state built in key order | 169 | 179 | 1,114 |
| Votes and operations verified in 6 batches a response; settlement reads segments without proofs; larger [index runs](operation-index.md) | 142 | 149 | 886 |
| Responses of 12 MiB, and verification on its own threads; three runs | 104, 99, 123 | 140, 139, 160 | 800, 745, 873 |

The changes within a row were not timed separately, except those of the last. The reasons for the third:

- Each certificate was a batch of 27 signatures. In one batch for many blocks, an operator's key is
  decompressed and multiplied once. Batches of four segments had 360 operations, not 1,024.
- Settlement took three Merkle proofs from the database for each segment: one that only a dispute
  uses, and two to learn again that the checkpoint is a prefix of the node's log.

After the third row a sixth of the CPU was idle. The guess was the commit stage, since the database
syncs under its journal lock at each flush. Timing the stages showed otherwise. In 30 s, download was
busy for 19 s, verification for 17, commit for 5, and execution for 28. Each of these ran once, for 30 s:

| Variant | Million transfers | Peak MiB |
|---|---|---|
| The third row | 8.29 | 822 |
| Queues of 3 responses between the stages, not 1 | 8.33 | 1,045 |
| Memtables of 32 MiB for segments, not 6 | 8.31 | 971 |
| Both, and no index | 9.34 | 1,099 |
| **Responses of 12 MiB, not 4** | 10.59, and 10.03 later | 1,096 |
| 12 MiB, in 24 signature batches | 9.25 | 1,052 |
| **12 MiB, and 8 threads for verification** | 11.02 | 1,097 |
| 12 MiB, and 4 threads and 4 batches for verification | 10.95 | 1,073 |

A follower executes a response as one unit and checks only its last state root, which covers all before
it. A larger response therefore writes a busy account once, and copies and hashes fewer shared
branches. Shorter verification jobs were meant to let merges in sooner, but lost more in the signatures
than they gained. A second pool leaves the sharing to the operating system.

## Where the time goes

A 20 s profile of the third row, at 235,000 transfers a second:

| Work | Share of 8 cores |
|---|---|
| The head's tree, with all of the replica's SHA-256 | 21% |
| Database workers and the index | 16% |
| Signatures | 14% |
| Settlement | 13% |
| Copying, allocation, decoding and the kernel | 18% |
| Idle | 16% |

## What is left

The log meets the target in two runs of three. **Settlement misses it by 19 to 40 s.** It had kept up
with the slower follower, so the 30 s trials did not show that it had become the limit. It runs at about
250,000 transfers a second, and ends 36 to 40 s after the log. Its one thread also waits for each
of about 40 snapshots, which take 0.6 s each to encode before their sync. Writing them in the
background should close most of the gap, and was not built.

The test is stricter than a real absence in one way: settlement there waits for each checkpoint's
segments, which a returning watcher has stored 12 hours before. It is easier in another: the peer is in
the same region. Requests go one at a time, so a far peer adds its round trip to each of 450 responses.

## Faults found on the way

- After one stall of 2 s, the checkpoint service began to download the same log as the follower, and
  stored nearly all of it twice. It now gives way when the follower recovers.
- A watcher listed itself as a peer, and each such turn cost a long poll of 1 s.
- Changing peers every 3 s drained all four stages. The download stage now changes them by itself.
