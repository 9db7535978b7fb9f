# Strangers with aged coins keep small deposits out (open)

Found by a model, by reading. Reproduced on the queue alone.

- **Shows as:** strangers with 10^11 in aged coins request deposits first in each block, and fund none. A deposit from a coin of 10^6 gets `rate_limited` for a whole day.
- **Cause:** a request is free, and each node grants 2 vaults a block, because an unfunded one needs Rejects and a cancellation. One goes to the first request,
  and one by the value of the coins. Every node sees the same coins.
- **Attempt:** reserve the last quarter of the first-come budget for coins with no recent request. That admitted the deposit against 10 coins, but not against
  the same value in 1,000, which one transaction creates. It was not kept, and the test has both cases.
- **Fix:** none. Keys are free, so any rule that favours small coins favours strangers who split theirs. Only a price in money ends the flood:
  a confirmed base payment before each request. That changes the deposit protocol of every wallet, and adds a block to each deposit.
- **Test:** `strangers_with_aged_coins_keep_no_small_deposit_out`, expected to fail.
