# Verifying a snapshot as it arrives

## Problem

An operator with an empty disk takes a peer's snapshot. The first format was a root, a count and all
entries, so nothing could be checked before the last byte. Any peer could make a node download and
load 4 GB before the root showed the lie, and then the next peer could do the same.

## Options

| Option | Verdict |
|---|---|
| A lower size limit | No limit is both above real states and below a node's memory. Not built. |
| A digest of the file in each header | Every operator would have to write the same file at the same height, and the header is a released format. Not built. |
| Ranges of keys, each requested with a Merkle proof | A server must hold one state for as long as its slowest client takes, or lose the client's progress. Not built. |
| The top of the Merkle tree inside the file, in pre-order | Built. |

Each branch comes before its children and names their digests, and each leaf of that top is a chunk
of 1,024 to 2,048 entries. The certified header comes first. So every byte arrives after the digest
that it must match, and the server still only sends a file. A reader holds at most 4 MB that it has
not verified, plus one chunk, and verifies those chunks in parallel. The branches add 70 bytes to
every 100 kB.

## What else it gave

A chunk is built as a subtree, so loading needs no sorted array of all entries beside the tree. A
loaded chunk can also be compared with the same subtree of a state in memory. Settlement's snapshot
now shares what it has in common with the head, where a restart used to load two separate copies.

`tree_benchmark` on 8 cores, one run: a snapshot of 2,000,000 accounts is 104 MB, and takes 0.57 s to
write and 0.37 s to read and verify. The first format took 0.52 s and 1.0 s, on another machine. With
20,000,000 accounts it is 1,041 MB, 5.1 s and 3.0 s.

## How often

A snapshot every 1,000,000 transfers is one every 7 s at 140,000 a second, and 1 GB each with
20,000,000 accounts. The interval is now at least half the number of accounts, which fixes the cost at
104 bytes written a transfer. The replica also waits 30 times as long as its last write took, up to a
minute. Settlement cannot skip by time, because its snapshots bound the replay for a dispute move.

## What was wrong

- A kill during a write left a temporary file that nothing removed: up to a whole snapshot for each
  crash. Start-up now deletes them.
- A snapshot taken during forced progress hung its receiver if the next block ended it, because that
  block waits for a log without a gap. Such a snapshot is refused.
- Every start built the genesis state, even when a snapshot replaced it a second later.

Files of the first format are still read from a node's own disk, but not accepted from a peer.
