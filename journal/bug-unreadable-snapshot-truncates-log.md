# One failed read of the snapshot truncated the log

Found by a model that did not write the code, on real processes.

- **How it showed.** After a past outage, one `EIO` on `replica/snapshot` cut the log at the old resumption. With the
  operators gone, a receipt was lost.
- **Cause.** Any error made the start ignore the snapshot. The replay from genesis then lacked the resumption's ledger. The
  files of that ledger, of proposals and of equivocations were ignored in the same way.
- **Fix.** A failed call ends the start, for all four files. If the snapshot is really corrupt, the replica
  [retains a copy of the log](retained-logs.md) before it truncates, and the guard settles from that copy.
- **Cost.** The copy shares the log's tables, and keeps them on disk until a later block has settled.
- **Tests.** `no_failed_call_at_the_start_of_a_watcher_loses_a_block`,
  `a_log_that_cannot_be_replayed_remains_readable_for_the_guard`.
