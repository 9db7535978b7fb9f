# A test expected one of two true failures

- **Found by:** `unfunded_row_of_a_file_does_not_lock_the_wallet`, which failed once on an overloaded machine.
- **How it showed:** `resume` reported that three unfunded withdrawals had expired. The test expected `insufficient_balance`.
- **Cause:** The wallet reports the operators' refusal or the watcher's proof of the expiry, whichever comes first. Both end the withdrawal.
- **Fix:** The test also accepts the expiry of all three rows, and now checks that the balance is unchanged.
