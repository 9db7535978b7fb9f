# Repeats of keyed payrolls were misjudged

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** After a loss of quorum, a retry raised `RefusedError` for paid rows. `--from-nonce` paid one invoice twice, and an equal one never.
  A name whose rows were all paid without it paid them again after a restore.
- **Cause:** A conflict after the timeout was returned with no further read. Rows were matched without references. Such a name had no record in the ledger.
- **Fix:** Each conflict leads to a read, and the timeout is `unavailable`. A payment goes to the row with its reference. Such a name is used for a transfer to the wallet itself.
- **Review:** Another model had an adopted row paid again by a keyed `send`, by a longer `send_batch`, and by `--name` with `--from-nonce` in the
  directory that had paid it. The first two now refuse a key with such a transfer, and `--from-nonce` counts the directory's own payments
  (`row_that_a_name_has_adopted_is_not_paid_again`).
- **Cost:** 110 in fees for that transfer.
- **Test:** `check_conflict_after_timeout`, `check_rows_that_differ_in_references` and `check_payroll_finished_elsewhere` in
  `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
