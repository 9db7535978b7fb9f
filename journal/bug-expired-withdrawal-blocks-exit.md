# An expired withdrawal blocks a bare `exit` (open)

- **Found by:** A model that did not write the code, in 5 of 5 runs, and in none of 4 controls.
- **How it showed:** All operators were down. With one of two watchers dead, `exit` waited about 240 blocks of short windows. With that watcher only
  unreachable, it still waited after 1,300. `exit AMOUNT` paid in era 2, but no message advises it. Nor does era 1's refusal of an amount advise a bare `exit`.
- **Cause:** The command first finishes stored withdrawals, and an expired one needs the answer of every watcher that has a lease.
- No fix was tried, and there is no test.
