# One idempotency key paid twice after an outage

Found by a model that did not write the code, on real processes. It is partly fixed.

- **Showed:** two devices ran `withdraw` and `exit` under one key. An operator fronted the first, and all nodes crashed before a checkpoint, for `inclusion_timeout`.
  The destination got both, the account was debited for both, and the wallets reported one payment.
- **Cause:** the forced import gives the key to the exit, and the watcher pays it. A Payout names no key, so the ledger cannot see the first payment.
- **Fix:** a new `exit` with a key submits its withdrawal through a watcher before it posts. If the log executes it, the other device is refused,
  and the post has the same connector. If the log has given the key to the other device, nothing is posted.
- **Cost:** with no answer, the post is late by a quarter of `--timeout`, at most 30 s. With one, the statement lists a `withdrawal`, not an `exit`.
- **Remains:** the wallet posts without that answer if the operators are too slow, if an unrelated payment takes the nonce, or if the exit is resumed.
  A faulty node can post a withdrawal that it was sent. Waiting longer would let the operators stop an exit.
- **Rejected:** a payer that holds the unsettled log could withhold the exit. It would then stay debited and unpaid, and any other payer could pay it.
  One connector for each key would allow only one Payout, but no spare could serve, so every keyed withdrawal would take 7 blocks and not 1.
- **Tests:** `log_decides_the_key_of_an_exit_before_its_post`. `key_pays_once_if_an_exit_overtakes_its_fronted_withdrawal` is expected to fail.
