# An upgrade of 40 operators paused receipts for 48 s

Found by one run of `tovana scenario upgrade --seed 77341`: a release build of `9050148`, on 32 otherwise idle cores. It was the first at that size.

- **Showed:** 170,981 of 410,302 transfers timed out, all of them after the commit, and 139 of 144 withdrawals were paid.
  The other five were never signed, because no node answered their wallets for 30 s. No money was lost.
- **Cause:** every guard and replica restarted within 0.1 s of the others. With 2,000,000 accounts each, the guards took 7 s to load,
  the replicas 22 s more, and consensus 3 s. The first receipt came 14 s after that.
- **Fix:** a replica outlives the `exec` of its guard, and reads the rules from its state. The operators' guards restart one after another.
- **Found in that fix** by a model that did not write it, and corrected: a restarted guard got its fronting offers up to 5 blocks late,
  and a guard that waited for its turn reported that upgraded peers had not consented.
- **Test:** `replicas_run_through_two_upgrades_and_stay_supervised`, `guard_reports_its_turn_to_restart_and_then_gets_its_offers_again`. The same scenario and seed [passed](../docs/results.md) on `0e1ef87`.
