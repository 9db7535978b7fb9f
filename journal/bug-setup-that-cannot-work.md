# A wrong role or an impossible stake was accepted, and the node was ready

Found by a model that did not write the code.

- **Showed as:** an operator that joined later ran as `tovana watcher`. A genesis whose stake exceeds 64 vaults never opened.
- **Cause:** the role was compared only with the network file. Nothing related the stake to a deposit's limit, and a failing
  stake deposit only restarted its service.
- **Fix:** the duties `role` and `stake_deposit`. `genesis assemble` refuses such a stake, and a capital below a watcher's stake, bonds and reserve.
- **Cost:** none.
- **Tests:** `role_must_be_that_of_the_ledgers_record`, `assemble_refuses_foreign_files_and_a_genesis_that_cannot_open`.
