# Parallel deposits from Python failed

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** Of two deposits from one coin, one raised `InsufficientBalanceError`.
- **Cause:** The lock on the coins ended before the broadcast created the change.
- **Fix:** It lasts until the first broadcast, as in the CLI. A deposit also refuses a key that the ledger has for a payment.
- **Cost:** None.
- **Test:** `test_parallel_deposits_share_one_coin`, `test_deposit_cannot_use_the_key_of_a_transfer`.
