# Exits took the coins with which a watcher bids

Found by a model that did not write the code, by reading. Reproduced with the fee machine against the real mempool.

- **Showed:** after exits had taken all coins but the fee reserve, keeping a move out of 23 blocks cost about 11 vaults, and not over 100.
- **Cause:** a bid is limited by the node's coins, and the payer could spend all of its liquidity.

## Options

| Option | Result |
|---|---|
| Other bids | With 1.25 × 10^8 left, a move of two slots that bids everything in every block costs a cheater 43 vaults. So the coins must stay. |
| Reserve a third of a vault, out of the capital above two vaults | The first fix. It left the bug open below 2⅓ vaults, in era 1, and [while a large exit of era 1 was pending](bug-bid-reserve-blocks-era-1-exit.md). |
| **Reserve it always** | Selected. Outbidding the move costs over 100 vaults with any capital that covers the reserve. |

The first fix feared that a reserve out of the two vaults could leave an exit unpaid for good: the watcher may hold one vault of credit that it cannot redeem,
and need another for the next exit. That ranked the promises wrongly. An exit may be delayed, and anyone can end the delay by sending the watcher coins.
A vault that a false Claim takes is gone. The exceptions also made the reserve depend on the queue, the era and the credit, and all of that code is deleted.

## What keeps exits payable

A cosigning watcher needs 2⅓ vaults beyond its fee reserve. `genesis assemble` and `member join` refuse less, `member send` leaves that much, and a seated watcher with less
fails its `payout` duty before any exit is waiting. The defaults give a member 10 vaults, and a devnet's 8. A watcher's posts of demanded data leave the reserve too.

The duty counts credit and assigned vaults as capital, or each mass exit would raise it. A watcher stores no list of its Payouts, so after a restart it reads
the unsettled ones from the base chain.

## Limits

- An exit of era 1 has no upper limit. One that needs the reserve waits until some node has more coins.
- An attacker who burns over 100 vaults in fees can still keep a move out.

**Tests:** `keeping_a_move_out_costs_more_than_a_hundred_vaults_with_the_minimum_capital`, `exits_leave_the_bid_reserve_in_every_era_and_with_any_capital`,
`watcher_with_the_minimum_capital_pays_the_largest_exit_beside_unredeemable_credit`, `watcher_with_too_little_capital_cannot_join_or_fails_a_duty`.

## Replacements bid every coin

A process test then failed in about two runs of seven, with a watcher that had no coins left after full blocks. A lease renewal that does not confirm is cancelled and posted again,
and each new post had to replace the last one at a quarter more. The log showed bids of 2.5, 2.7 and 3.4 × 10^8 out of 5 × 10^8, although a move may bid only half.
Past its class's allowance, a replacement now adds 1. **Test:** `series_of_cancelled_moves_bids_about_half_of_the_coins`.
