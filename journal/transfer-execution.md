# The cost of executing a transfer

## Problem

The goal was about 1 µs a transfer without its signature, so that execution stays far below
signature verification (4 to 20 µs). The rules met it at once: 0.7 to 0.8 µs with 1,000 accounts.
With 2,000,000 accounts the same code took 22 to 29 µs, which caps a node near 40,000 transfers a
second before any hashing.

The first guess was TLB misses. Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) changed
nothing measurable: 24.1 µs against 24.2 to 26.6. `perf` showed two other causes. A third of the
samples were in glibc's `malloc` and its consolidation of freed chunks, because each block copies
the tree paths that it writes and frees the previous copies. Most of the rest were dependent cache
misses: 17 levels a lookup, and the reference count of each sibling on a copied path.

## Options

`cargo run --release -p tovana-ledger --example transfer_benchmark`: 2,000,000 accounts, blocks of
4,096 transfers, the parent state kept alive, no hashing. One core of a 32-core AMD EPYC virtual
machine with a load average of 15 to 65 from other jobs. The four builds ran alternately.

| Build | Uniform, µs (3 runs) | Skewed, µs (3 runs) |
|---|---|---|
| glibc, no prefetch | 21.8, 28.7, 29.1 | 19.0, 25.1, 19.0 |
| Prefetch alone | 18.1, 20.9, 15.7 | 14.8, 17.3, 13.1 |
| mimalloc alone | 10.3, 10.0, 9.9 | 8.4, 7.2, 7.4 |
| Both | 5.5, 6.9, 7.6 | 4.9, 5.4, 6.1 |

The prefetch descends the tree one level at a time for 128 keys, so that the misses of a level are
independent and the processor overlaps them. It uses plain loads and no `unsafe`.

Considered and not built:

- **Nodes with 16 children.** A lookup would be 5 levels, but copying a node would write 16
  reference counts in 16 cold cache lines, and copies are what remains.
- **Addresses as tree keys**, which saves two compressions (0.1 µs). A sender chooses its
  recipient's address freely, so it could make paths 256 levels deep and break the step bound.

## Choice

Both. The goal of 1 µs is missed by a factor of 5 to 8 at this size. What remains is copy-on-write
itself: allocation and atomic reference counts on cold lines. The next step was a flat
write set for each block: [write-set.md](write-set.md).
