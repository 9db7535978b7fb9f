# A watcher can hold Rejects for the vaults of an upgrade (open)

Found by a model, by reading. Not reproduced on processes.

- **Shows as:** a cosigning watcher proposes batches far ahead to nodes of `fd3505e`. After the upgrade, its channel of era 1 can
  reject true Claims on new vaults with those indexes.
- **Cause:** that release answered a proposal with Rejects, and stored its indexes only in the next round. `first_vault_index`
  follows the stored indexes.
- **Attempt:** only the highest valid index, over 1,310,720, is a safe start. With that start and a higher limit, the one run of
  `resumed_devnet_upgrades_then_renews…` was stopped unfinished after 170 s on a loaded machine, and the change was undone. By reading, each channel then
  prefetches over 80 MB of Rejects, and `member report` looks up every skipped index.
- **What a fix needs:** both must skip the gap, and so must the backups of pages. That is not enough. An aborted attempt has stored its
  reservation, so era 1's next deposit would leave the same gap, which its frozen ledger cannot record. So attempts also need
  their own highest reservation, on disk and in the recovery from peers. None of that was built.
- **Test:** `new_vaults_are_above_every_index_that_a_watcher_could_propose_in_era_1`, expected to fail.
