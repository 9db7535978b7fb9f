# A keyed file paid a row again after that row's record had expired

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A withdrawal file gained a row on day 88, and paid its first row again on day 92. So did a finished payroll in its own directory,
  92 days after its last payment.
- **Cause:** Each withdrawal has its own record, and an expired one counted as unused. A finished payroll's stored rows were not compared with the key's.
- **Fix:** While a version's lock exists, the wallet searches the whole history, and refuses a row whose record has expired. The payroll finds its rows in the history.
- **Cost:** That search, and 16 reads of locks for a new key.
- **Open:** A file whose first 16 versions have expired counts as new, although a later one has not. Finding it takes a search of the history for every new key.
- **Test:** `check_expired_first_version` in `different_commands_for_one_row_pay_it_once`; `check_expired_key`.
