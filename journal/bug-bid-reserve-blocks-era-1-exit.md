# The bid reserve blocked a large exit of era 1

Found by a model, by reading. [The reserve for bids](bug-exits-take-bidding-coins.md) caused it.

- **Showed:** after an upgrade, a watcher with three vaults of coins never paid a pending exit of three vaults.
- **Cause:** the reserve assumes that no exit exceeds `max_vault_amount`. One of era 1 can, and stays pending across the upgrade.
- **Fix:** the payer keeps no reserve while it has such an exit that its capital covers.
- **Cost:** until that exit is paid, exits can take the coins for bids, as in era 1.
- **Tests:** `exit_of_era_1_can_take_the_bid_reserve_after_the_upgrade`, `exits_leave_the_bid_reserve_only_in_era_2`.

**Reverted.** The exception let one large exit disarm the watcher. [The reserve is now unconditional](bug-exits-take-bidding-coins.md), and such an exit waits until
some node has the coins beyond it. `exits_leave_the_bid_reserve_in_every_era_and_with_any_capital` replaces both tests.
