# Exits took the coins with which a watcher bids (partly open)

Found by a model that did not write the code, by reading. Reproduced with the fee machine against the real mempool.

- **Showed:** after exits had taken all coins but the fee reserve, keeping a move out of 23 blocks cost about 11 vaults, and not over 100.
- **Cause:** a bid is limited by the node's coins, and the payer could spend all of its liquidity.
- **Why not other bids:** with 1.25 × 10^8 left, a move of two slots that bids everything in every block costs a cheater 43 vaults. So the coins must stay.
- **Fix (era 2):** a watcher's payer keeps a third of `max_vault_amount`, out of the capital above two vaults. The capital includes the repayments under way.
- **Cost:** to pay over two vaults of exits in two days, a watcher needs that much more. Otherwise the last of them wait for a repayment.
- **Open:** a watcher with less capital keeps less. It may hold one vault of credit that it cannot redeem yet, and need another for the next exit,
  so a reserve out of those two could leave an exit unpaid for good. In era 1 one withdrawal may need all of its capital.
- **Tests:** `keeping_a_move_out_after_exits_costs_more_than_a_hundred_vaults`.
  `keeping_a_move_out_costs_more_than_a_hundred_vaults_with_the_minimum_capital` is expected to fail.
