# One read error discarded a log with receipts

Found by a model that did not write the code, on real processes.

- **How it showed.** One `EIO` at a watcher's start renamed its intact log, and a second one deleted it. With the operators
  gone, the watcher sealed, and a receipt never settled. One such error at every node halted the ledger.
- **Cause.** `EIO` from any call counted as corruption. The guard took the new, empty log for settled custody.
- **Fix.** `is_damaged_file` is the one place that tells damage from a failed call. A failed call ends the replica, and the
  guard starts it again. Damage must show in two attempts, because the library reports some failed reads as damage. A damaged
  log gets a name of its own, and [stays until peers have replaced it](retained-logs.md).
- **Cost.** A bad sector that the start reads no longer heals by itself. The replica keeps restarting until its owner moves
  the log away. A damaged log is opened twice.
- **What remains.** A journal with a damaged record is cut there, by the library or by `repair.rs`, and no copy of the
  rest is kept. The guard's record still withholds the seal.
- **Tests.** `no_failed_call_at_the_start_of_a_watcher_loses_a_block`,
  `each_damaged_log_is_retained_until_a_later_block_has_settled`.
