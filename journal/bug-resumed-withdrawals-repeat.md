# A resumed withdrawal paid a row that another device had paid

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `resume` paid a row again after another device's `exit`, while a watcher lagged, or as the second part of a split row.
  Python compared nothing. A node could post
  a row that the wallet had reported as dropped.
- **Cause:** The comparison was part of the CLI, read only the log, knew no keys of later parts, and took the faster of two answers. Dropping a row left its signature valid.
- **Fix:** `Wallet::follow_run` serves both. It reads posted and executed exits too, and asks the watchers alone only if too few operators
  answer. It uses a dropped row's key for a transfer to the wallet itself, and the row is unfinished until that has executed.
- **Cost:** A statement read at each comparison, and 110 in fees for a dropped row that no lock stops.
- **Test:** `check_row_withdrawn_by_exit`, `check_lagging_watcher` and `check_dropped_row` in `different_commands_for_one_row_pay_it_once`;
  `test_stored_row_that_another_host_has_corrected_is_dropped`.

A model that did not write the code found two bugs in that fix:

- A dropped row that no quorum could revoke blocked `exit`, which posted the row once the history was unreadable. The drop was not stored.
  The CLI now stores it, and the next `exit` skips the row. Test: `exit_skips_a_dropped_row_that_no_quorum_can_revoke`.
- Python paid a row twice if another version of the batch gave it another slot, because the comparison ignored each withdrawal with a part's
  terms. It now ignores only those with a paid part's terms. Test: `test_row_with_another_slot_on_another_host_is_paid_once`.
