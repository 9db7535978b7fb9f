# A node that joined from a snapshot counted too few operations

Found by a model that did not write the code, on real processes.

- **How it showed.** Its `/v1/status` had a wrong `operation_count` for ever, also after it had downloaded the whole log.
- **Cause.** A settled ledger has no such count, so the state counted from 0. Nothing verified a peer's count either.
- **Fix.** The log stores the count from which the state started, and the true one once the download closes the gap. Reports
  add the difference. Changing the state itself would also have had to change consensus's speculative states and the snapshot.
- **What remains.** The count may be low until that download ends. A node that jumped under an earlier release keeps its error.
- **Cost.** One row in the log.
- **Test.** `a_watcher_that_has_jumped_counts_the_operations_of_the_whole_log`.
