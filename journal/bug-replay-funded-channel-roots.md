# A restored node locked a channel bond against a slashed member

- **Found by** a model that did not write the code, on separate processes.
- **Symptom.** An operator that was restored from its key file had one more bond than channels. A former operator kept such a bond after its stake had returned.
- **Cause.** The node funded roots while settlement replayed, from a ledger in which the claimant was innocent and the leaver seated. It never closed a primary root against a guilty claimant, even one with no channel.
- **Fix.** It funds roots only once settlement has passed the height at which the process started, and lags by at most `select_timeout`. A root with no channel closes once either party has left and no vault can name it, which also returns the bonds that are already locked.
- **Cost.** A new or restored node opens its first channel after its replay.
- **Tests.** `restored_watcher_funds_channel_roots_only_after_its_replay` and `primary_root_is_closed_only_if_no_vault_can_rely_on_it`.
