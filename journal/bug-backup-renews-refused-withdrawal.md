# A backup that is resumed before the retry pays a refused withdrawal (open)

- **Found by:** A model that did not write the code, in one run on real processes, with no control.
- **How it showed:** A withdrawal with an unused nonce ended in `RefusedError`. A backup of the SDK's directory then renewed and paid it, and so did the retry.
- **Cause:** [The first fix](bug-backup-renews-failed-withdrawal.md) still renews an expired withdrawal if the account has had no debit since.
- **Direction:** Renew no expired withdrawal that lacks an idempotency key. There is no test.
