# The allocator's settings

Each block copies the tree paths that it writes and frees the old ones, so a node allocates all the
time. Replacing glibc's allocator with mimalloc cut a transfer's execution from 19–25 µs to 7–8
([transfer-execution.md](transfer-execution.md)). This file is about its settings.

## Problem

Huge pages were first turned off, to save about 90 MiB a node
([block-throughput.md](block-throughput.md)), without measuring the cost. At 150,000 transfers a second,
zeroing new pages takes 5% of an operator's busy time even with them. In a virtual machine the host
must also fault in a page that the guest had reported as free.

## Options

7 operators on 8-core virtual machines, 2,000,000 accounts, Zipf 1.0. Each row is one run.

Development runs shortly before 00a9810, at 130,000 a second for 12 s, as one of two generators saw
them. Their settings are inferred from their names.

| Setting | p50 ms | p99 ms | Refused | One operator's peak |
|---|---|---|---|---|
| No huge pages | 790 | timeouts | 232,423 | 1,083 MiB |
| No huge pages, a longer purge delay | 292 | 923 | 8,979 | 1,158 MiB |
| Huge pages | 252 | 536 | 0 | 1,199 MiB |

Again at 29ad84b, after the leader's serial work had been shortened:

| Setting | p50 ms at 110,000/s | p99 ms | Acknowledged of 200,000/s | Peak at 110,000/s |
|---|---|---|---|---|
| `MIMALLOC_ALLOW_THP=0` | 184–191 | 399–412 | 135,000 | 914 MiB |
| Huge pages | 167–170 | 381–443 | 142,000 | 981 MiB |
| Huge pages, `MIMALLOC_PURGE_DELAY=20000` | 214–263 | 582–733 | 121,000 | 1,086 MiB |

## Choice

[A later fix](bug-operator-memory.md) replaced this choice.

Huge pages, with the default purge delay. They cost 70 to 120 MiB a node, and gain about 5% of capacity.
The first table overstates the gain: that load was at the capacity, where a few percent decide between
keeping up and refusing.

I expected a long purge delay to remove the remaining page faults. That run was the worst, but its
slowest machine also lost 73% of a core to steal time against 15%, so it shows only that there is no
large gain for its 100 MiB.

## A short purge delay

With no purge delay, each small batch of signatures takes page faults for its tables. Faults and `madvise` were 5% of a replica's samples at 3,000 transfers a second, and 20% at 15,000.
Four devnets ran side by side, once each, with 4 operators, 2,000,000 accounts and 3,000 transfers a second for 40 s:

| Replica's setting | Faults a second | CPU, s | p50, ms | Peak, MiB |
|---|---|---|---|---|
| No delay; two builds | 17,660; 17,567 | 19.3; 19.8 | 68; 70 | 310; 314 |
| 25 ms | 1,016 | 18.4 | 56 | 376 |
| 25 ms, and purges from 64 KiB in place of 2 MiB | 1,589 | 18.5 | 56 | 347 |

The last row looked right. But [under overload](overload.md#a-network-that-is-short-of-processors) a replica then peaked at 2.1 to 2.4 GiB in two runs, against 1.3 in two, and kept that memory afterwards.
The gain in CPU time is 5%, so the delay stays 0. A forced collection once a second might keep both, and was not tried.
