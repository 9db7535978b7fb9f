# One abandoned deposit stopped all deposits of a quiet network

- **Found by** a model that did not write the code, which let the base ledger drop a registered deposit.
- **Symptom.** `certificate_lifetime` blocks later every node was unready with `MissingGraphs`, and the watcher signed nothing.
- **Cause.** The guard fetched the head's vaults again only when `next_vault_index` or `vault_total` changed. A cancelled
  registration changes neither, so the guard kept that vault, pruned its graph, and took the graph for lost. The
  registration of a lower index changes neither too.
- **Fix.** The guard also fetches the vaults after each import, so the copy is at most one base block old, whatever has changed.
- **Rejected.** A count of registrations, because it would again list the kinds of change.
- **Cost.** One more fetch of up to 6,144 vaults from the node's own replica for each base block, and at most four a second.
- **Tests.** `vaults_are_fetched_after_each_import_although_no_total_changes`.
