# A flat write set in front of the state tree

## Problem

The ledger's rules run on one thread, and each write walked and copied a path of the tree on that
thread. A skewed transfer took 4.5 to 5 µs there, of which the rules are 0.4. That capped catch-up
near 140,000 transfers a second and consensus far lower, with most cores idle.

## Options

The roots are fixed by the dispute guest, so a dense tree over account numbers was not an option.

`RAYON_NUM_THREADS=1 transfer_benchmark`, built at each commit: 2,000,000 accounts, blocks of 8,192
Zipf 1.0 transfers, the parent state kept alive, no signatures. The builds ran in turn, three times,
on an 8-core AMD EPYC virtual machine. Its speed drifted by up to a third, and the third round of the
last three rows was the slowest. Each cell is µs of CPU a transfer.

| Change, each on top of the last | On the execution thread | On any core: load, merge, hash | Freeing the parent |
|---|---|---|---|
| Writes go to the tree (before `54177b8`) | 4.9, 5.0, 4.5 | 7.5, 6.9, 6.7 | 2.0, 1.9, 1.8 |
| `54177b8`: writes go to a hash map, and are merged once, in parallel | 1.7, 1.5, 1.5 | 5.9, 6.3, 4.9 | 1.4, 1.4, 1.3 |
| `f54a710`: a bucket is hashed level by level | 1.8, 1.3, 1.5 | 6.1, 4.8, 5.9 | 1.5, 1.1, 1.3 |
| `32c1f20`: a block's accounts are loaded into the map in parallel | 0.39, 0.42, 0.38 | 6.2, 6.1, 5.5 | 1.2, 1.3, 1.2 |
| `564079b`: entries of 48 bytes | 0.42, 0.42, 0.45 | 6.5, 6.7, 6.7 | 1.3, 1.3, 1.4 |
| `164b91b`: versions share their keys | 0.37, 0.42, 0.52 | 5.7, 7.0, 7.7 | 1.4, 1.6, 1.7 |
| The same with buckets of 8, not 16 | 0.37, 0.43, 0.64 | 5.6, 6.0, 8.6 | 1.7, 1.9, 2.7 |
| The same with buckets of 32 | 0.39, 0.42, 0.63 | 8.0, 8.9, 11.7 | 1.2, 1.3, 1.9 |

- **The merge** sorts the writes and copies each node once. It hashes each group of 128 paths while
  they are in the cache, so it does the copying too in less time than hashing alone took before.
- **Hashing by level** lets the processor overlap independent compressions. It is lost in the noise
  above. With uniform traffic it took the merge from 10.4, 10.5 and 9.4 µs to 9.0, 8.5 and 8.0.
- **Loading in parallel** saves no CPU. It moves the cache misses off the one thread that limits
  throughput. The first two rows also decode each operation there, which the later ones do not.
- **The two changes for memory** ([state-memory.md](state-memory.md)) cost up to a tenth more CPU,
  which is about the noise.
- **Buckets of 8** hash less and free more, for no net gain, and double the number of branches.

## Choice

All of them, with buckets of 16. The serial cost fell by a factor of 12, to 2,400,000 transfers a
second. The total fell only from about 13.4 to 8.5 µs.

## What is left

A write rehashes its whole bucket, about 26 compressions, and a few branches that no other write of
the block shares. At 41 ns a compression and two writes a transfer, uniform traffic cannot go below
about 2.6 µs, against 8.4 measured for the merge. The rest is cache misses, allocation and atomic
reference counts. Multi-buffer SHA-256 was not built: the SHA instructions are under a tenth of a
watcher's profile.

A merge is cheaper for each write when it has more of them. [catch-up.md](catch-up.md) uses that.

## What went wrong

The first version hung the prover's tests. A `rayon` worker that waits for another pool runs its own
pool's jobs meanwhile, under whatever locks its caller holds. `run_on_pool` now hands such a call to a
plain thread.
