# Rollover stopped after a revoked deposit

Found by a model that did not write the code.

- **Showed as:** after a watcher revoked their late deposits, operators moved no more vaults, and were ready.
- **Cause:** the task waited for the finality of a transaction that could no longer confirm. The genesis stake had the opposite
  mistake: its task ended at the broadcast, so a revoked stake was deposited again only after a restart.
- **Fix:** both wait for the broadcaster's outcome, and deposit again after a conflict.
- **Cost:** none.
- **Test:** `refusing_operator_is_left_out_of_the_vaults_that_replace_its_own`, whose first rollover deposit loses a conflict.
