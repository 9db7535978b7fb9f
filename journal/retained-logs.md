# Retained logs, and the guard's record of custody

## Problem

Recovery assumed that peers can supply whatever a replica gives up. With the operators gone, the watcher's log is the last
copy. And a replica with an empty log looked like one that had signed nothing, so the guard sealed.

## The record

| Option | Result |
|---|---|
| The guard stores each statement before the replica signs it | A second process and a second sync for every receipt. Not built. |
| The guard stores the end once a second | Selected. It adds nothing to a receipt. |

The record can lack the last second. That matters only if the recorded log has settled and the signed one has not, and
settlement takes 26 blocks at least.

The record must shrink after a fork or a takeover, or a faulty quorum could delay every exit by 30 days for free. The log's
length cannot tell those from a loss. So the log counts its rollbacks, in the batch that truncates it, and a higher count
replaces the record. Settlement's list of takeovers does the same for a replica that has lost its log. A first idea was to
store the revoked statement. An old revocation of a longer log would then have excused a later loss.

## A log that cannot be executed

| Option | Result |
|---|---|
| Ask the guard for the resumption's ledger during the start | It repairs one cause. A gap, or a corrupt old table, still loses the end of the log. |
| Refuse to start | The node never recovers by itself, although peers usually have everything. |
| Retain the log, and let the guard read it | Selected. The guard already settles from a copy of a silent replica's log, with no ledger state. |

A corrupt log has no known length, so "peers have supplied as much" cannot be measured. The replica deletes it once a block
from after its start has settled, and its log has no gap. Each retained block is then in the log, or can never settle.

## Costs

- A watcher that loses its log while all operators are gone delays exits by up to 30 days. Before, it sealed on time and
  voided the receipts. It cannot know whether the lost segments held any.
- A node that signs custody writes its guard's database once a second.

## The limit of 30 days stays

A watcher that cannot pay for its data posts still seals over its own custody after 30 days. Waiting for ever would not
protect the receipt, since any operator may seal from then on. It would also let a quorum that outbids those posts block all
exits for good, and the watcher cannot tell that quorum from full blocks. The remedy is in the bids for the posts.
