# The required amount omitted the fees for new accounts

- **Found by:** A model that did not write the code.
- **How it showed:** After a deposit of exactly the amount that the error named, the transfer failed again.
- **Cause:** New accounts were counted only if the balance covered everything else.
- **Fix:** They are counted whenever they could exceed the balance.
- **Cost:** A refused payroll reads its recipients' accounts.
- **Test:** `check_required_amount` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
