# A backup or a second device repeated stored work of era 1

- **Found by:** A model that did not write the code, on real processes. The last two cases came from reading the code.
- **How it showed:** `resume` in a backup paid a transfer that the original had finished with a later nonce, and paid a cancelled payroll.
  It also paid a row that another device had corrected, or had paid with an earlier nonce.
- **Cause:** Era 1 has no salt and no reference, and the wallet took "no proof of a repeat" for "no repeat".
- **Fix:** A row stores the nonce that it has lost. An equal transfer since then drops a single transfer, or a row in Python, with an error.
  A payroll stops at any transfer since its first nonce that its directory did not make, to a payee that is due or to the wallet itself.
  `cancel` always makes such a transfer.
- **Cost:** A read of the history since the lost nonce. An unrelated payment from another device can stop a payroll, which then needs `cancel`.
- **Test:** `backup_repeats_no_ended_work_of_era_1`, `test_backup_of_era_1_repeats_no_row_that_has_a_later_nonce`.
