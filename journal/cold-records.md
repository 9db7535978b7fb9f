# Cold records leave memory

## Problem

The state tree was in memory twice, and never shrank. A key took 481 bytes of a node, so 50,000,000 records would take 24 GB. Keys cannot expire
([bug-rows-expire-before-their-key.md](bug-rows-expire-before-their-key.md)), and the roots of eras 1 and 2 are frozen. So the records must stay in the same tree, on disk.

Keys are digests, so cold records lie evenly between the accounts: 25 of them for each. Every account's path passes beside some.

## What stays in memory

The options were compared by arithmetic, and only the last was built.

| Option | Memory, for 2,000,000 accounts and 50,000,000 records | Why not, or why |
|---|---|---|
| The whole tree on disk, with a cache | The cache | Each transfer reads and writes the disk, and each speculative block needs a version there. |
| Accounts in memory, and their cold siblings on disk | 230 MB | A new root needs a read for each account written: 180 on the path of each receipt at 3,000 transfers a second. |
| **Accounts, and a digest for each subtree without one** | 520 MB | A write to an account reads nothing. It hashes about 80 nodes of its bucket in place of 27. |

Such a subtree is a *stub*, of at most 64 records. An account has log2(26) = 4.7 cold siblings, and shares a few, so memory grows with the logarithm of the age.
The stubs of a bucket follow its keys in the same allocation. So a branch is still 160 bytes, versions share stubs as they share keys, and a bucket without stubs runs the old code.

## The files

| Option | Why not, or why |
|---|---|
| A page for each stub, copied on write | Each new key rewrites about 25 records, and old versions need a garbage collector. |
| `fjall` or `redb`, with the generation in the key | The best fit among libraries. But a read by key becomes a range scan, which their filters do not serve, so absent keys need a filter of ours anyway. A mirror, a repair of one page, and a hint to read ahead all need immutable files with known offsets. Not measured. |
| **Immutable sorted runs, merged at a size ratio of 8** | Built. The index takes 88 bytes for each page of 48 records: its first key, offset, checksum and Bloom filter. |

Each eviction is a *generation*, and each record keeps its own. No merge drops a version, which costs almost nothing because cold records rarely change. So the newest files serve every
older tree and snapshot. Otherwise each archived snapshot would keep the files of its day, which are about 20 times the size of the state in all.

Any version can *adopt* a generation that another wrote: it frees the entries that are equal, and keeps its own value for the rest. That one operation serves speculative blocks,
a restart whose snapshot is behind the files, and a rollback. No file is ever truncated, and no order between the files and the snapshots has to survive a kill, except that a run is synced before a snapshot names it.

A snapshot has three forms. The portable one is unchanged, and goes to peers. The delta has the stubs, so a restart reads no record. An archived one leaves them out,
which keeps it at 26 bytes a transfer, and costs a scan when a dispute loads it.

## Which records are cold

A snapshot has only keys and values, so a record's kind must show in its value. Marking records as the rules write them would have left migrated and downloaded states unmarked.
A wrong guess costs a read, with one exception. The Redeems of one height may name 11,000,000 spent vaults, and the design kept each vault's status in memory for that.
It needs no memory: a free vault is never cold, so a Redeem looks only in memory. The guest reads the same keys as before.

The totals of a base block look like an account, so the policy lists their keys by height.

## Errors

The rules read through a trait without errors, in hundreds of places, and the guest compiles the same code. A failed cold read therefore unwinds with a typed error, which
settlement, the prover and the routes catch. Anywhere else it ends the task, and the process exits within a second, because the store remembers the failure.
A stub that is opened is also checked against its digest.

## Measurements

`tovana scenario aged-network` has one operator, 2,000,000 accounts, and 3,000 transfers a second for 60 s. The new network is the same with `--scale 0.0001 --transfer-rate 3000`.
They ran in a release build on a 32-core EPYC, on tmpfs, so no figure includes a disk read. The first aged run's report was not kept, and its memory was sampled from outside.

| Cold records | Operator's peak, MiB | Receipt p99, ms | Operator's CPU, s | Restart, s | Standing watcher's join, s |
|---|---|---|---|---|---|
| 5,000, two runs | 631; 646 | 51; 49 | 45; 41 | 3.4; 4.1 | 17; 19 |
| 50,000,000 | 1,671; 1,560 | 52 | 45 | 4.8 | 79 |

A delta had 390 MiB, and the files of one process 4,480 MiB. The load has almost no new keys, and the log and the base chain are short.

`cold_height_cost` runs whole heights of era 3 on 4 cores of that machine, on ext4, after it has dropped the files from the page cache. Signatures are already verified. Each cell is one run, in wall and CPU seconds.

| Input | New state | Aged state | Aged, with the cheaper insertion |
|---|---|---|---|
| 700,000 keyed payments to new accounts | 4.4; 6 | 24.6; 68 | 22.2; 54 |
| 480,000 withdrawals, which are 0.95 of a height | 8.1; 11 | **42.6**; 113 | Not run |
| 700,000 repeated keys | 1.0; 2 | 14.6; 18 | Not run |

**The withdrawals missed the goal of 30 s.** Each inserts about five keys, and each insertion opens a stub. The cheaper insertion copies a bucket's nodes in place of rebuilding them,
stops at the first run that completes a stub's digest, and reads ahead only the stub's own pages. The guess was that it would halve the time. It saved a fifth of the CPU, and the profile is now flat.

The overlay merged after every 100,000 writes, so that height opened most stubs and rebuilt most buckets many times, with one disk request for each page. It now holds one write for each 32 cold records,
and nearby pages share a request. A table of key ranges then replaced the binary search for a page, which took 12% of the CPU. All of these ran on 4 cores of a busy machine, where a new state took 10 to 15 s.

| Withdrawals on the aged state | Wall seconds | CPU seconds |
|---|---|---|
| Before | 48.6; 52.5; 54.9 | 82; 85; 86 |
| Larger merges and requests, alternating with those runs | 35.0; 34.0 | 58; 52 |
| With the table too, at a lower load | **25.3** | 45 |

In that last run, keyed payments took 19.9 s, and repeated keys 12.7 s. Era 2's heights have 2.5 times fewer bytes, and were not run.

`tree_benchmark` runs blocks of 180 writes on 2,000,000 accounts with no cold record. Three pairs of simultaneous runs on a loaded Xeon took 18.3, 15.6 and 14.5 s before this change, and 18.6, 15.9 and 14.7 s after it.

## What was wrong

- The first draft deleted every set of files but the head's. A node that loads a peer's state gets a new set, so all of its own archived snapshots would have become unreadable. A marker now keeps each set that a snapshot names.
- It also set a file aside after any error. One `EMFILE` would have cost a replay from genesis. A model that did not write the code found both.
- A generation's number can be used again after its file is lost. A newer snapshot would then have read other records, and reported a used key as absent. Each generation has a random tag, and a snapshot names the XOR of all up to its own.

## What is left

- A height executes and then merges, in turn. Overlapping the two would hide the reads of stubs behind the rules.
- Operations that are posted on the base ledger have their cold records read ahead one transaction at a time. No such height was timed.
- A guard without a mirror replays from genesis after one corrupt page of its largest file.
- A state that does not descend from the head is saved in the portable form, with all its records.
