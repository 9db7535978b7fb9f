# Keeping the base chain's index on disk

## Problem

The base node held every block and index in hash maps, so its memory grew by about 120 MiB for each 1,000
full blocks. It also trusted stored blocks, and one flipped bit minted coins at a restart.

## Options

- redb with its in-memory backend for simulations. Not built: each simulated block would pay for a commit.
- A memory and a disk implementation of the chain. Not built: simulations would not run the node's code.
- Ordered rows with recent changes in memory, written to fjall as one sorted run at 16 MiB. Chosen.
  `blocks.redb` keeps its format, so the index is derived data and is rebuilt when in doubt.

One run each, side by side, with debug builds on 32 shared cores under load:

| Full blocks | Hash maps | Rows |
|---|---|---|
| Memory at 1,000, 2,000, 3,000, 4,000 | 171, 307, 369, 533 MiB | 136, 141, 140, 139 MiB |
| Mining one, traffic included | 8 ms | 20 ms |
| Disk at 4,000 | 251 MiB | 746 MiB |
| Restart at 4,000 | 4.3 s | 2.7 s, or 29 s to build the index |

The time per block includes the new block selection, which was not timed alone. A profile showed no
function above 5% apart from signing the traffic.
