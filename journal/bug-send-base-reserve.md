# `member send-base` misjudged the spare coins

Found by a model that did not write the code.

- **Showed as:** a newly seated watcher whose replica was catching up sent all its coins. And `--all` failed for lack of coins
  while any base transaction was pending.
- **Cause:** "in neither ledger" meant "no duty", although the head was stale. Spare coins include change that is not spendable yet.
- **Fix:** without a current head, or with a cosigning registry entry, a node that has no settled record keeps a seat's reserve. A live
  lease keeps the fee reserve. A payment waits up to 30 blocks for change.
- **Cost:** a node that never joined keeps that reserve while no quorum is up, until forced progress begins.
- **Test:** `repeated_commands_of_the_owner_pay_once_and_keep_the_reserve`.
