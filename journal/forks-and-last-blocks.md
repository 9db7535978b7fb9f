# Leaving a fork, and keeping the last blocks

## A fork that does not settle

A replica followed the first log that a quorum showed it, for ever.

| Option | Result |
|---|---|
| Exit, and start from an empty directory | Not built. A quorum could then restart a watcher at will. |
| Continue from settlement's state | Not built. A checkpoint lacks the preimage of its state root and the headers before it, so the node could serve no receipts or peers. |
| Stop the tasks, truncate the log, and start them again, as soon as the fork shows | Failed. In the colluding quorum's test no replica follows the settled log. Operators committed their fork again from their journals, and the nodes rolled back 337 times. |
| The same, but only once a peer follows the settled log, and vote only after reaching it | Chosen. |

## The last blocks before an outage

When all operators died, an audit found 191 acknowledged transfers that no watcher held. The figures
below are estimates for 40 operators at 3,000 transfers a second, where the log grows by 0.45 MB/s.

| Option | Extra traffic for a watcher | Result |
|---|---|---|
| Every operator relays every block | 18 MB/s | Not built |
| Each leader sends its blocks, and every operator sends each certificate before its receipts | 2.6 MB/s | Not built. It needs no client, but still races with the receipts. |
| Each leader sends its blocks, and a receipt supplies the certificate | 0.45 MB/s | Built first. One leader could withhold a block, or stream a false body, and strand all later receipts. |
| Voters announce digests, and the watcher requests what it lacks | 0.5 MB/s | Not built. The request takes longer than the receipt, and liars can stall it. |
| Each voter sends one of 40 shards before its vote, of which 14 suffice | 1.7 MB/s | Chosen. It needs no round trip, and the watcher decodes nothing until it needs the blocks. Each operator codes each block while a watcher subscribes; the cost at full load is not measured. |

## Withheld batches

Naming only acknowledged batches would delay each operation by a round trip, or put the newest ones in the
proposal. A quorum of acknowledgments also shows only that 14 honest operators have the batch. Reports of a missing
batch from more than a third give the same bound after one slow block for each leader, and cost nothing while
all are honest. Only the reports were built.
