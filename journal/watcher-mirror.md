# A watcher's disk, when every peer is hostile

## The problem

P3 needs one honest watcher and lets all operators collude. But the watcher's backups were on those
operators. After a lost disk it could get back neither its Reject signatures nor its channels, and it
took its vault index floor from the first 27 operators that answered.

Writing the test showed a third loss that no review had listed. Operators must serve a checkpoint's
data only while it can be demanded. A watcher with an empty disk executes settlement from genesis, so
without the old log it cannot judge a Claim or make a Select, whatever signatures it holds.

## Options

| Option | Verdict |
|---|---|
| Copies on other watchers | They exist. A sole watcher has none. |
| Copies on the base ledger | 5.5 kB a vault and 3.7 MB a channel would fit. The log, at up to 48 GB a day, would not. |
| Skip to the highest index that could have been reserved | Provably safe, but that bound starts at 1,310,720, and every channel prefetches a signature for each skipped index. |
| Wait `certificate_lifetime` after an empty start, until every hidden certificate has expired | Two days with no deposits, and a new watcher cannot tell itself from one that lost its disk. |
| Publish an index ceiling with each lease renewal | Safe for stale disks too. It needs a new tag, limits bursts, and does nothing for the Rejects. Not built. |
| A second directory that the watcher's owner controls | Chosen. |

The mirror holds one checksummed file for each record. A second redb file would need a lock that
network file systems do not always honour, and cannot be copied while it is open.

Spare channels are left out. Loans are not mirrored, so a restored spare could be lent twice.

## Without a mirror

The loss cannot be undone, so the watcher only avoids making it worse. It takes its floor from its own
settlement. It stops signing while a live vault has no graph, because balances are fungible and a
new deposit would join a pool that nobody protects.

## What the tests found

`a_watcher_wins_through_crashes_and_the_loss_of_its_disk` failed once during this work. The challenger
looked for guilty claimants only when settlement advanced, and a channel that a peer restored after
the last block waited for the next one. Both parties now also wake when a channel is added.
