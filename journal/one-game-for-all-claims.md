# One won game for all of a claimant's Claims

**This is a proposal by one model. A model that did not write it [reviewed it](#review) by reading, and nothing of it is built,** not even a prototype of its presigning. Each figure is marked as measured, computed or modelled. Amounts are in full vaults of 10^10.

## Recommendation

**Do not build it now.** The graph below works on paper, and makes the Rejects 85 to 150 times more expensive to outbid (modelled). But the attacker then outbids the game's moves, which costs 15 vaults in both graphs (measured on today's).
The watcher's required capital falls only above about 10,000 full vaults, while presigning costs four times as much for every network. Make the moves more expensive to outbid first.

## Why the graph needs rounds

A transaction can cancel a presigned Repay only by spending an input of it, or of an unconfirmed ancestor. A hash lock does not help, because a claimant that loses by silence reveals nothing.
So one transaction cancels many Repays only if they share an unconfirmed ancestor, which has the timelock. That ancestor confirms once, and a signature commits to its txid.
So each period in which a vault can be claimed needs its own Repay signature.

Clementine chains such periods as rounds: its source comments describe `round_tx → ready_to_reimburse_tx → round_tx`, with the reimbursement connectors in the next round. I read only excerpts of those comments.

## The graph

Each claimant has two *chains* of rounds. All of these outputs have the value 0, and are under its claim key. Every txid follows from its claim root.

```text
link[r] ─► Open ─┬─ claim tree[r] ─┬─ leaf[v] ─► Claim ─ claim connector ──────────────────────────┐
                 │                 └─ unused outputs ─► Burn                                       │
                 └─► Submit ─ gate ─┬─► Abort, which also spends an output of a Forfeit            │
                                    └─ 4,320 blocks ─► Close ─┬─ repay tree[r] ─ leaf[v] ──────────┴─► Repay, which spends vault v
                                                              └─ link[r + 1]
```

| Transaction | Presigned by | Rule |
|---|---|---|
| Open, Claim, Burn, Submit, Close | Nobody | Close's timelock is in its txid, to which the Repay commits. |
| Repay | All signers, for each claimant and each of the vault's rounds | It spends the vault, the claim connector and the repay leaf. |
| Abort | The claimant, for each channel and round, as a Reject is today | It spends the gate. Close and all later rounds of that chain then never exist. |

- Settlement judges each Claim as today. **A Submit is false if any output of its round's claim tree is unspent.** Either fault makes the claimant guilty, so the game and its circuit do not change.
- The winner sends at most two Aborts against a claimant, whatever the number of Claims. Paddings and the reject tree are no longer needed.
- A signer requires an Abort for each round that it signs, in every required channel. It also requires that the round is not open yet.
- After an Abort, the claimant recovers its true Claims by spending their connectors, as it does after a broken chain of Paddings.

### Which rounds a vault gets

| Chain | Rounds of a vault | Purpose |
|---|---|---|
| General | The claimant's next 3 | Any set of vaults in one round. The chain advances only when the claimant files Claims, and a Release needs no round. |
| Fallback | One: the first unopened round whose live vaults, with this one, total at most `max_vault_amount` | The claimant closes it only after claiming all of them, so no vault runs out of rounds. |

I first had only the general chain. That loses withdrawals. With the operators gone, nobody can presign again, and a watcher with the minimum capital needs 400 repayments for 800 full vaults.
Any fixed number of rounds would leave the rest frozen. The fallback chain repays at most one vault in three days, **however much capital the watcher has**. Today's graph repays as fast as its capital allows.

## Attacks

| Attack | Result |
|---|---|
| Close an innocent round, and then file false Claims under it. | They would need one Reject each. The rule for Submit prevents it: the unspent leaf makes the claimant guilty 4,320 blocks before Close. |
| File a false Claim, and delay the Submit for months. | The Forfeit's output stays spendable, and the Abort has the whole timeout after the Submit. |
| Spend the gate in another way, to void the Abort. | That also voids Close. |
| Use both chains of all 40 claimants, to dilute the bids. | 80 Aborts. The model below includes it. |
| Refuse Releases, so that honest claimants use up their general rounds. | **It works.** After 9 days, their older vaults have only the fallback round. Signing more rounds needs the attacker's signature. |
| Keep the assignment of a vault in another claimant's fallback round. | **It works** for the 21 days of an assignment. Each round whose vaults were all released also takes three days to pass. |
| Fill blocks with tagged rounds. | Settlement must count each round's unspent outputs in its scan of the current block, which is not metered. If a Burn spends only one node's outputs, that is one record and 1,024 inputs for each slot. This is the riskiest new rule. |
| Outbid the moves of the game. | **It works as it does today.** |

## Rejected options

| Option | Why not |
|---|---|
| One Reject with thousands of inputs, which takes one slot | Its signatures fix the set of inputs, and the claimant omits one Claim. With `ANYONECANPAY` they no longer require the Forfeit. |
| A watcher's own key can spend any claim connector | That allows such a batch, but one faulty watcher then freezes every vault. |
| One gate for each 1,024 vault indexes, with no rounds | One true Claim opens it for the other 1,023. |
| One chain for all claimants | It divides the signatures by 41, but one cheater aborts everyone's repayments. |
| Rounds for a vault's whole life | 122 rounds in a year. It has the cost below, and still needs the fallback chain. |
| A garbled circuit that gives the challenger a preimage for a false Claim | It allows a batched Reject with no rounds, but replaces the game by a succinct proof of settlement. |

## Presigning cost

Today's vault with 41 signers takes [0.36 core-seconds](presigning-cost.md#measured) over all signers (measured), of which over 90% is libsecp256k1. With `K` Repays for each claimant, I take 0.36 `K`, and 41 × 64 `K` bytes of signatures.
The table is computed, for 40 operators, one watcher and 5,000 deposits a day.

| | Today | Proposed | Rounds for a year |
|---|---|---|---|
| `K` | 1 | 4 | 123 |
| Partial signatures for a vault | 1,681 | 6,724 | 206,763 |
| Core-seconds for a vault | 0.36 | 1.44 | 44 |
| Core-seconds of one node, a day | 44 | 176 | 5,400 |
| Repay signatures on each node, a day | 13 MB | 52 MB | 1.6 GB |
| 5,000 at once on one machine of 32 cores, at least (goal: 120 s) | 56 s; measured 74 to 86 s | 225 s | 6,900 s |

The daily load is no obstacle. The burst misses its goal. Reject signatures shrink from 40 for each vault and watcher to one for each round and channel.

## The price of outbidding

The model follows `broadcaster/src/machine/ceiling.rs` and `budget.rs`. The watcher has `C` coins, was away twice, and must confirm `n` transactions of value `v` within `B` blocks. The attacker has `k` claimants, and buys all 300 slots of each block.

```text
s          = n + ceil(n / 8)                                   slots, with fee children
shared     = min(C − 5/8, C / 2) / (2 s)                       divided by 64 while remaining > 1,144 + s / 30
affordable = 2 (C − 1/4) / (s + min(s, 270))
deterrent  = clamp(s v / (300 remaining), v / 4,096, v / 64)   remaining = B − age + 1
price      = k / 10 + sum over age = 1..B of 300 max(shared, min(deterrent, affordable) min(1, age / 512))

today, N vaults:  n = k N, at most 121,500;  v = 1.72, a full vault rounded up;  B = 1,080 + floor(8 n / 300), for the time to file them
rounds:           n = 2 k;                   v = N;                              B = 1,080
```

For 800 vaults and `B` = 1,080 and 2,500, the model gives 320 and 863. The real fee machine gives [310 and 863](../docs/treasury.md#dispute-capital) (measured).
The model omits scattered indexes, which divide today's prices by up to 3.6, and attacks that first drain the watcher or take only some vaults. So its prices are upper bounds.

| Price against `C` = 1; bold is profitable | 800 vaults | 10,000 | 100,000 |
|---|---|---|---|
| Today's Rejects, one claimant (modelled) | **328** | **43** | **14** |
| Today's Rejects, the cheapest `k` (modelled) | **25** | **15** | **14** |
| Aborts, one claimant (modelled) | 50,400 | 63,000 | **63,000** |
| Aborts, 40 claimants (modelled) | 2,100 | **2,100** | **2,100** |
| The moves of 40 games, in either graph (measured once; assumed not to depend on `N`) | **15** | **15** | **15** |

| `C` at which the price equals the gain | 800 vaults | 10,000 | 100,000 |
|---|---|---|---|
| Today's Rejects (modelled) | 29 | 930 | 40,000 |
| Aborts (modelled) | 1 | 4 | 36 |
| Moves, if their measured 11 vaults of fees are proportional to `C` (computed) | 72 | 910 | 9,100 |
| Moves, by the bound of `DisputeExposure::compute_capital` (computed) | 224 | 2,800 | 28,000 |

So the Rejects are not the only cause. A move has 23 blocks, and one lost game gives its claimant every vault. If 40 moves of two slots each bid all coins equally, the attack still costs only 23 × 300 / 80 = 86 `C` (computed).
In any graph with fixed timeouts, the price is proportional to the watcher's coins, and the gain to the vaults.

## Work

These are guesses. The line counts are measured, and include inline tests.

| Part | Lines today | Change |
|---|---|---|
| `protocol/src/graph`, `bridge` | 3,300 | The new transactions, four Repays, and new messages, stored graphs and recovery |
| `dispute`, `guard/src/dispute` | 11,100 | Aborts, beside the Rejects that earlier eras need |
| `guard/src/repayment` | 3,100 | A planner for two chains. Redeems must name vaults that have an open round. |
| `ledger`, `settlement`, `upgrade`, the guest | | The rule for Submit, the Repay's form, sweeps that presign four times as much, and a new era |
| The checker, the scenarios and the explorer | | Rounds |

That is 6,000 to 9,000 new lines with their tests, and a model check of the fallback chain. It deletes nothing, because nodes still run era 3.

Cheaper steps come first. The moves' price is about proportional to the blocks that a move has to spare, so a `select_timeout` of 240 would raise it tenfold, but `game_timeout` would exceed 8,600 blocks, and a Claim would take longer still (computed).
Merging small vaults bounds the number of Claims. Neither removes the need for [dispute capital](../docs/treasury.md#dispute-capital). Build this graph after the first, if a network approaches 10,000 full vaults.

## What a base ledger would need

| Feature | Effect |
|---|---|
| **A read-only input:** a transaction is valid only while a named output is unspent, and does not spend it | Every Repay reads one output of its claimant, and one Abort spends it. There are no rounds, Burns or Paddings, and `K` stays 1. |
| A signature that commits to another input's script, and not to its txid | One Repay serves every round, if a covenant restricts who can create that script. The fallback chain goes, and the rule for Submit stays. |
| **A timelock that counts only blocks with a fee rate below a stated one** | Outbidding then only delays, for moves and Rejects alike, and the watcher needs a fixed fee for each transaction. Only this feature removes the attack. |

## Review

A model that did not write the proposal read it against the fee machine and the docs, and evaluated its formulas in a separate script. It repeated no measurement. The text above is unchanged.

| Part | Verdict |
|---|---|
| Do not build it now | Stands. |
| Build it near 10,000 full vaults | **Broken:** at that size the fallback chain locks exits for decades. |
| The gate, the Abort and the rule for Submit | They stand on paper. I found no false Claim that reaches its Repay without a guilty claimant and a whole timeout for the Abort. |
| The required capital falls only above about 10,000 vaults | Needs a change: it is true of the modelled prices, and false of the capital that a node requires. |
| Presigning cost | The arithmetic stands. It scales one measurement by `K`, and no prototype checks that. |
| The rejected options, and the features of a base ledger | They stand. A timelock that counts only cheap blocks also delays honest Repays for as long as fees stay high. |

**The fallback chain.** Let all operators vanish from a network of 10,000 full vaults, and let the watcher have the 910 vaults of capital that the moves need.
It pays about 3,640 vaults of exits from its capital and its three general rounds. The other 6,360 take three days each, which is **52 years** (computed). Today's graph needs 11 repayments, or about 33 days.
An operator that refused Releases earlier has already used up the general rounds of older vaults. So the graph trades a theft that capital prevents for a delay that no capital shortens.
It needs a fallback whose rate grows with the claimant's capital before it is built at any size.

**The required capital.** `compute_capital` adds a term for Rejects to the term for moves, and the second table of prices shows only the latter. Rounds would remove nearly all of the former.

| Dispute capital that a node requires, with 40 operators (computed) | 800 vaults | 10,000 | 100,000 |
|---|---|---|---|
| Today | 860 | 43,000 | 430,000 |
| With Aborts | 230 | 2,800 | 28,000 |

The two terms are equal at about 280 vaults. So the gain begins far below 10,000, unless that bound is first tightened to the modelled prices.

**The figures.**

| Figures | Recomputed |
|---|---|
| 320 and 863 | 319.8 and 863.4 |
| Today's Rejects, one claimant | 327.9, 42.9 and 14.0 |
| Today's Rejects, the cheapest `k` | 24.9, 14.6 and 13.6, at `k` = 40, 12 and 2 |
| Aborts | 50,422, 63,028 and 63,028 for one claimant, and 2,105 for 40 |
| 85 to 150 times | 85 to 155 |
| The price at `C` = 29, 930 and 40,000, today | 804, 10,010 and 94,800. So the last `C` is about 42,000. |
| The price at `C` = 1, 4 and 36, with Aborts | 2,105, 10,536 and 100,175 |
| Both rows for moves, and 86 `C` | They agree. |

The recommendation rests on the 15 vaults for moves. That is one simulated schedule at 100 vaults and `C` = 1, which the tables extend to 100,000 vaults and to `C` = 9,100.
