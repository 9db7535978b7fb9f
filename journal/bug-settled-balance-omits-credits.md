# A settled balance omitted credits that had receipts

- **Found by** a model, by reading the [fix for debits](bug-settled-balance-already-spent.md).
- **Symptom.** After a crash of all nodes before a checkpoint, the watcher reported 0 during forced progress for a payee with a receipt for 400.
- **Cause.** The node compared only the nonces of the head and the settled ledger.
- **Fix.** With equal nonces and a higher balance in the head, the account routes answer `unavailable` while that log can settle. Anyone can credit an
  account, so a faulty quorum could thereby block an exit for good. The check therefore ends `1.25 W + D` blocks after the node's start.
- **Cost.** That account's `balance` and `exit` wait for the checkpoint: `availability_window`, and at most 1,380 blocks after each start.
- **Remains.** The comparison misses a credit if a forced import has also changed the account, or if the node was paused or cut off and did not restart.
- **Tests.** `forced_progress_reports_no_balance_that_the_unsettled_log_has_spent`. `unsettled_credit_is_detected_after_a_forced_exit` is expected to fail.
