# Payrolls adopted the wrong payments

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `--from-nonce` reported another invoice's payment as its row. `cancel` missed a plain transfer of its own directory.
  A row that `cancel` had adopted was paid again by Python under the same key.
- **Cause:** The last pass of the matching ignored references. The search excluded the directory's nonces. Only `--from-nonce` left a marker.
- **Fix:** Two different references are an error. `cancel` searches those nonces, and adds the marker.
- **Cost:** Such a `cancel` pays up to 110 more, and further rows under its name need the `--from-nonce` that it prints.
- **Test:** `check_payment_with_other_reference` and `check_row_adopted_by_cancellation` in `resume_pays_no_replaced_row_and_reports_every_failure`.
