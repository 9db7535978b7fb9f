# Simultaneous games used up the watcher's coins

Found by a model that did not write the code. The variant with games against the watcher's own Claims was found by the model that wrote the fix, by reading. Both were reproduced on the fee machine.

- **How it showed.** With 40 moves pending, half a block at a high rate made the watcher pay more than that block had cost. A game has about 30 such rounds.
- **Cause.** Each move started above twice the median and doubled, however many there were.
- **Fix.** [Moves rise at a pace](fee-reserves.md#moves) that keeps the attacker's cost a multiple of the watcher's. A watcher's defences leave the coins for its challenges.
- **Cost.** For 8 blocks after the market jumps above 1/16,384 of a node's coins, a move misses 2 to 5 blocks, by computation. Outbidding 40 moves with no draining costs 15 vaults where it cost 25, against a watcher with one vault.
- **Tests.** `raising_the_moves_of_40_games_costs_several_times_what_the_watcher_pays`, `games_against_the_watchers_own_claims_leave_half_of_its_coins`.
