# A member's money and its alerts

## Problem

No command moved a node's stake, earnings or coins out. An operator that had fronted 517 million saw "No operations"
in its history. A leaver spent its released stake on more vaults. The alert rules had only met invented series.

## Taking coins out

| Option | Result |
|---|---|
| A wallet on the node's seed | It would race the broadcaster for coins, and knows no duty. |
| A post | The broadcaster funds a post anew after a reorg, so it could pay twice. |
| A transaction with a fixed txid | Chosen. It survives a restart, and a move can still take its coins. |

A node with no duty pays the fee in the transaction itself, because no coin is left for a child.

## The report

A journal of the node's own would be lost with its disk, and would miss what a thief spends. So the report replays
both ledgers. The capital comes from their present state instead, which makes `unexplained` a check and not a plug.
`stake_losses` is a plug: charges against a stake have no statement entry. The cost is that each report reads the whole
history, which was measured only on histories of about 3,000 blocks.

## Alerts in a real Prometheus

One scale does not work. At 200 ms a block, `for: 2m` is shorter than a restart. At 15 s, a day takes 6 hours. So the
server loads the rules at both scales. The healthy day skips ahead only while no page is pending at 15 s a block. A
fault's alert must become pending with no further block, so slowness cannot use up its time.

Writing the test changed two rules:

- `DeadlineMargin` fired at 15 of 30 blocks, so any scrape delay left less than half. It now fires at 18.
- `Forked` read a gauge that a replica clears as soon as it has rolled back. It now also reads the rollback counter.

`Forked` and `ForcedProgress` report what has already settled, so the test counts their time from then.
