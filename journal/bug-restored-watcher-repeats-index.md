# A restored watcher could sign a live vault's index again (partly open)

Found by a model that did not write the code, by reading.

- **Showed:** a watcher started from an old copy of its disk and mirror, and signed while it replayed settlement. A colluding quorum could hide its
  later vaults, and have it store a second graph under the index of one.
- **Cause:** only an empty disk made a watcher execute settlement first. A stale one looked current.
- **Fix (era 2):** the disk holds the height of the last renewal. If the base ledger has a later one, the watcher executes settlement before it signs,
  and skips every registered index.
- **Cost:** deposits wait for that replay, also after a second restart within one `lease_renewal_interval`.
- **Open:** a vault that has not settled, or a copy that is newer than the last renewal, if every peer hides it. Until the deposit confirms, no
  record outside the lost disks differs from a history in which the watcher never signed. A surviving mirror prevents it.
  A fix exists, and was not built: each renewal could publish a ceiling on the indexes, and a restored watcher start above it. A ceiling that admits a burst
  leaves a gap in the indexes, which [every channel would prefetch](bug-unrecorded-rejects.md). The hidden vault's graph stays lost either way.
- **Tests:** `disk_is_stale_unless_it_has_the_last_lease`. `restored_watcher_repeats_no_index_that_every_peer_hides` is expected to fail.
