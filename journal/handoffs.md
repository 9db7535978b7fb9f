# What a handoff between leaders costs

## Problem

With 40 operators in three regions, the slowest healthy receipts are [all at the start of a term](receipt-tail.md). The regions are A, B in the centre with the watcher, and C. A message takes 40 ms from A to B, 70 from B to C, and 100 from A to C.

## The limits

These count only message delays, and 60 ms between blocks. Each is the slowest receipt of an operation that just misses a block.

| Case | Client | Slowest receipt, ms | Messages in series |
|---|---|---|---|
| A leader in B | C | 280 | 5 |
| A leader in C | A | 340 | 5 |
| A leader in A | C | 350 | 5 |
| The handoff from C to any region | A | 360 | 6 |
| The handoff from A to C | C | 410 | 5 |
| The second block after a handoff from C to C | A | 420, now 380 | 5 |

- **From A to C, no engine could do better.** An operation from C misses A's last block by up to 100 ms, and C learns of that block 100 ms later. Voters wait for no certificate in this case.
- **The engine allows a term's second block only once its leader has certified the previous term.** In C that takes 200 ms. The first block now waits for half of that time, which makes the two gaps equal.
- With a random order, the p99 of those delays is 367 ms in C, and 348 in A. Without any handoff it would be 348 and 338. **So 330 ms is out of reach with blocks 60 ms apart**, before any processing.

## Changes

The simulation's figures are the worst region's p99 in two periods of one run.

| Change | Before | After |
|---|---|---|
| The first block divides the wait for the second: 13 operators | 380; 377 | 376; 375 |
| The same with 4 of them killed | 557 | 542 |
| The same with 19 operators, whose order has more handoffs from A to C | 404; 413 | 410; 410 |
| A leader's own round trip to a quorum also lengthens the interval: 19 operators | 410; 410, with 20 blocks a second | 415; 412, with 16 |

The interval followed the time from notarization to finality, which is nearly 0 in B and C, because the finalize votes of the other regions are already on their way. Leaders there used 30 to 40 ms, and so had shorter terms.
The last row saves a sixth of the blocks, and no latency.

A leader also held back its early vote for 64 turns after any failure of its own. In a trace of real processes, that added about 130 ms to such a handoff within C. It now does so only if the term before failed too, because only then can the early vote have been the cause.

## The watcher

A term's first block holds twice the usual operations, and the watcher began to decode and verify it only when the certificate came. It now does both once it has enough shards, a round of votes earlier.
Execution still waits for the certificate. In the runs below, the time from the central region's finalization to the watcher's commit fell from 15–21 ms to 5–8 after a handoff from A to C, and from 10–12 ms to 5–6 within a term.

## Forty processes

Release builds ran alternately on an idle EPYC with 32 cores and no AVX-512, at 3,000 transfers a second, with debug logs of each block. They kept 22 to 24 cores busy. The later build has all of these changes, and those of [failure-onset.md](failure-onset.md).

| The worst region in seconds 2 to 22, ms | `a92db785` | After |
|---|---|---|
| p50 | 328; 328; 330 | 320; 318; 321 |
| p99 | 617; 630; 663 | 520; 496; 500 |

**The limit of 420 ms is still missed.** A typical handoff from A to C now gives 470 ms, and the middle of a term in A 388, so each message adds 8 to 12 ms on this machine. A handoff within C gives 405 to 444 ms.
The p99 of `a92db785` is far above its typical handoff of 482 ms, and I did not find out why. These runs do not show which change removed that excess.

**The delay proxy was part of the earlier figures.** It had one thread, which took 0.9 core. With six proxies on one port, a block reached the far region after 111 ms in place of 126, and the median of `a92db785` fell from 373–403 ms to 328–330.

| Watcher, one run each | The worst region's p99, ms |
|---|---|
| Central, in the three runs above | 496 to 520 |
| In the far region | 531 |
| Paused for 150 ms of every 200 | 628 |
| Killed | 687 |

The 6 s before that kill had a p99 of 846 ms. They include the receipts that were waiting for the watcher, and were not traced.

## Options that were not built

| Option | Result |
|---|---|
| Each leader keeps four terms in a row | 380; 372 against 379; 380 with 13 operators. A dead leader would cost four rounds of votes. |
| That, with blocks 40 ms apart | 404; 407. The second block's gap then decides. |
| Blocks 75 ms apart | 402; 413 against 415; 412 with 19 operators, and 9 ms more at the median |
| An order without handoffs from A to C | On paper it gains 17 ms in C, and nothing in A. Operators would have to agree on their distances, and two orders no longer agree on a third of the terms. |
| Terms of 64 views | 369; 369 with 13 operators, and 347; 365 with blocks 35 ms apart |

Longer terms are the only option that removes both kinds of handoff. A nullification covers the rest of its term, so operators with different lengths can finalize conflicting blocks with the help of faulty ones. Three ways to switch failed on paper.

- **At a view.** The new engine needs a finalization exactly there. If some operators vote to finalize that view and the others to nullify it, neither certificate forms.
- **At an epoch, by a flag in the last block.** Several headers may end an epoch, and a node that starts from a snapshot has none of their bodies.
- **By each operator's choice at an epoch's start, with separate signing domains.** That is safe, because only one choice can reach a quorum. But a change of committee during a rolling upgrade could split the operators and halt the chain.

Each also needs a new rule for restarts, which now wait for four terms.
