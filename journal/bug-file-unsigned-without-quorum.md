# `withdraw --file` signed nothing without a quorum

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** The command failed with `unavailable`, so no row became a forced exit. So did any keyed withdrawal after a watcher's restart.
- **Cause:** It reads earlier exits from the statement, and a node serves one that ends now only if it has a recent block.
- **Fix:** With no recent root, `list_executed_exits` ends the statement at the nodes' last block. A new key needs no statement or history.
- **Cost:** None.
- **Test:** `restored_wallet_finds_an_unimported_exit_and_signs_files_without_a_quorum`.
