# An exit that failed in era 1 was paid in era 2

Found by a model that did not write the code.

- **Showed:** an exit lost its nonce, and the wallet reported `nonce_used`. After the upgrade anyone could post it again, and the user paid twice.
  An exit that was posted around the commit was reported as failed, and then paid.
- **Cause:** era 2 ignored the nonce of every posted withdrawal, also of one that was signed when a used nonce cancelled it.
- **Fix:** only a `Pay` ignores its nonce, and era 1 cannot sign one. Wallets of era 2 always sign `Pay`, and relays apply the same rule.
- **Cost:** a base transaction carries 80 exits instead of 85.
- **Tests:** `exit_that_lost_its_nonce_in_era_1_cannot_be_replayed_in_era_2` and `era_2_relays_only_withdrawals_that_it_executes`.
