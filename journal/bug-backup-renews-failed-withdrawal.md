# A backup paid a withdrawal that had been reported as failed

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** An unfunded withdrawal expired, and was made again under a new key. A restored directory then paid the first too.
- **Cause:** A deadline was renewed even after it had passed, and an expiry leaves no record in the ledger.
- **Fix:** In era 2, an expired withdrawal is renewed only if the account has paid nothing since. Another model then repeated
  the fault with an exit whose nonce was ahead of the account's, so an expired exit is never renewed.
- **Cost:** Any other ends as expired, and must be made again.
- **Test:** `row_that_cannot_be_compared_or_revoked_stays_unfinished_and_unpaid`.
