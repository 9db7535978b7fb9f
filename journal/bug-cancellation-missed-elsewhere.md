# Another directory paid cancelled or removed rows

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A second device that had stored the same name paid it after `cancel`. A backup paid a row that a shorter file had removed.
- **Cause:** A cancellation named one directory's random identifier, and the revocation of removed rows named nothing.
- **Fix:** Both name the key, and the second also the version that stays. A stored payroll stops at any such transfer since it was stored.
- **Test:** `check_cancellation_on_other_device` and `check_backup_of_shortened_payroll` in `resume_pays_no_replaced_row_and_reports_every_failure`.
