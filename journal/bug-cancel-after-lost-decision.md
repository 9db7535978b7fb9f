# `upgrade --cancel` aborted nothing after a lost record

Found by a model that did not write the code, on processes.

- **Showed:** an operator signed a commit, and lost that record. `--cancel` exited 0, and the commit confirmed.
- **Cause:** only the record named the coin whose spend aborts the commit.
- **Fix:** with no record, the node finds its coins on the base ledger. It spends those that the running process did not create, and waits until
  settlement shows whether a commit won.
- **Cost:** after a restart, `--cancel` pays a base fee and takes 6 blocks, even if nothing was signed. It needs the base ledger.
- **Test:** `cancel_spends_the_input_of_the_commit_after_a_lost_disk`.
