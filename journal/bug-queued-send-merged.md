# Two equal sends in one directory paid once

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** The first timed out while the second waited for the lock. The second reported the first one's transfer as its own.
- **Cause:** The second was classified as a new payment, but continued any stored transfer with its terms.
- **Fix:** Only a repeat continues a stored transfer. Any other `send` is refused until `resume` has ended it.
  Another model found the same fault in `withdraw` and `send-base`, which have the same fix.
- **Test:** `check_queued_equal_transfer` in `resume_pays_no_replaced_row_and_reports_every_failure`.
