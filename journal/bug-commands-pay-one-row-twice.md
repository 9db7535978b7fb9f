# Different commands paid one withdrawal row twice

- **Found by:** A model that read the code.
- **How it showed:** Two devices signed one row before either executed, by a file and a single withdrawal, or by two files. Both were paid. So was a
  file's key that `exit` reused, or that a withdrawal reused 256 nonces later.
- **Cause:** Each command gave the row another key, and no record tied a row to the user's key. Only a search of the history compared them.
- **Fix:** `PaymentIdentity::Locked`. A keyed row locks the user's key for the first version of its batch, and a single withdrawal is a batch
  of one. A row of a file without a key locks its destination and amount. A lock that each later version takes over was rejected: an exit
  that overtakes the log could then void the receipts of earlier rows.
- **Cost:** A new rule and a second record for each keyed withdrawal, at the same fee. Of two versions of a file that start at once, one must be
  repeated. A new key needs no search of the history.
- **Test:** `lock_admits_the_withdrawals_of_one_owner_on_both_routes`, `different_commands_for_one_row_pay_it_once`,
  `test_stored_batch_and_single_withdrawal_with_one_key_pay_once`.
