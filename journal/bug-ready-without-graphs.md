# Restoring the nodes in turn lost presigned transactions

Found by a model that did not write the code, on real processes.

- **How it showed.** With 500 vaults and 100 ms round trips, each node was erased once the last was ready. Up to 289 of
  495 batches ended on no node.
- **Cause.** Recovery failed its duty only after it had tried every fetch, and its first scans ran before the ledgers
  listed any vault. The wait for channel backups ended after 10 s, applied only to an empty disk, and left out the
  node's own channels. Sweeps and the replay before a snapshot had the same gap.
- **Fix.** [One place decides](complete-copies.md) that every copy is complete. Graphs count only after a scan of the
  current ledgers, and four fetches run at a time.
- **Cost.** A restored node is ready later, and every start exchanges lists of backups with each peer once more.
- **Tests.** `erasing_every_node_as_soon_as_the_last_is_ready_loses_nothing` and
  `an_exchange_outlasts_timeouts_while_backups_arrive_and_ends_when_they_stop`.
