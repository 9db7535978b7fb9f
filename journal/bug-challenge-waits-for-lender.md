# `tovana challenge` waited for its lender without limit

Found by a model that did not write the code, by reading.

- **Showed:** if the lender stopped after the bond was posted, the command never ended, also after the Claim was resolved.
- **Cause:** it retried `BorrowChannel` until the bond was spent, which only the lender can do.
- **Fix:** once a loan could no longer stop the Claim, a failed call ends the command with both causes. The bond stays stored, so a repeat
  presents it to the lender, which returns it.
- **Test:** `a_challenge_ends_at_its_deadline_without_its_lender_and_later_recovers_the_bond`.
