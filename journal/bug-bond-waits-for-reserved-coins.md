# `member bond` hung, and later paid for an expired lease

Found by a model that did not write the code, on real processes.

- **Showed:** a new watcher with 600,000 or 1,000,000 in base coins printed nothing for over 500 blocks. When more coins arrived, the renewal
  that it had signed at the start confirmed, and burned 540,000.
- **Cause:** the command compared the lease fee with all coins, but the broadcaster pays out none of the fee reserve.
- **Fix:** the check uses the broadcaster's reserve, and its error names it.
- **Review:** another model still made it hang after `send-base`, because the reserve follows the highest balance. A post that is not funded within
  `lease_renewal_interval` now ends the command.
- **Test:** `watchers_join_and_leave_through_the_registry`, whose standing watcher now starts with 600,000, and then holds 1,080,000.
