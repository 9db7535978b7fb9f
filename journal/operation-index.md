# The index of operations

## Problem

Every node indexes each transfer three times: by identifier, sender and recipient. The keys are
random, so in an LSM tree every merge rewrites the whole level below. At 100,000 transfers a second
the compaction thread was the largest item in an operator's profile after only 2,000,000 transfers:
10.5% of 8 cores, and growing (one development run, before `3f2adf8`).

The index was already written behind the log, in sorted runs that bypass the journal and the
memtable. No receipt waits for it, but it takes cores from those that do.

## Options

| Option | Result |
|---|---|
| Runs of 256 segments and the default compaction | Each merge of four runs rewrote up to 256 MB. |
| Runs of up to 1,024 segments, 8 runs a merge, tables of 16 MiB and a ratio of 4 between levels (`3f2adf8`) | About a third of the writes, by calculation. It was not measured by itself. |
| Runs of up to 3,072 segments | Chosen. At 3,000 transfers a second a segment holds 90 transfers, not 256, so catch-up had made runs a third of the intended size. At the end of a catch-up over 32,400,000 transfers, the index took 2.4 GB, against 4.5 GB with compaction far behind. One run each, with the first changes of [catch-up.md](catch-up.md). |
| No index during catch-up | Tried as an upper bound: 9,340,000 transfers in 30 s, against 8,310,000 and 8,330,000. Rejected. The work only moves to later, and a client that asks for a receipt waits for all of it. |
| A lower priority for its threads | Not built. On a busy machine, readers of the index would wait behind everything else. |
| Merging only at 32 runs | Not built. Finding a nonce bisects with about 35 scans, and each scan seeks in every run. |

## What is left

In a catch-up at 235,000 transfers a second, the two databases' workers took 14% of 8 cores, and
building the runs about 3% more. A store of immutable sorted files, merged in tiers, would write each
key about three times. It would also be a database of our own.

The compaction settings are stored when an index is created. An older index keeps the defaults until
it is deleted, and the node then builds it again.
