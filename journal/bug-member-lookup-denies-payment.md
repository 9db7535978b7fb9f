# `member lookup` denied a paid payment

Found by a model that did not write the code.

- **Showed:** under the identifier that `member send` names for a lost payment, `lookup` said that it had not executed, and `cancel` that it never would.
- **Cause:** that identifier is a txid or an operation's, which the wallet engine took for an unused idempotency key.
- **Fix:** the node first looks for such an identifier in both ledgers.
- **Cost:** two more reads for an unknown key of 64 hex digits.
- **Test:** `repeated_commands_of_the_owner_pay_once_and_keep_the_reserve`.
