# Answering an Assert before it is final

## Problem

In the flood, every Select had 23 of its 30 blocks to spare. The other 7 were:

| Blocks | Cause |
|---|---|
| 1 | The timelock lets Dismiss confirm in block 30, so block 29 is the last safe one |
| 5 | The challenger waited for the Assert's sixth confirmation |
| 1 | The Select confirms in the block after it is sent |

Only the 5 can be saved. They were there because a reorg can replace an Assert's witness under the same
txid, and keep the Select. The selected call may be true in the new witness, and the cheater then wins.

## Options

Two different witnesses give some wire both values, and that has a Disprove leaf. So the attack fails
against a challenger that still has the first witness. The whole question is whether it can lose it.

| Option | Best margin | Loses if, besides the reorg | Verdict |
|---|---|---|---|
| Wait for finality | 23 | | Kept as the fallback |
| Answer at once, labels in memory | 28 | the watcher restarts | Rejected |
| Labels on the watcher's disk first | 28 | its disk is lost or stale | Rejected: a node must be safe with only its seed |
| Also with the channel's 3 backup holders | 28 | the same, and 3 operators collude | Rejected: 13 may |
| Also in `mirror_dir` and with a quorum of operators | 28 | disk and mirror are lost, and 27 operators collude | Chosen |
| Answer an Assert in the mempool | 29 | as above | Not built: a cheater can give its Assert to the miner alone |

The chosen case is already outside the promise, because such a watcher has lost its Reject signatures
too. Operators who refuse to store labels only cause the fallback. Labels need no signature, since the
channel's hashes authenticate them, and recovery does not block: a restarted challenger plays on
while it asks every peer, and labels that arrive late only add a Disprove.

It costs up to 123 kB sent to each operator for each move, and one sync at each.

## Operators

With every operator challenging, the flood had a margin of 20 against a goal of 25. We suspected the CPU time of 41 challengers on one machine. But only watchers answered early, so no operator could have had over 23.

| Option | Verdict |
|---|---|
| Count only the watcher's moves | It changes the goal, and no node. |
| An operator stores its labels on a quorum too | 1,560 copies of up to 123 kB for each stage, each with a sync. They protect little, because no peer has the operator's channel. |
| **An operator stores them on its own disk and mirror** | Chosen. A lost disk already ends its game. |

This adds one way to lose: an old backup is restored within one move's timeout, and the cheater also replaces that Assert in a reorg. The operator then loses its channel and its bond. No vault relies on that channel.

One run with 13 operators, `--accounts 20000 --transfer-rate 300 --short-windows`, on a shared machine, had a margin of 28. Each Select was sent within 0.27 s of its Assert, of which 0.2 s is the block interval.

The same with 40 operators and seed 84511 had a margin of exactly 25, in one run on a loaded machine. The median Select was sent 0.2 to 0.3 s after its Assert, and the slowest after 0.8 s, which is four of these blocks.
It took 19 minutes, of which about 13 went to the operators' 1,560 channels, and wrote 36 GiB. An operator held 829 MiB: 388 of base blocks, 201 in its replica, and 169 of records.
Opening only the channels against the cheater would save most of that time. We did not, because it changes the workload.

## What it does not gain

A cheater that asserts in the block of the Challenge still takes the first Select down to 23, because
the true trace exists only once the Challenge is final. So do 14 operators that refuse the labels. The
worst case is therefore unchanged. The gain is for the other 35 moves, and against up to 13 operators.

## Found on the way

- **Stored labels must never be replaced by stage.** A watcher with a stale disk would overwrite the
  first witness with the second, which is the one thing that it needs. Copies are added, and removed
  only by the digest of labels that are in a final block.
- **A reorg can remove an Assert for good,** while the cheater asserts the next stage with the selection that
  it has learned. The history of the game therefore comes from the stored labels too.
- **A reorg can move an Assert up to 4 blocks earlier.** The seeded game simulation found that a deadline
  computed from a block that is not final is too late by that much. The node's own
  `min_deadline_margin_blocks` therefore reads 4 below what the final chain shows.
- **A Disprove hashed all 488,625 leaves again** to find its path, which took 0.3 s: more than one block of
  a scenario. The compiler now keeps the roots of subtrees of 1,024 leaves.
