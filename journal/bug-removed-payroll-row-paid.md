# A row that was removed from a payroll was paid

- **Found by:** A model that read the code.
- **How it showed:** An interrupted payroll was replaced by its first rows, and a delayed submission paid the rest. An unfunded payroll could not be ended.
- **Cause:** The replacement had the same nonces and hash chain, so the old signatures continued it.
- **Fix:** Such a replacement, and `wallet cancel`, first use the next nonce for a transfer to the wallet itself.
- **Cost:** One `transfer_fee`. An account with less than 11 cannot cancel. Era 1 takes one free transfer for each signed row.
- **Test:** `check_payroll_replaced_by_prefix` and `check_unfunded_payroll` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
