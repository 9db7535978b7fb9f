# Stale checkpoints

## Problem

Anyone may post a checkpoint of any certified header that extends the admitted one. In `fd3505e`, a user who
posted the next old header every 4 blocks kept every honest checkpoint out, for 10 units each. There were two causes:

- The duty ran from the last admitted checkpoint, so each stale one reset it.
- An honest checkpoint extended the *final* position, 5 blocks behind the tip, where it was already void.

## What the released schedule allows

It admits the first valid checkpoint of a block, and the position at the start of a block is public. So an
honest node that runs the schedule up to the tip is always valid, and loses only on order. Blocks are ordered by
fee rate. Each block is therefore an auction in which both sides pay, and the operators must win one in about 520.

| Option | Result |
|---|---|
| Extend the position at the tip, with the duty by lag | A stranger with any gap delays a checkpoint by one block. On processes, one that posted in every block at 10,000 units still kept them out for all 100 blocks of the test. |
| Post extensions from several positions | Rejected by reasoning. Only the position at the start of the block matters, and a stranger chooses the next among thousands of headers. |
| All operators post | Rejected by reasoning: they pay 40 bids for the stranger's one. |
| One operator at a time, doubling its bid with each lost block | Chosen. In a model of the auction with 13 of 40 operators down, the lag stays within 64 blocks at any fixed fee below the cap. |
| No cap | Rejected: a stranger could burn all of the operators' capital at the same cost to itself. |

A block counts as lost only if it admitted less than this node could have posted when the duty began. Counting
checkpoints that were old on arrival would make honest nodes outbid each other while they catch up.

## What remains

A stranger who outbids `challenge_reward` in every honest turn still wins. With default parameters and 40 honest
operators, that costs it about 50 stakes to suspend receipts (500 blocks) and 190 to reverse them (1,900 blocks),
and costs the operators as much. Every node reports a failing `checkpoint` duty after 240 blocks. Only a schedule
that admits a longer checkpoint whatever preceded it removes the auction.
