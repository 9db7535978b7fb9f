# `nonce_used` did not say that the other exit was paid

- **Found by:** A model that did not write the code.
- **How it showed:** In era 1, a restored wallet repeated a posted `exit`. The first exit was paid, and the command said only "another operation has
  used nonce 1". A user who then repeated an `exit AMOUNT` would pay twice.
- **Cause:** Both exits have one nonce, so the ledger rightly refuses the second. The error was the same as for a nonce that a transfer has taken.
- **Fix:** The error says that a paid withdrawal has the nonce, and that it may be the same payment. The code stays `nonce_used`.
- **Test:** `check_exit_paid_by_other_directory` in `backup_repeats_no_ended_work_of_era_1`.
