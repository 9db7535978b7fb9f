# Moving old history to an archive

## The problem

Nothing was ever deleted. An operator stored 396 bytes a transfer and a watcher 552, which is 12.5 and 17.4 TB a year at 1,000 transfers a second.
Checkpoint data was one file for each 4 MiB in one directory. An ext4 volume refused the 1,929,429th name with 78 GB free, and a watcher with
1,200,000 such files took 77 s to sign after a restart. No history can be dropped: a dispute may open any height, and a receipt is promised for ever.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The directory of pages | It now holds only the window. | Subdirectories by height. They need a migration of their own, still list every file at start, and have no use once old pages leave. |
| What the guard archives | The settled log, in aligned chunks of 1,024 segments | Its pages as they are. The replica's segments would be a second copy, at 266 bytes a transfer together. Equal chunks get equal names, so both processes share one file without trusting each other. |
| Proofs against an old checkpoint | From the chunks' Merkle roots, since every settled log is a prefix of the archived one | A stored range proof for each page. A page is deleted only if the archive computes its log's root, so a void checkpoint or a fork stays local. |
| The list of files | A tree of lists in the archive, with 64 entries each. The node stores the open list of each depth, at most 7 kB a depth. | A local row for each chunk: a million a year to mirror, list and scrub. The cost is that a lost list hides 64 chunks or more until it is restored. |
| Checksums | A file is named by the hash of its table of block hashes. | The hash of the whole file, which cannot verify a range. |
| The index | One sorted run for each chunk, merged in eights, one 4 MiB file at a time | No merging: a lookup of an unknown identifier would read a million files a year. One merge as a single step: the largest would take hours, and a restart would repeat it. |
| Identifiers in the index | 7 bytes, since a reader checks each candidate | The local index's 11 |
| Deleting local index keys | A compaction filter | Three tombstones a transfer |
| The window | Base blocks | Bytes, which never bound the number of files on an idle network |
| Credentials | Only a file | The library's default chain, which ends at a metadata address |
| Reads | They block the caller, and at most 64 wait. A copy that timed out fails at once for 5 s. | No bound. Commits use the same pool of threads, so a hung bucket would stop consensus. The prover also tries every older snapshot in turn, and would wait 10 s for each. |

## Measurements

`store::benchmark` writes generated blocks of 90 transfers with 27 votes into the real log and index, with a window of 737,280 transfers.
Accounts are uniform among 20,000,000. It is one run of the development profile on tmpfs, on 32 cores with a load near 600. Sizes leave out the journals.

| Transfers | Local log | Local index | Archived log | Archived index | Opening both |
|---|---|---|---|---|---|
| 2,949,120 | 171 MB | 189 MB | 345 MB | 88 MB | 0.5 s |
| 7,372,800 | 179 MB | 193 MB | 1,035 MB | 255 MB | 0.6 s |
| 11,796,480 | 199 MB | 106 MB | 1,727 MB | 433 MB | 0.5 s |
| 17,694,720 | 190 MB | 125 MB | 2,649 MB | 662 MB | 1.1 s |

The local size has no trend. The index moves between 97 and 193 MB with its compactions, and opening took 0.5 to 1.8 s. The archive takes 156 + 39 = 195 bytes a transfer.
Of those, 128 are two addresses and a signature, and 23 are headers. At 1,000 transfers a second a block has a third of the transfers, so headers take 69 bytes and the sum is 241,
which misses the goal of 200. Old snapshots add up to 26. Dropping old certificates would close that gap, but catch-up and the checker verify each one.

A devnet of `c4f46e39` with one operator, one watcher and 100,000 skewed accounts took 540,000 transfers at 3,000 a second. It then changed to this build with a window of 0, and took as many again.
It is one run of the development profile, on tmpfs. The operator's files, without journals:

| | Transfers | Checkpoint pages | Log | Index | Archive | Ready after a kill: operator, watcher |
|---|---|---|---|---|---|---|
| `c4f46e39` | 540,013 | 85 MB | 69 MB | 68 MB | | 4.9 s, 4.1 s |
| A minute after the upgrade | 540,013 | 0 | 71 MB | 37 MB | 73 MB | |
| Later | 1,079,511 | 4 MB | 54 MB | 9 MB | 140 MB | 4.8 s, 3.2 s |

That is 410 local bytes a transfer before, and about 135 archived bytes after. The log frees its space only at a later compaction. No restart was measured with a year of files.
In the last of the six minutes of load, the busiest sender had 3 refusals and 503 timeouts, and no other sender had any. Its balance had probably run out, but we did not confirm that.

## What the other tests found

We ran 24 process tests with a window of 0 and chunks of 8 segments, among them whole games after the loss of a disk, withheld data and takeovers. Two failed: those that damage each file of a watcher
in turn, when they reached the only copy of an archived index file. The node answered `unavailable` and reported the file, as designed, but it no longer repairs itself as it does for a local file.
An automatic rebuild would turn one unreadable file, or a volume that is not mounted, into days without any history.

The scrubber first visited chunks in order. After a restart in the middle of filling a new copy, it could then spend weeks in the filled half and report no fault. It now jumps between distant chunks.

## The growth of an idle node

A node's memory had grown by about 2 KiB for each idle base block up to 19,284 blocks, with no plateau. We guessed that bounded memtables explained all of it. They explain about two thirds.
One run, with one operator and one watcher, and a base block every 10 ms:

| Base blocks | Watcher's guard | Watcher's replica | Settlement snapshot |
|---|---|---|---|
| 4,202 | 52 MiB | 25 MiB | |
| 20,196 | 84 MiB | 64 MiB | 5.0 MB |
| 40,200 | 123 MiB | 99 MiB | 9.7 MB |
| 63,052 | 131 MiB | 112 MiB | |
| 83,897 | 160 MiB | 121 MiB | |

The slope falls from 2.0 and 2.1 KiB to 0.9 and 0.5 KiB at about 40,000 blocks. The follower's index holds up to 50,000 rows in memory, and each keyspace has a memtable, and those are then full.
The rules keep three records for each base block, which took 245 bytes of a snapshot. They are now [cold records](cold-records.md).

A later run reached 1,048,723 blocks, with `e2e/time_age.py grow-chain`. The operator's anonymous memory, in MiB:

| Base blocks | 181 | 150,541 | 301,501 | 505,141 | 537,628 | 737,908 | 1,041,148 | 1,048,723 |
|---|---|---|---|---|---|---|---|---|
| Guard | 32 | 160 | 187 | 224 | 151 | 220 | 278 | 130 |
| Replica | 42 | 227 | 280 | 305 | 318 | 324 | 350 | 348 |

Past the first 300,000 blocks, the guard grows by 0.2 KiB a block and the replica by 0.1. Only the guard's 48 bytes of results are known to be live: it restarts at each yearly renewal, and was then at 151 and 130 MiB,
and a restarted replica had 132. The rest was not traced to a cache or to the allocator. The local disk grew by 1.5 kB a block.

## The size on real processes

One operator archived about 14,300,000 of 15,000,000 transfers between 2,000,000 accounts, with a window of 0. The log took 131 bytes a transfer, and the index 35. With one vote and full segments, headers are negligible.
The local log and index took 470 MB, journals included. Their compactions move that by over 100 MB, so this run alone cannot show under 5 bytes a transfer.

The 2.1 kB of a block with 27 votes keep the sum at 200 or less only from 75 transfers a block on, which is about 2,400 a second. Keeping fewer headers was rejected: a statement's times are those of the headers,
so a node that caught up from a thinned archive would give other answers.

## A migration with a million keys

A devnet of `c4f46e39` took 1,000,000 keyed payments. Its watcher then started this build and was killed 30 times within 0.6 s, while it wrote its cold records. Its operator was killed about 40 times, after up to 5 s,
also while it archived. Each then had the digest of the other node, and gave the old answers for 500 keys, 100 receipts, 4 accounts and a page of the statement. Deposits and withdrawals worked.

It found one fault. Each start that was killed before its first compaction left a whole copy of the cold records, 15 in the end. A load now deletes those of earlier loads first.

## What is not bounded yet

Cold records and the base chain still grew after this change. [Joining](joining.md) and [bridge records](bridge-records.md) have their own entries.
