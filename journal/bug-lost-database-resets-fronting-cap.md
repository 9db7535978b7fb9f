# A lost `node.redb` resets the fronting cap (open)

Found by a model, by reading.

- **Shows as:** an operator that has fronted half of its capital, and loses the file before that settles, fronts half of the rest.
  It loses those coins only if a quorum forks.
- **Cause:** only that file holds the unsettled Payouts and the recent losses.
- **Fix:** not attempted. The node could read its own Payouts from the base ledger, and compare them with the settled credits.
- **Test:** `fronting_cap_survives_the_loss_of_the_stored_payouts`, expected to fail.
