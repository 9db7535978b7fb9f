# Two versions of a keyed file gave one row two keys

- **Found by:** A model that did not write the code.
- **How it showed:** A row that another device had withdrawn kept a valid signature. Python paid a row twice if its batch had an equal paid row.
- **Cause:** An unexecuted row's key depended on its rank among its destination's rows, and all later versions of a batch shared one lock owner.
  Only a search of the history told that two keys were one row.
- **Fix:** Under the user's key, a row's key depends on its own terms, so the ledger pays it once. Each version takes a new lock, so of two that
  are signed at once only one executes. A row counts as repeated only under its own key; any other match is revoked.
- **Review:** Another model saw that a correction no longer took the slot of an unexecuted row. A lock's owner is the digest of its version's
  rows, so the wallet can tell that one is partly executed, and then refuses any other.
- **Cost:** One record for each version. A changed amount is found in the history, and no longer in a record.
- **Test:** `check_row_of_two_later_versions`, `check_corrected_later_version` and `check_partly_executed_version` in
  `different_commands_for_one_row_pay_it_once`; `test_stored_row_that_equals_a_paid_row_is_paid_once`.
