# A keyed file paid a row again after that row's record had expired

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A withdrawal file gained a row on day 88, and paid its first row again on day 92. So did a finished payroll in its own directory,
  92 days after its last payment.
- **Cause:** Each withdrawal has its own record, and an expired one counted as unused. A finished payroll's stored rows were not compared with the key's.
- **First fix:** The wallet searched the history while any record of the key was left. It still paid a file again whose first 16 versions had
  expired, and a payroll in a directory that had paid none of its rows. Searching for every new key would take 8.7 s for 100,000 transfers.
- **Fix:** The ledger never removes a key's record. That holds for every client, and deletes a rule.
- **Cost:** One permanent state entry for each key and lock, like an account or a withdrawal. A name can never be used for other payments.
- **Test:** `key_refuses_a_repeat_at_any_age`.
