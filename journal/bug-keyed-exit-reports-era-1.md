# A keyed `exit` reported era 1 on an upgraded network

- **Found by:** A model that did not write the code.
- **How it showed:** With a network file of era 1 and too few nodes answering, `exit --idempotency-key` said "this network follows the rules of era 1".
- **Cause:** `exit` ignored a failed era check, so that no exit depends on a node's answer.
- **Fix:** An exit with a key or a reference cannot be signed without the era, so it reports the check's error, with the code `unavailable`.
- **Test:** `check_unknown_era` in `large_withdrawal_of_era_1_is_paid_once_and_an_exit_blocks_no_payroll`.
