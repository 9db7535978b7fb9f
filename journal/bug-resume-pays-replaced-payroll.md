# `resume` paid a payroll that a corrected file had replaced

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A corrected file failed for its balance, and `resume` then paid the old payee. It also paid an unnamed payroll whose
  correction another device had paid under a name.
- **Cause:** The new version was stored only after the balance check. Only payments under generated keys counted as corrections.
- **Fix:** The new version is stored before that check, and an earlier failure says that the old rows remain. For an unnamed payroll,
  any keyed payment to one of its payees may be a correction.
- **Cost:** Such a payment stops an unnamed payroll, even if it is unrelated.
- **Test:** `check_unfunded_correction` and `check_named_correction` in `resume_pays_no_replaced_row_and_reports_every_failure`.
