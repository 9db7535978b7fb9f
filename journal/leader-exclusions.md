# Taking dead leaders out of the schedule

## Problem

A dead or suspended leader kept its term, and the others skipped it with a round of votes. With 13 of 40 operators down, that was more than one skip a
second, and real runs had a p99 of 1,217 to 1,264 ms against a modelled limit of 430. Each node also kept its own suspensions, so trials had to fall in
turns that nodes agreed on without a message.

The consensus library asks an `Elector` for each term's leader, at once, and requires the same answer on every node.

## Options

| Option | Result |
|---|---|
| A new epoch for each change | An epoch is a committee, which certificates and the ledger name. Rejected on paper. |
| Sign the nullification of a dead leader's term in advance | It needs votes outside the engine, which safety then depends on. Rejected on paper. |
| Derive failures from the gaps between finalized views | Each dead leader must fail once, and nothing shows that it is back. Nodes also store different headers. Rejected on paper. |
| Choose among the signers of a recent certificate | A distant region would never lead, and a faulty leader picks the signers. Rejected on paper. |
| Let each leader write the list | A faulty leader excludes everyone up to the next faulty one, for ever. Rejected on paper. |
| Put signed reports in the block | It works, at 27 signatures for each change. The notarize votes already are such signatures. |
| **Each block carries the list, and the notarize vote checks its changes against unsigned reports** | Chosen. |

A leader changes the list when a quorum's heartbeats agree, and a voter accepts that when more than a third did within 2 s. So an honest leader's change passes, and
a faulty leader's needs an honest supporter. The list is the last field of the block's body, and takes no bytes while it is empty. Headers, certificates and the log do not change.

## How far nodes agree

No rule can make the leader a function of finalized data alone. Views advance without finality, so a node can reach the term of a change before it knows whether
that change's block is final. Waiting for finality would halt the chain if the leaders until then are dead. The design bounds the disagreement instead.

- A change takes effect three terms after its block. Two were too few on paper: the engine elects the leader after next about when that block becomes final.
- The engine gets one answer for each term, whatever becomes final later. Its batcher panics otherwise.
- A leader proposes, and a voter accepts, only if the block's own ancestry names that leader. So two honest operators do not propose in one view,
  which would make the library block one of them as an equivocator.
- Only the terms of excluded operators move, and at most a third are excluded. Any two lists therefore agree on more than a third of the terms, and one final block ends the disagreement.
  A node that restarts or lags needs no history: the body of any final block has the whole list.

## Measured

The replica's deterministic simulation, in virtual time: three regions with round trips of 80, 140 and 200 ms, 20 transfers a second at each node, no watcher, and jobs of under 1 ms.
Each figure is the slowest region's p99 in ms, with the skipped terms in brackets. There is one run of each unless more are listed.

| Fault | Suspensions: first 20 s | Next 20 s | Exclusions: first 20 s | Next 20 s | With [the later changes](slow-voters.md): first 20 s | Next 20 s |
|---|---|---|---|---|---|---|
| 13 of 40 killed | 760 (23) | 696 (26) | 859 (3) | 567 (0) | 536 (1) | 526 (0) |
| 4 of 13 killed | 1,444 (27) | 624 (21) | 661 (2) | 570 (0) | 691 (2) | 532 (0) |
| The same, second seed | 1,163 (24) | 629 (21) | not run | | 539 (1) | 539 (0) |
| The same, third seed | 1,681 (26) | 627 (21) | not run | | 533 (1) | 525 (0) |
| 4 of 13 killed, all in the central region | 843 (23) | 790 (20) | not run | | 857 (2) | 540 (0) |
| 4 of 13 slow by 700 ms, censoring or invalid | 1,161 (26) | 589 (28) | 657 (6) | 461 (2) | 576 (4) | 605 (4) |
| 4 of 13 slow by 150 ms | 795 (7) | 533 (9) | 528 (3) | 553 (2) | 560 (2) | 526 (0) |

The first 20 s depend mostly on whether the leader dies with its term, so single runs say little there. With suspensions they also include the slow first connections that are described below.
The columns for exclusions include both fixes of that section.
Lying leaders still fail terms in the second period, because their first penalty is four turns.

## Terms and their order

13 operators with the later changes, p99 in the second 20 s.

| Variant | Healthy | 4 killed | Decision |
|---|---|---|---|
| Terms of 8 views, shuffled | 324 | 532 | Kept |
| Leaders grouped by region | 333 | 532 | No gain |
| Operations go to three leaders, not two | 317 | 533 | No gain |
| Terms of 32 views | 294 | 478 | Not built |

I expected grouping to remove the gap at a handoff. It only moves it: voters check a term's first block only once its parent is certified, so a block that comes sooner waits
longer. That hop at each term's start is most of the distance from 526 to the limit of 430, and only longer terms dilute it. Their length decides what a nullification covers, so it is a
matter of safety, and could change only with an epoch. A restarted operator also follows for up to four terms before it votes, which would be 38 s on an idle chain.

## What the simulation found

Both faults were older than this change. They made a restarted operator fail its first term, so it was excluded again at once.

- **Operators dialed each other at once, and refused both connections.** Across regions a handshake takes about as long as the pause between attempts, so that repeated.
  The p99 of the first seconds was 1,161 to 1,573 ms in five runs, and 336 to 370 in three once only the lower key dialed. Both sides still dial just after a start, and some runs still have 1,200 ms there.
- **A node that had missed a few blocks never caught up.** It fetched ancestors one round trip at a time, and meanwhile the newer blocks left the broadcast's cache. It now fetches each block when it sees its certificate.

## What remains

- A leader that delays every operation by less than the deadline keeps its terms.
- Thirteen faulty operators and one honest one with a bad link can keep another out for as long as that link is bad.
- An earlier release cannot decode a block with exclusions. None appears until a quorum runs this release, and the others then only follow until they upgrade.
