# An expired withdrawal blocked a bare `exit`

- **Found by:** A model that did not write the code, in 5 of 5 runs, and in none of 4 controls.
- **How it showed:** All operators were down. With one of two watchers dead, `exit` waited about 240 blocks of short windows. With that watcher only
  unreachable, it still waited after 1,300.
- **Cause:** The command first finishes stored withdrawals, and an expired one needs the answer of every watcher that has a lease. So does one
  that has lost its nonce in era 1.
- **Fix:** After 30 blocks, such a withdrawal ends in `UnconfirmedFailure`. That error is not final, because the silent watcher may know that it
  executed. The record stays for `resume`, and the next bare `exit` skips it, as it now does after `DeadlinePassed`. An exit of the whole balance
  takes the same lock as an equal expired withdrawal, so the ledger pays at most one of them.
- **Cost:** The user runs `exit` twice. An SDK call returns a timeout in this case, where it waited before.
- **Tests:** `expired_withdrawal_blocks_no_exit_while_a_watcher_is_silent`, `superseded_withdrawal_blocks_no_exit_while_a_watcher_is_silent_in_era_1`.
