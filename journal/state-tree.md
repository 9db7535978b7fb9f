# The state tree

## Problem

One authenticated store has to serve two very different users. An operator holds a head state and a
settled state of 2,000,000 accounts, clones them for every speculative block, and must stay under
1 GiB. The guest holds only a root, and may read only by asking for the preimage of one SHA-256
compression.

## Options

| Option | Verdict |
|---|---|
| Dense tree over account numbers | Shallowest, but needs a second authenticated map from address to number, and the bridge's records need a keyed map anyway. Not built. |
| Sparse tree of 256 levels | 256 compressions a write, against about 22. Not built. |
| Compact sparse tree, one heap node per Merkle node | 1.44 branches and one leaf per account at about 96 bytes each: 230 bytes an account by arithmetic. Not built. |
| Compact sparse tree, bottom levels in buckets of up to 16 entries | Built: 82 bytes an account at first. [state-memory.md](state-memory.md) continues from there. |

A bucket caches one digest, so a write hashes the whole bucket again: about 25 compressions more.
That was the price of the memory, and it is paid in parallel and only when a root is asked for.

A node's kind is its chaining value, not a prefix byte. With a prefix, two digests no longer fit in
one block, which doubles the hashing, and the guest learns the kind from the same opening that gives
it the children. Values of up to 30 bytes sit in the leaf, so an account is one compression and one
cache line.

## Numbers

`cargo run --release -p tovana-state --example tree_benchmark`, first version, on a shared 32-core
machine with a load average of 11:

| | |
|---|---|
| Bulk build of 2,000,000 entries | 0.53 s |
| First root | 47 ms |
| Resident memory, one tree | 165 MB |
| Resident memory, two trees that share nothing | 326 MB |
| Random write | 2.6 µs |
| Snapshot: size, write, read and verify | 104 MB, 0.52 s, 1.0 s |

## What was wrong

The guess was that hashing would dominate. It does not: rehashing all 2,000,000 accounts takes
0.13 s, and writing them takes 5.3 s. A path is about 18 dependent loads over 160 MB. Prefetching the
paths of 64 operations together was added for that reason; `settlement-replay.md` has its effect.

`OnceLock::get_or_init` around `rayon::join` can deadlock, because a waiting worker may steal a job
that needs the same cell. So the root first collects the changed subtrees at depth 10, hashes those
in parallel with no nesting, and does the rest serially.
