# A lasting flood of deposit requests could block a renewal of era 2

Found by a model, by reading.

- **Showed as:** with 256 unfunded vaults at each of 40 coordinators, a renewal needed more than 8,192 sweeps, and did not start.
  Funded deposits counted too, until their credit had settled.
- **Cause:** the cap on unfunded vaults is for each coordinator, and deposits paused only once an attempt had started.
- **Fix:** if pending deposits are the only obstacle, the coordinating watcher assigns no permit and certifies no vault until they
  are credited or revoked. It decides from its own inventory, so no other participant's report can prolong that.
- **Tests:** `unfunded_vaults_of_all_coordinators_fit_in_one_renewal`, `flood_of_deposits_is_paused_until_a_renewal_has_committed`.
