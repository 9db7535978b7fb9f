# A watcher reported a balance that its own log had spent

- **Found by** a model that did not write the code, with a crash of all nodes before a checkpoint.
- **Symptom.** During forced progress, the watcher answered with the balance from before an account's last receipts. `wallet exit` took
  all of it, so those transfers and a fronted withdrawal failed when they settled.
- **Cause.** The settled ledger answered throughout forced progress, whatever the log held.
- **Fix.** If the head's nonce of an account exceeds the settled one, its queries get `unavailable` while a checkpoint is pending or the rest of
  the log is admissible. A log that can never settle blocks nothing. An operator answers only once it has recovered its journal.
  A replica that starts without a pending checkpoint answers for no account until that settles: a model that reviewed the fix repeated the fault with a deleted replica.
- **Cost.** That account's exit waits for up to `availability_window`.
- **Remains.** A recipient's settled balance [can lack its unsettled credits](bug-settled-balance-omits-credits.md).
- **Test.** `forced_progress_reports_no_balance_that_the_unsettled_log_has_spent`.
