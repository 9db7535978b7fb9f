# A backup that is resumed before the retry pays a refused withdrawal (open)

- **Found by:** A model that did not write the code, in one run on real processes, with no control.
- **How it showed:** A withdrawal with an unused nonce ended in `RefusedError`. A backup of the SDK's directory then renewed and paid it, and so did the retry.
- **Cause:** [The first fix](bug-backup-renews-failed-withdrawal.md) still renews an expired withdrawal if the account has had no debit since.
- **Attempt, undone:** Renewing no expired withdrawal stopped `resume` from paying an overdue one, as released wallets do. By reading, a backup could then also
  report a final failure while the original's renewed version was still payable.
- **Tests, expected to fail:** `withdrawal_of_era_2_is_renewed_only_until_the_log_passes_its_deadline`, and two for a watcher that reports an old log.
