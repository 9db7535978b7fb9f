# `cancel` listed paid rows as unpaid

- **Found by:** A model that did not write the code.
- **How it showed:** Another device paid rows without the payroll's name. `cancel` listed them as unpaid, which invites a second payment.
- **Cause:** It read only the payments under the name.
- **Fix:** It searches the history from the payroll's start, as `resume` does, and reports equal payments as paid, with `matched_count`.
  It refuses during forced progress, when the ledger may retry a row.
- **Cost:** That search.
- **Test:** `check_cancel_after_unnamed_payment` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
