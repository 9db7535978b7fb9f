# A restarted watcher signed an old committee, and paid a standing watcher's fee

Found by a model that did not write the code.

- **Showed:** a watcher restarted and then failed for good. Only departed operators could approve its successor. On an upgraded network each restart
  also burned 540,000.
- **Cause:** the first renewal used a settlement that was still executing again from its snapshot, and a head that was still empty.
- **Fix:** the first renewal waits for settlement until the next block. A watcher that is still replaying then reads its newest renewal from the base
  ledger, and signs no older committee. A record on its own disk was not enough, because an empty disk lacks it. A member of either ledger pays no fee.
- **Remains:** a watcher that has never renewed has no statement to recover.
- **Test:** `watcher_with_an_empty_disk_finds_its_last_statement_behind_replays_and_forgeries`.
