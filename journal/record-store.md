# One store for what a signature relies on

## The problem

Audits of the first release lost a vault to one flipped bit in a channel's acceptance, to one read error
of the mirror, and to one failed `fsync` of the settlement digests. The watcher said that it was ready each
time. Five modules each copied their records to the mirror in their own way, only the mirror's files had
checksums, and nothing read a file before a dispute did. Settlement also read its segments, unproved,
from the replica's database.

All figures are from the development profile, on a shared 32-core Intel Xeon with a load of 35 to 49.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Format | The released mirror's, one file for each record, now for both copies | A second database: one bad page costs every row, and a backup tool cannot copy it while open |
| An empty `mirror_dir` that was in use | Unmounted, until the user creates `INITIALIZE` | Refilling it, which fills the mount point and reports a mirror that is not there |
| No `mirror_dir` on a watcher | A sibling of the data directory | Refusing to sign, which stops deposits at the upgrade |
| A mirror that hangs | Each call on its own thread, with a timeout | Asking users for a mount option |
| Settlement digests | In memory, saved as whole checksummed pages | A checksum for each row of the old file, which would still be synced in place |
| The released digests | Recomputed, which also copies all settled data out of the replica | Importing them: a failed sync may have zeroed any |
| Data of a void checkpoint | Kept | Deleting it: a restart replays the voiding after the same root may have settled |

With a retried sync planted in `replace_file`, `acknowledged_records_survive_random_failures` fails.

## The cost of owning checkpoint data

One page of 30,000 transfers from distinct senders, three runs, on one thread:

| For each transfer | Cost |
|---|---|
| Hashing up to the root | 0.47 to 0.51 µs |
| Signatures, in batches of 1,024 | 9.0 to 9.8 µs |
| Checksum, write and sync | 0.43 to 0.50 µs |
| Reading it back | 0.29 to 0.40 µs |
| Disk, for each copy | 156.3 bytes, of which 155.0 are the log |

At 3,000 transfers a second that is 0.03 cores, and 40 GB a day for each copy. Hard links to the replica's
files would save one copy, but its log is in an LSM tree.

## A move after a restart

With 2,000,000 accounts, opening the history and running the guest at step 990,000 of a height. Three
alternating runs:

| | Open | Preimages and guest |
|---|---|---|
| Without saved answers | 0.18 to 0.20 s | 5.5 to 6.3 s |
| With | 0.19 to 0.22 s | 0.026 to 0.028 s |

A stage that asks for new step digests still replays, from the state that the previous stage saved. In
`a_watcher_wins_through_crashes_and_the_loss_of_its_disk`, with 4 operators, five restarts took 0.46 to
0.66 s from opening the store to the Select.

## redb's quick repair stays off

One run each, with rows of 16 kB, opening a copy of an open file:

| Rows | Quick repair | Commit | Open | Integrity check |
|---|---|---|---|---|
| 10 MB | Off | 1.1 ms | 23 ms | 16 ms |
| 10 MB | On | 7.1 ms | 8 ms | 24 ms |
| 1,000 MB | Off | 3.0 ms | 800 ms | 729 ms |
| 1,000 MB | On | 6.5 ms | 25 ms | 701 ms |

It pays only for a large file, and the tables that grew, graphs and Reject signatures, have left redb. The
integrity check stays, because redb otherwise never verifies a file that was closed cleanly.

## What the tests found

Corrupting the only copy of every record left a watcher unready for good: no peer has a channel whose setup
is unfinished. Such a record is now dropped.

## The rules as built at `0f7965b`

A record is one file: the SHA-256 of the rest, a version byte, and a Borsh value. It is written once,
and never replaced with another value. A failed sync is never retried: the file is written again.

| Action | Needs |
|---|---|
| Signing a vault or a channel, lending a spare, or a Select before finality | The new record synced in every copy |
| Signing a vault, as a watcher | Also two copies of every older record |
| Executing a checkpoint | Its data synced in either copy |
| Any other move | One readable copy, and no write |

The scrubber verifies both copies from the start on, at up to 8 MiB a second for each kind of record. After
a pass it pauses 20 times as long, and at least 30 s.

A read waits for the mirror at most 5 s, and a write or a listing 60 s. Later ones fail at once until it responds.
