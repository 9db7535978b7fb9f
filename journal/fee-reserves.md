# Bids against a cheater that steers them

A model wrote the design, the code and this entry. One vault, `V`, is 10^10, and a block has 300 slots.

## Problem

Every bid was inferred from blocks that the cheater writes, and most had no cap. Two attacks followed from that. One [hides that a bid is outbid](bug-shaped-packages-hide-outbidding.md).
The other raises a bid and lets it confirm, which burns the watcher's coins before the theft: through [Rejects](bug-small-claims-drain-watcher.md), [Repays](bug-repays-drain-watcher.md) or [moves](bug-simultaneous-games-drain-watcher.md).
A fix of the first makes the second easier, so they were designed together.

To raise `n` slots to the rate `r`, an attacker buys half a block at `r`, or whole blocks at the rates below it. So at 270 slots it pays less than the watcher does, and three vaults of coins are gone for about two.
No speed of raising changes that enough. A bid needs a limit that does not depend on what the attacker shows.

## Options

| Option | Verdict |
|---|---|
| Cap a Reject at its vault's amount | An ordinary market [then takes small vaults](bug-reject-fee-cap.md). |
| A floor of (`V` − amount) / 2 alone, as a review proposed | On paper, 800 vaults of 10^8 are then left with 4 × 10^7 once smaller Claims have run. It also protects only half a vault of a rich watcher. |
| Raise the ceiling with the blocks that a Reject has missed | The attacker resets it by letting one batch confirm, or by displacing it. The blocks that outbid any Reject serve instead. |
| Allow twice the lowest recent median | Faking it costs 64 half blocks once, and then half a block for each round. |
| Scale the bid reserve with the vaults | A watcher of a large network would pay no exit. |
| **Two limits for a Reject, a pace for moves, and a floor for each kind of fee** | Selected. |

## Rejects

A Reject bids up to the larger of two rates.

- **What the vaults justify.** It is the claimed total / (300 × the blocks until its deadline), between 1/4,096 and 1/64 of its own vault. Buying every block then costs more than the vaults hold, and letting the Rejects
  confirm burns little. The rate falls as the Rejects confirm, so the first may bid twice the mean of what the coins allow, where they had half of it.
  A model that did not write this emptied those coins on real processes, with 21 rounds of bare Claims on full vaults, and then took 30 vaults for the price of one. Each claimant can claim each vault again, and the search had too few such Claims.
  Any rate in proportion to value can be drained by enough Claims, also with a second floor, so this one now rises linearly over 512 blocks that outbid any Reject, or half of its time, and is 0 for a Claim with no deadline.
  By computation, those rounds then cost over 100 vaults, and about 12 with 40 claimants of 800 vaults. Waiting behind a backlog does not count, letting other Rejects confirm does not reset it, and a restart starts at the full rate.
- **What an ordinary market may need.** This is the old ceiling, but all such bids together take at most half of the coins. More than 1,080 blocks before it is urgent, a Reject gets 1/64 of that.
  The count of those fees is in memory, so a restart lets an attacker take half again, down to the floor.

## Moves

A move has 23 blocks, so it cannot wait for evidence as a Reject can. Up to 1/16,384 of the coins it quadruples. Above that, `n` slots rise by 3 / (2 + log2 `n`) in a block, and a median counts only at half its rate.
The first version thus made every move miss a block in an expensive market, which `game_timeout` does not allow for, as a model that did not write it found. A median that has lasted 8 blocks is now met at once.
By computation, the cheaper of draining and outbidding then costs about 400 / `k` times the coins for `k` games, or 150 times for one. The dispute capital assumes 150 / (`k` + 2), because other attacks can first take half.

Anyone can start a game against the watcher's own Claims for a channel bond, up to 1,280 times. The first version treated those moves like any other, and by computation 3 vaults then drained any watcher.
They now share the half that Rejects of small vaults may take, and do not dilute the moves of a challenge.

## Floors

docs/treasury.md lists them. The watcher's capital stays at three vaults: the coins for its custody log and for the fees of repayments are the top quarter of the bid reserve.

Three rules of thumb did not survive.

| Rule | Why not |
|---|---|
| No other fee ever touches the coins for disputes. | Once Rejects have spent some, no Redeem or Repay could confirm in full blocks, so the coins would never return. Ordinary fees keep 1/4,096 of what lies above half a vault, and 1/32,768 of anything less. |
| A lease never touches them. | A lapsed lease lets vaults be signed without the watcher. It is paced as a move, so burning a coin costs about 300, and it leaves 1/8 of a vault. The first version left 3/8, so Rejects could take every coin from a demand, as a model that did not write it found. |
| A Payout bids at most what it pays. | A small exit is promised at any base fee. It leaves both reserves. |

## The search

`broadcaster/tests/schedules/search` runs the real fee machine against the real mempool, in full blocks. The cheater sees the watcher's coins and bids. It picks up to three baits, repeats each while it burns coins,
and then outbids Rejects or moves, or demands data. Up to 40 operators cheat, and exits may have taken two vaults. Smaller vaults are unlimited, and do not count toward the watcher's capital.
To reach a deadline of 4,320 blocks, it moves the deadline forward and charges the skipped blocks at the last price.

On the old machine, with the old cap for data posts, 29 of the first 60 seeds failed. These are among them.

| Seed | What the cheater found |
|---|---|
| 7 | Shaped packages take 16 vaults for 1.1 × 10^9. |
| 56 | Claims on minimum vaults leave 5 × 10^7 of 2.2 × 10^11, and a game then takes 300 vaults. |
| 35 | The fees of Repays leave 10^8. |
| 12 | A stranger's Reject has no fee. |
| 22 | After exits, the watcher bids nothing for demanded data. |
| 20 | The moves of 40 games leave 1.5 × 10^7 of 1.5 × 10^11. |

It does not run the guard. The transactions' terms are copied from it, and tests in `guard/src/settlement/posting/fees` check the terms of data posts.

## What remains

| Attack on a watcher with only its bid reserve | Gain | Price before | Price now |
|---|---|---|---|
| The Rejects of 800 full vaults; it stays connected | 800 `V` | 418 `V` | 863 `V` |
| The same after two absences | 800 `V` | 179 `V` | **310 `V`** |
| The moves of 40 games, with no draining | Every vault | 25 `V` | **15 `V`** |

The last price fell, because slower raises are what makes draining expensive. Before, draining those moves cost about as much as it burned.
One Reject for each Claim and one game for each claimant are properties of the vault graph, so no bid policy closes the bold rows. The duty `dispute_capital` names the coins that do.
It does not make the node unready, because a large network's watcher would then never be ready.

An attacker that pays about as much can still burn half of a watcher's coins, and so delay exits until it gets more. The duty `payout` reports that.
