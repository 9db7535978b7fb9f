# A restored watcher never revoked its permits

Found by a model that did not write the code, on real processes.

- **Showed:** a deposit was registered and abandoned, and the watcher then lost its disk and mirror. The vault stayed registered, and locked three
  quarters of the stake of each signer that left.
- **Cause:** only local records named the permits, and a cancellation needs a spent input.
- **Fix:** the watcher finds its permit in the recovered graph of each registered vault, and revokes it one lifetime later.
- **Remains:** a certified deposit that was never registered keeps its permit. It locks nothing, and wallets fund only registered vaults.
- **Test:** `watcher_that_lost_its_disk_and_mirror_revokes_a_registered_permit`.
