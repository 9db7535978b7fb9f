# The slowest receipts across regions

## Problem

With 40 operators in three regions, the worst region's p99 should be at most 420 ms, 600 with a third of the operators dead, and 900 around their failure. [Real runs](time-of-a-remittance.md) missed all three, on machines that lost
cores to their hosts. Most of their slowest receipts were in the first block of a term, and [terms of 32 views](leader-exclusions.md#terms-and-their-order) looked like the remedy. That simulation had no watcher, so it left out custody.

## Method

The deterministic simulation now streams responses, and runs a watcher. It has 13 operators, round trips of 80, 140 and 200 ms, and 20 transfers a second at each node. A client in the node's own region would add 2 ms.
Each cell is the worst region's p99 in ms, in two periods of 15 s of one run. With dead operators, the first period begins at their failure, and depends mostly on where in its term the leader dies.

| Variant | Healthy | 4 killed |
|---|---|---|
| **Terms of 8 views, blocks 60 ms apart, two leaders get each operation** | 376; 385 | 807; 556 |
| Terms of 32 views | 369; 368 | 639; 531 |
| Blocks 45 ms apart | 391; 396 | 596; 565 |
| Blocks 30 ms apart | 410; 409 | 779; 570 |
| Terms of 32 views, and blocks 30 ms apart | 373; 365 | 632; 540 |
| Three leaders get each operation | 382; 373 | 849; 550 |
| Three leaders, terms of 16 views, 45 ms (periods of 12 s) | 386; 382 | |
| Three leaders, terms of 32 views, 30 ms (12 s) | 383; 364 | |
| Terms of 128 views, 30 ms (12 s, so only 9 leaders) | 339; 341 | |
| **40 operators**, with the first row's settings (8 s when healthy; 13 killed) | 393; 427 | 747; 557 |
| 40 operators, three leaders | 403; 422 | |
| 40 operators, terms of 32 views (only 13 leaders) | 385; 372 | |

With the first row's settings, 4 killed in the central region give 564 and 562, 4 busy ones 685 and 558, and 4 that lie 641 and 619.

## Why nothing changed

The slowest 1% of healthy receipts are proposed after 165 ms, committed after 297, and released after 379. They go from the far region to a leader in the near one, which takes 100 ms, and wait up to 60 for a block. The central region has its certificate
120 ms later, and the watcher's signature needs 70 more to the far region. That is 350 ms with no processing at all, and only a third of these receipts are in a term's first block. So 330 ms needs a watcher that is nearer to the far region's clients, or leaders that are.

- **Longer terms gain 7 to 25 ms with 13 operators**, not the 30 to 50 that they gain before custody. All operators would have to switch at once, for safety, and a restarted operator would follow an idle chain for 38 s before it votes, in place of 10.
- **Shorter intervals lose.** I expected a gain at least with long terms. A term's first block waits until its parent is certified, whatever the interval, and shorter terms have more first blocks.
- **A shorter deadline was not tried.** An operation takes 260 ms to the farthest leader's block and back, and the deadline is 394. The real runs' tail came from terms that failed although their leaders were alive.

With 13 operators the protocol meets the three limits by 35, 44 and 93 ms, and real machines must fit their processing into that. **With 40 it meets only the two limits for failures.** I ran that size last, and had assumed that it behaves like 13.
Its slowest healthy receipts take 445 ms, all in a term's first block, and a period's p99 depends on how many such handoffs it has. Terms of 32 views have the same maximum, a quarter as often. So they remain the one known way under 420 ms,
and need a restart rule that does not wait for four terms. With 7 operators, three seeds gave 360, 380 and 428 ms in periods of 4 s.

## The watcher

| Watcher | p99 in ms |
|---|---|
| Central | 376; 385 |
| In the near region | 380; 385 |
| In the far region | 448; 455 |
| Killed | 376; 377 |
| Each job takes 80 ms | 371; 371 |
| Each job takes 250 ms | 379; 373 |

The operators' signatures arrive about as soon as a central watcher's. The receipts that are under way when the watcher fails take 580 to 610 ms: they wait 200 ms for it, and then for the operators' streams to open.
With 7 operators and periods of 4 s that begin at the fault, a slow watcher added up to 142 ms in three seeds, a dead one 42, and a far one 75.
A watcher that fails and recovers every few seconds would cause that each time, and was not simulated.

## A new client

A new client in the far region had a p99 of 1.2 to 1.5 s in its first 10 s. The Rust client sends nothing before it has read the watcher registry, which takes at least four round trips to the base ledger on a new connection.
Every submission of that time began its own read, with its own connection, and the reads then ran one after another. The same happened to a running client each hour.

Concurrent submissions now share one read. `prefer_nearby_operators` makes it while it probes the operators, as the Python and TypeScript clients already did when they connect, and a client renews its copy in the background
a minute before it expires. A client that submits as its very first request still waits for those round trips.

Release builds from before and after ran alternately behind a delay proxy, with 7 operators and 600 transfers a second, on a machine with a load of 300 to 490. The later build has other changes too.

| p99 of all regions, ms | Before | After |
|---|---|---|
| The first 2 s | 896, 888 | 463, 569 |
| The first 5 s | 840, 792 | 502, 533 |
| The next 10 s | 442, 467 | 448, 555 |

## Reads beside payments

Four operators and a watcher on 4 cores took 3,000 transfers a second, and each operator 750 reads, which is its share of ten for each payment among 40. Half were `/v1/status`, and half proofs of absent accounts. Runs of 8 s alternated.
The p99 was 57, 63 and 62 ms without the reads, and 66, 70 and 69 with them. That is 12% on one machine, against a limit of 10%. The same 7 ms would be 2% across regions, which was not run. A read cost a replica about 110 µs.

With 4 cores of an EPYC without AVX-512, two pairs of runs gave 63 and 73 ms without the reads, and 78 and 82 with them. The goal is still missed.
