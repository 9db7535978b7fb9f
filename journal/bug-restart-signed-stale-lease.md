# A restarted watcher signed an old committee, and paid a standing watcher's fee

Found by a model that did not write the code.

- **Showed:** a watcher restarted and then failed for good. Only departed operators could approve its successor. On an upgraded network each restart
  also burned 540,000.
- **Cause:** the first renewal used a settlement that was still executing again from its snapshot, and a head that was still empty.
- **Fix:** the watcher stores the newest committee that it has signed, and never signs an older one. Its first renewal waits for settlement until the
  next block. A member of either ledger pays no fee.
- **Cost:** one small write for each renewal. A watcher with an empty disk and a long replay still signs an old committee until it has caught up.
- **Test:** `restarted_watcher_signs_no_older_committee`.
