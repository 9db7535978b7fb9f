# A withdrawal that only a relay held was paid beside its repeat

- **Found by:** A model that did not write the code.
- **How it showed:** A withdrawal without a key was signed and interrupted. Another device repeated it, a node posted the first, and both were paid.
- **Cause:** In era 2 no nonce cancels a withdrawal, and no query can show a signature that a node keeps.
- **Fix:** Each `withdraw` or `exit` without a key takes the first unused lock of its destination and amount, as the rows of a file do. The identity
  `locked` with a key of zeros has no fee. A derived idempotency key was rejected, because it would add `record_fee` to every withdrawal.
- **Cost:** One record for 91 days, and about `2 log2(n)` reads after `n` equal withdrawals. Of two equal withdrawals that two directories sign at once,
  one fails. A watcher that denies a used lock delays an exit until the user changes its amount; the wallet warns of that.
- **Test:** `check_withdrawal_held_by_relay` in `different_commands_for_one_row_pay_it_once`.
