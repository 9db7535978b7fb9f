# A watcher can hold Rejects for the vaults of an upgrade (open)

Found by a model, by reading. Not reproduced on processes.

- **Shows as:** a cosigning watcher proposes batches far ahead to nodes of `fd3505e`. After the upgrade, its channel of era 1 can
  reject true Claims on new vaults with those indexes.
- **Cause:** that release answered a proposal with Rejects, and stored its indexes only in the next round. `first_vault_index`
  follows the stored indexes.
- **Fix:** none was tried. Only the highest valid index, over 1,310,720, is a safe start. Channels prefetch Rejects from index 0,
  so each would then need over 80 MB, unless the prefetcher and its backups learn to skip the gap.
- **Test:** `new_vaults_are_above_every_index_that_a_watcher_could_propose_in_era_1`, expected to fail.
