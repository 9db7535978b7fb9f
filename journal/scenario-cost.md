# Running 42 processes on a scaled clock

A scenario gives a move 6 s in place of 30 minutes, and runs every party on one machine. It needed about
24 free cores, and the flood with 8,000 claims had never run. The aim was 40 operators on 8 cores, with no
window shortened and no clock that waits for a party. All runs below are single runs on 8-core virtual
machines, with 200,000 accounts.

## Where the CPU went

`perf` over the whole machine, with side blocks every 60 ms and almost no transfers: 12% idle, 34% kernel,
and a flat rest, led by Ed25519 (8%) and the async runtime (7%). That is consensus: each block takes
3,200 votes over sockets. No service of the bridge stood out.

| Change | Gain |
|---|---|
| Side blocks every 200 ms, where receipt latency is not a goal | 70% idle in a comparable phase |
| Operators under `nice`, so that they take no time from the watcher and the base ledger | Not measured alone |
| One row for a full block of small transactions, in place of 301 | A node's base store after a flood: 163 MB, against 235 MB two thirds of the way through |
| The ledger caches claim tree txids | See the next section |

Threads per process were already limited. Channel setup takes about a minute of 8 cores at genesis, and was left.

## What the first floods found

| Run | Result | Cause |
|---|---|---|
| Both floods, released code | No deposit was certified | Wallets [repeated large deposits](presigning-cost.md#two-ways-in-which-load-fed-itself) |
| 800 claims, data on tmpfs | Out of memory | 41 copies of the base chain |
| 800 claims | All defeated; margin 17 | The replay below |
| The same run | A reported fork | The checker compared header digests, which differ among the empty blocks that end an epoch |
| 8,008 claims | All defeated; margin **0**, and 461 transfers timed out | The replay below, and the Claims' cost |

**The replay that was done in advance was thrown away.** A game replays settlement to the disputed height in
the background at stage 8, and first reads it at stage 15. The cache freed its states after 256 blocks
without a read. A cheater that delays each move takes 329 blocks over those stages, so the answer at stage 15
replayed from genesis, and took 12 to 29 blocks. Fast cheaters never showed it. The limit is now 2,048 blocks.

**Every node hashed 130 kB for each Claim,** once to import it and once to settle it. That is nothing at one
block a minute, but 8,000 Claims in 10 s stopped receipts for 20 s. Presigning already cached those txids, so
the cache moved below the ledger, outside the guest.

**The fee reserve left out what mattered.** It counted only pending transactions, and Rejects are not pending
until the Forfeit. So for 1,800 blocks a watcher reported the cost of two moves, and then needed 900 slots.
The flood now requires that the reserve covers every claim while the game runs.

## The scattered flood at 8,000 claims

| Run, 40 operators on 32 cores, compilers on half of them | Result | Cause |
|---|---|---|
| 2,000,000 accounts | Stopped before the first claim | A busy cheater was left out of some deposits, and could not claim those vaults. Each cheater now draws from the vaults that it signed. |
| The same, after that fix | Killed for lack of memory, just after the watcher began its Rejects against all 13 | 43 GB on tmpfs and about 70 GB in processes, on a machine with 125 GB |
| 200,000 accounts, 1,000 transfers a second | Passed | |

The first failure is not particular to floods. On 8 cores with 40 operators, `colluding-quorum` and `chaos` each
stopped in the same way once, before their attack began. They still assume that the cheater signed.
`forced-exit` at 1,000 transfers a second also failed on that machine: 92% of its transfers timed out, and 499
withdrawals were acknowledged where it requires 500. All 1,000 were paid.
