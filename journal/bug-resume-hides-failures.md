# `resume` dropped a withdrawal without a message

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** It printed only a payroll's error, and deleted a withdrawal that it had dropped.
- **Cause:** Of several errors, all but the first were discarded.
- **Fix:** The others are printed as warnings, at once: another model had lost one by interrupting `resume`.
- **Test:** `check_two_failures` in `resume_pays_no_replaced_row_and_reports_every_failure`.
