# An independent check of the gateway, links and the archive

A model that did not write the code listed the manual's promises for the new parts, and recorded what clients sent and got back on small devnets
of era 3 under faults. A checker that shares no code with the nodes compared the record with the ledger's final statement. Each payment had a
unique amount, by which the checker found it. It found one wrong answer, and no lost money.

Ten clients created, repeated, changed, cancelled and read the gateway's identifiers. Wallets raced to collect and cancel each link, two of them
with one account. Two directories of one account paid each request at once. Other clients paid the company and its customers, and read old receipts,
histories and statements from random nodes. The webhook's receiver refused one delivery in ten. The nodes had short windows, an archive window of
10 blocks and chunks of 32 segments, and ended each run with 169 to 271 archived files each.

## Runs

Each run had one watcher, about four minutes or less of load, and three shared cores.

| Build | Operators | Faults | Identifiers | Gateway calls | Wallet commands |
|---|---|---|---|---|---|
| An earlier release build of this landing | 4 | 13: kills and pauses of the gateway, of operators and of the watcher; a kill of all; a restored backup, a lost database, a second copy, an empty disk | 1,049 | 3,588 | 624 |
| The same | 7 | 19: those, no quorum, and corrupt or truncated archive files | 1,452 | 5,047 | 885 |
| `8343330a`, debug | 4 | 18: mostly a fault of the gateway during one of the nodes; the watcher alone; corrupt archives | 1,279 | 4,381 | 803 |
| The same | 7 | 10: two total outages of 650 blocks, where `inclusion_timeout` is 480; exclusions; corrupt archives | 800 | 2,720 | 419 |
| The same | 4 | 13: an outage of all operators with a seal, forced progress and exits; restores, lost databases and second copies | 659 | 2,869 | 349 |

The runs had 73 faults, of which 5 were only a kill for a backup. The 5,239 identifiers were 3,947 payments, 499 batches, 514 links,
177 withdrawals and 102 deposits. Of the 3,080 wallet commands, 466 were killed.

## Promises

| Promise | Checked on | Result |
|---|---|---|
| An identifier pays once, also with another body, after a restore and at a second copy. | 5,239 identifiers; the base payments of 177 withdrawals | Kept |
| `paid` is on the ledger, `failed` is never paid, and neither changes. | Every answer and event of 4,998 ended payments, and each row of a batch | Kept |
| A request that gets only statuses from 400 to 499 pays nothing. | 475 bodies | Kept |
| Each incoming payment and each ended payment reaches the webhook, with a valid signature. | 3,748 and 4,998; 15,987 deliveries | Kept |
| An event is true, and has one `id` across restores and copies. | 8,869 events | Kept |
| Sweeps and cancelled links have no `incoming.received` event. | 7,596 deliveries | **Broken for links** |
| A customer's balance is swept, and a reconciliation equals the statement. | 299 customers; 5 reconciliations | Kept |
| A link pays once, and at most one collection succeeds without `is_repeat`. A failed collection or cancellation gets nothing. | 613 links, 1,226 results | Kept |
| A funded link's `PUT` and `GET` return its secret. | Only at the end of each run | **Not after a restore** |
| An account pays a request once, and `request lookup` finds it. | 205 requests | Kept |
| Old receipts, histories and statements are right or `unavailable`, also with a corrupt archive. | 3,272 receipts, 1,014 histories and 962 pages; 758 corrupted files | Kept |
| All nodes end with the same statement, and it holds each receipt at its position. | 31 nodes, 3,551 receipts | Kept |
| After a kill of every node, the watcher alone serves the last receipts. | 3 kills, 20 receipts each | Kept |
| A dead operator is excluded, and returns. | 3 times | Excluded in 0.8 to 0.9 s, and back 4 to 9 s after its restart |
| An outage reorders no receipt, and receipts resume. | 2 total outages, and 1 with forced progress | Kept; resumed after 9, 13 and 15 blocks |

`tovana bench` added 9,200 transfers, of which 184 timed out, all in the two runs with long outages. `tovana audit --partial` and `tovana check` replayed
both ledgers of each run, and found no violation. They skipped the balances of accounts, which the benchmark alone does not explain. When payments were
removed from or repeated in the statement of one run, and deliveries were removed from its record, 11 more of the checker's checks failed.

## Finds

| Find | State at `8343330a` |
|---|---|
| A gateway that has no record of a link reports the link's cancellation as `incoming.received`, with no `customer_id` and the reference "cancels a payment link". So a company can book its own refund as income. This follows a restore or a lost database, and happens at a second copy: 123 such events, in all five runs. The gateway recognizes links only by its own database. To reproduce it, create a link, cancel it, stop the gateway, delete `gateway.sqlite3*`, start it, and list the events. With the database kept, there is no such event. | Fixed after these runs: a cancellation's reference ends in a tag that only the account can compute |
| `GET` of a funded link that the gateway's database lacks answers `open`, with no `link`. It showed twice, when the client repeated its `PUT` with another amount and got 409. A repeat with the right amount returns the secret. | Documented since |
| Cancelling an open link or batch that the database lacks gets 422 `invalid_operation`. The message says to repeat the `PUT` first. | Intended, and documented since |

## Alarms that were not faults of the system

- A `PUT` that follows the cancellation of an unused identifier can answer `open` with the amount 0 and `is_cancelling`. It pays nothing.
- `wallet verify` refused the receipt files of the first two runs, which the test had written in the wrong format. Those of the later runs verified.

## Not checked

Power loss, partitions, a full disk, reorgs, lying nodes, takeovers and `incoming.dropped`, 40 operators, the default windows and high load. Tokens' limits, TLS,
joint accounts, the replay of events, `link exit` and `link list`. S3, two copies of the archive, a dispute over archived data, and the data of earlier releases.
Prefixes, a faulty watcher's seal, and the exclusion of a slow leader. The checker verified the Merkle proofs of old receipts, but not their votes or custody signatures,
and it did not record which reads came from the archive. The corrupted files were put back 5 s after their node's restart.
