# The lease alert fired for a healthy watcher that had left

Found by a model that did not write the code.

- **Showed as:** `tovana_lease_remaining_blocks` fell by 1 a block while a retired watcher renewed. A standing watcher had no such metric.
- **Cause:** it read the ledger's `last_seen`, which only a seated watcher's renewals update.
- **Fix:** in era 2 it reads the registry. In both eras it is absent when no lease is due.
- **Cost:** none.
- **Test:** `lease_end_follows_the_renewals_of_every_kind_of_watcher_that_needs_them`.
