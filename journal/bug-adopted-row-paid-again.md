# A row that a name had adopted was paid again

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `--name` with `--from-nonce` counted an earlier payment as one of two rows. The name alone paid it again on another device, and in Python.
- **Cause:** Only a payroll whose rows were all adopted left a marker under its key, and `send --file` ignored markers.
- **Fix:** Any adoption adds the marker before the first row. With a marker, only a command with `--from-nonce` pays a row.
- **Cost:** One `transfer_fee`. Such a payroll needs `--from-nonce` whenever it gains rows.
- **Test:** `check_partly_adopted_payroll` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
