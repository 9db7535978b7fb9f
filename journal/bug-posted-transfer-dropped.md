# A posted transfer was dropped, and voided later receipts

Found by a model that did not write the code, on real processes.

- **Showed:** a user logged nonce 0, posted nonce 1 and logged nonce 2. After an outage of all nodes for `inclusion_timeout`, only the first remained.
- **Cause:** a forced import deferred only withdrawals. The transfer failed with `nonce_gap`, and so did the next.
- **Fix (era 2):** every posted action is deferred, and its nonce may be skipped. Only a withdrawal shares its nonce, or a logged copy would execute again.
- **Cost:** [that of a deferred exit](bug-deferred-exit-forgotten.md), for each such action.
- **Test:** `posted_transfer_executes_once_between_logged_ones_whether_or_not_the_log_has_a_copy`, and 60 more random histories.
