# Defending with a full disk

## Problem

With every extending write failing, a guard exited within seconds, and again at each start, with `base block store failed`. So a
watcher with a full disk disputed nothing. All nodes grow at one rate, so equal disks fill together. No metric showed the free space.

To defend, the guard writes base blocks (fjall), two redb files, checkpoint data, labels and the prover's files. The first three
are fatal if they fail, and without checkpoint data it cannot judge a later Claim. Its log output and its mirror already failed harmlessly.

## Options

| Option | Outcome |
|---|---|
| Keep unwritten data in memory | Not built. Both database libraries refuse every later write after one fails, and must write to open. Checkpoint data is 13 GB a day at 1,000 transfers a second, and a restart would lose data that operators need no longer serve. |
| Delete the replica's directory to make room | Not built. It may hold the only copy of a block that has a receipt. |
| Only a low-water mark that stops the replica | It covers the node's own growth, and costs no space. Any other program, or the node's own log file, then takes the rest. |
| A file that is deleted when the disk is full | Whatever filled the disk takes all of it at once. |
| A file that shrinks whenever free space is below a mark | Rejected on paper: a running `dd` never sees `ENOSPC`, and receives the whole file step by step. |
| The mark, and a file that shrinks by one step in 10 s | Chosen. A faster writer fails, and gets one step at most. |

With the rate limit, the disk can stay at zero for 10 s, and a write of the guard may fail. The guard then executes itself again, as it
does at a new era, and each start releases a step. That took about 0.1 s on a small devnet. The process test has no supervisor, so any exit fails it.

The default is absolute, 1 GiB. A share of the volume would suit large nodes better, but 40 nodes on one volume would take all of it.

## What the test taught

The test uses a real `tmpfs` in a user namespace. A mock of `ENOSPC` in `write` cannot show this design, because it returns no
space when a file shrinks, and `RLIMIT_FSIZE` has the same fault.

- With a reserve of 32 MiB the watcher exited at its 29th Select. One whole game adds about 13 MB of base blocks, and each fill took a quarter of the reserve.
- With 128 MiB, one of two runs exited too. A channel's acceptance is 2.5 MB in each copy, and the guard kept opening spare
  channels on its reserve. With 40 operators a renewal of all channels would take about 800 MB. Setups now wait for space.

## Archiving early

The reserve lasted two hours, while the guard held two days of settled checkpoint data and snapshots that it would archive anyway. So the window is now 0 while the guard uses its reserve.
At 1,000 transfers a second that can free about 30 GB, after which only the base chain and the cold records grow. It needs an `[[archive]]` table: the default archive is on the same volume,
where a move first takes space and then frees a seventh. A default reserve of a share of the volume was rejected again, because it would stop the replica of a node that upgrades with little free space.

## Limits

A program that retries for ever takes one step every 10 s, and the guard may not win the race for it. Only a separate volume or a quota prevents that.
The reserve holds no inodes. When it is used up, the guard exits as before.
