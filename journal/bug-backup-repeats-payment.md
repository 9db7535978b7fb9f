# `resume` in a backup repeated work that had ended

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** It paid a transfer again that the original had finished with a later nonce, and paid a cancelled payroll.
- **Cause:** A transfer that had lost its nonce was signed again with no search. A cancellation did not name its payroll.
- **Fix:** A resumed transfer searches the skipped nonces for its salt. The cancellation's reference names the stored payroll, whose search refuses it.
  Era 1 has no salts or references, and [needed another fix](bug-backup-repeats-era-1-work.md).
- **Cost:** A read of the history for a resumed transfer that has lost its nonce.
- **Test:** `check_copied_directory` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
