# Claims on small vaults used up the watcher's coins

Found by a model that did not write the code, by reading, and then shown on real processes.

- **How it showed.** A cheater claimed 240 minimum vaults, bought half a block, and let the Rejects confirm. Each round took over a quarter of the coins. It then took 16 of 16 full vaults.
- **Cause.** A Reject's ceiling divided half of all coins among the Rejects that were pending at that time, whatever their vaults held.
- **Fix.** [Bids beyond what the vaults justify](fee-reserves.md#rejects) take at most half of the coins in all, and no Reject takes the last quarter of the bid reserve. A sweep now bids by its value too.
- **Cost.** The ceiling of a minimum vault's Reject is half of what it was. In a market above 1/64 of that ceiling, it waits until about 1,150 blocks before its deadline.
- **Tests.** `rounds_of_claims_on_small_vaults_leave_half_of_the_coins`, and [the search](fee-reserves.md#the-search).
