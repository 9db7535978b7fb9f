# A payroll's balance check omitted one fee

- **Found by:** A model that read the code.
- **How it showed:** A named payroll that adopted a row with `--from-nonce` passed the check with a balance that was 10 too low.
- **Cause:** The transfer that records the name was in the quote, but not in the check.
- **Fix:** The check includes it.
- **Test:** `check_required_amount` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
