# Nodes with an exported network file could not reach a former genesis member

Found by a model that did not write the code.

- **Showed as:** such a node had no channel against the leaver, got no Release for its vaults, and could not consent to an upgrade.
- **Cause:** the file lists only seated members, and the ledger has no endpoint of a genesis member that never announced.
- **Fix:** `member leave` first announces the address in the node's own file. A member that has lost its seat does so by itself.
  Listing former members in the file was rejected, because wallets count its nodes toward `f + 1`.
- **Cost:** one operation. In era 1, a genesis watcher that left with an earlier release still needs `member announce`.
- **Test:** `operator_takes_everything_out_and_its_report_reconciles_in_era_2`.
