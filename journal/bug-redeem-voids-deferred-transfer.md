# A Redeem took the funds of a deferred transfer

Found by a model that did not write the code, by reading.

- **How it showed.** After forced progress, a member's `send` was deferred for lack of funds. The node then redeemed the credit that the transfer was waiting for, and the payee's receipt became void.
- **Cause.** The node reserved a transfer's funds only until its nonce was used. A deferred or overtaken transfer can execute after that.
- **Fix.** The node deletes no such record while the settled ledger has forced imports or deferred actions.
- **Cost.** During an outage, the amount of the member's last transfers may stay unredeemed. A node that has lost `node.redb` still has no record.
- **Test.** `posted_redeem_leaves_the_funds_of_a_deferred_transfer`.
