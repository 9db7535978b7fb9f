# Resuming without the old quorum, and what else a lost operator costs

All options here were compared by reasoning. Only the chosen ones were built.

## Problem

Only the old committee could name the next, so 14 vanished operators of 40 halted the side ledger for good. Era 2
first let the ledger's committee checkpoint during forced progress. No replica could produce that checkpoint: the
survivors had no agreed last block, no unused epoch, and a head ledger that may name another committee.

## Options

| Option | Why not, or why |
|---|---|
| A first block that carries the longest old certificate | A consensus problem inside a consensus round, and a watcher's longer log takes no part. |
| Any majority may take over, judged from the base ledger alone | It lowers the cost of seizing the chain from 27 operators to 21, and a slashed quorum keeps it. |
| Override `next_committee` when a checkpoint settles | It voids honest checkpoints after a rollback. |
| A takeover that the schedule makes by itself | After an outage of every node, it abandons blocks that the returning operators hold. |
| **A signed takeover of the settled log** | Chosen. Checkpoints already select the longest certified log, so the header is a function of settlement and needs votes but no agreement. |

- **The committee is that of the last settled import.** Settlement's ledger and the importing ledger are at different
  heights, and must give one verdict. Both have executed that import.
- **The rule on voters applies only once the names differ.** Otherwise two rotations within one window would stop
  honest checkpoints.
- **Epochs and heights jump.** Empty blocks never settle, so nobody knows how far the old committee got. Reusing an epoch
  would make honest operators vote twice.
- **Imports settle by height.** The head took a Claim for false if only a forced import backed it, slashed its honest
  claimant, and so named another committee than settlement.

## Double votes

A restored disk looks like an intact one, and lying peers can hide the lost vote ([double-vote-guard.md](double-vote-guard.md)).
Waiting for a later finalization never ends when all operators restart. So no start-up check rules a double vote out, and the
slashing rule must.

| Option | Why not, or why |
|---|---|
| Slash any two conflicting votes | One liar that kept an old vote slashes an honest operator after a restore. |
| An operator announces its restart, which excuses some views | A cheater announces one too. |
| **Slash two finalize votes, or more than a third in one view** | Chosen. Neither happens to an honest operator while liars and lost journals together are at most 13. |

So a lone operator that notarizes twice, or nullifies and finalizes, keeps its stake. It cannot cause a fork, and the
evidence is still published. Replicas report only the pairs that they receive, and do not compare two logs' certificates.

## Repaying posters

| Source | Why not, or why |
|---|---|
| The price, paid to the checkpoint's poster | That is the withholding quorum. |
| The price, held until the data is posted | No base script can check that. |
| The demanding watcher's stake | A quorum withholds, posts late, and collects from the honest watcher. |
| The fee account, for every demand | A post is priced at four times the fees of its transfers, so a watcher and one operator would take all fees. |
| **The fee account, up to half of a burned price** | Chosen. A free demand stays unpaid, at the market rate. |

## Measured

`tovana scenario quorum-loss --small --seed 1`, one run of a debug build on a loaded machine: 3 of 7 operators were killed, and
receipts resumed after 605 blocks with an `inclusion_timeout` of 480. The checker found all 574 receipts. The default windows
give about 3,080 blocks by arithmetic; 40 operators were not run.
