# The watcher burned its bid reserve on its own Repays

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher paid 3 × 10^10 in fees for Repays of 9 × 10^6, and then lost full vaults to false Claims.
- **Cause.** A Repay had no fee cap. The bid reserve was kept from the amounts of exits, but from no fee.
- **Fix.** The fee machine itself [keeps the reserve](fee-reserves.md#floors). A Repay or a Release costs at most what it recovers, and a Claim or a Padding half of that. A peer's Repay costs at most 1/100 of `challenge_reward`.
- **Cost.** While a slot costs over a quarter of a vault, its Claim waits. Repays that an earlier release stored keep no cap, but leave the reserve.
- **Tests.** `fees_of_repays_with_no_cap_leave_both_reserves`, and [the search](fee-reserves.md#the-search).
