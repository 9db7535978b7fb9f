# One idempotency key paid twice after an outage

Found by a model that did not write the code, on real processes. It is open.

- **Showed:** two devices ran `withdraw` and `exit` under one key. An operator fronted the first, and all nodes crashed before a checkpoint, for `inclusion_timeout`.
  The destination got both, the account was debited for both, and the wallets reported one payment.
- **Cause:** the forced import gives the key to the exit, and the watcher pays it. A Payout names no key, so the ledger cannot see the first payment.
- **Not attempted:** a payer that holds the unsettled log could withhold that exit. It would then stay debited until its wallet spends the connector,
  and a payer without that log would still pay it.
- **Test:** `key_pays_once_if_an_exit_overtakes_its_fronted_withdrawal` is expected to fail.
