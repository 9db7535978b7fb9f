# Padded Claims

## The problem

A vault with an absent signer can only be claimed, and in era 2 a Claim locks its capital for 13,685 blocks (9.5 days). That timeout is long for one
reason. A false Claim takes one slot, and its Reject takes up to 6.4 with its tree nodes and fee children. So the Claims that fill the 2,760 blocks
before a Forfeit take 10,925 more blocks to reject.

## The design

In era 3 a Claim's timeout starts only after a chain of 8 transactions.

```text
leaf ─► Claim ─┬─ claim connector ──────────────────────────┬─► Reject (unchanged)
               └─ link ─► Padding 1 ─► … ─► Padding 7 ─┐    │
                                                       └────┴─► Repay (+ the vault), 4,320 blocks after Padding 7
```

| Part | Rule |
|---|---|
| Graph | The Claim, its verdict, Reject, the channels and Release do not change. Output 1 of the Claim is its link, so the Claim gets no fee child of its own. A Padding spends a link, and has an anchor and the next link, both under the claim key. Nobody presigns it. |
| Repay | It spends the vault, the claim connector with a final sequence, and the link of Padding 7 with the timelock. The signers presign the same 41 messages for each vault, and compute 7 more txids for each. |
| Timeout | 4/3 × (3 `challenge_window` + `game_timeout`), which is 4,320. It is also above `availability_window`. The stored `claim_timeout` stays that of era 2. |
| Ledger | A vault of the current era has the form of the active era. A vault of an earlier era may have either form, with any timelock, as it could have any timelock before. |
| Presigning | The form is that of the node's era. For a sweep it is that of the era in the plan that the signer has joined. |
| Deadline of a Reject | The earliest height at which any Repay of that index could be valid: 4,320 blocks after Padding 7, or, for an index of an earlier era whose vault is still exposed, 13,685 after the Claim. Otherwise there is none yet. |
| Order of Rejects | By deadline, and then longest chain first. A Claim with no deadline is rejected too. The watcher reads each chain again every 30 blocks, and submits the Reject again when the chain has grown. |
| Fees | Half of the Rejects' share is divided among all pending and forecast Rejects, in proportion to their confirmed chain lengths, and [to their vaults' amounts](#bidding-by-value). |
| Floor | From 30,000 pending slots on, an urgent Reject bids at least twice the last rate that was outbid, halved every 32 blocks, and at most a quarter of its ceiling. |
| Standing watcher | It also rejects a complete Claim on an index with no known vault, because the registration can come after the timeout. |
| Claimant | It waits at most 120 blocks after its Redeem for a signer that has a lasting fault. |
| Broken chain | Only the claim key can spend a link. The claimant then spends its connector, and the ledger refunds it as it does after a Reject. |

## Why it holds

All 40 operators collude and fill every slot. The watcher is away for 480 blocks, replays for 480, plays for 1,800, and is away for 480 more. So its first
Reject comes at most 3,240 blocks after the claimant's first Claim, and 1,080 before the first deadline.

1. Chains that start and end in an interval complete at 37.5 a block at most. Rejects confirm at 42.4 or more, with a private fee child and two private tree nodes each.
2. While the watcher has Rejects to send, it takes 270 slots and ends at least 42 Claims in a block. The others add at most 30 transactions. So all pending chains
   together never have more than the 972,000 transactions of those 3,240 blocks.
3. Those are at most 139,000 chains of 7. If all complete at once, their Rejects take 3,275 blocks, and the timeout is 4,320. That is the factor 4/3.

## No table of index ranges

The first design stored each era's range of vault indexes with its form. It turned out that nobody needs the exact form of an old vault.

- A claimant claims only vaults of the current era, because the sweep of an older one refunds it.
- The ledger only has to recognize a Repay, and only all signers together can make one.
- A signer that restores a graph tries each era's form against the signatures.
- A challenger takes the earlier of the two possible deadlines. That is never late. It could be too early for many Claims, which would then delay real ones. So the
  deadline of era 2 applies only while the old vault is exposed, and the sweeps end that long before a Forfeit.

A table would also have to be written at a renewal's commit, which may come while the image of era 2 must still be true.

## What outbidding costs

An attacker wins a vault if it buys every block until one deadline. The watcher's best policy is an equal bid for each Reject, since the attacker can let the
expensive ones through. So the attack costs about (blocks of margin) × 300 × (the watcher's coins) / (pending Rejects).

The goal was that outbidding costs no less than in era 2. **That holds only for an attacker that fills every slot with Claims.** With `k` = (half of the coins) / (slots for each Reject),
which is 3.6 × 10^10 for a watcher with 8 × 10^10:

| Era | The attacker | Computed | The fee machine's ceilings | Simulated, windows and coins divided by 10 |
|---|---|---|---|---|
| 2 | Fills every slot, and buys blocks 3,240 to 13,685 | 1.44 `k` | 5.10 × 10^10 | 5.35 × 10^9 |
| 2 | The same until 10,950, after which the backlog is too long | 1.22 `k` | | |
| 3 | Fills every slot, and buys blocks 3,240 to 4,320 at 8 times the bid | 2.30 `k` | 8.18 × 10^10 | 7.54 × 10^9 |
| 3 | Buys 27,000 blocks at the bid for a bare Claim, and then 4,320 at 8 times that | 3.3 `k` | | |
| 3 | Scatters its indexes, and buys every second block at the floor | About 0.75 `k`; era 2 has the same discount | | |
| 2 | Has only the 121,500 Claims of the third row | 25.8 `k` | | |

The last row is what era 3 gives up. **For an equal number of complete Claims it is about ten times cheaper to outbid, and no fee policy can change that**, because the margin is 1,080 blocks in place of 10,445.
One operator with 121,500 vaults reaches era 3's lowest price, while era 2's needs 3.3 million Claims, and so 27 stakes. That matters for a watcher with few coins. If exits have
left it only its bid reserve, `k` is 1.5 × 10^9, and the cheapest attack with stakes falls from about 1.2 × 10^10 to 4.5 × 10^9, which is less than the largest vault. Those figures are for a bid reserve of a third of a vault.
The reserve is therefore now a whole vault, which makes the computed price 1.1 × 10^10: just above the largest vault, and near what era 2 cost with the old reserve. A watcher needs 3 vaults of capital in place of 2⅓.
With scattered indexes, such a watcher can still be outbid for less than a vault, in either era.

## What a successful attack gains

A model that did not write the larger reserve reviewed it. The code keeps the reserve from exits, data posts and payments as intended, but its reason was wrong: it compared the price with **one** vault.
An attacker that buys every block keeps out every Reject, so it takes all the vaults that it has claimed. More Claims thus lower the price and raise the gain at once.

With `C` coins, `N` Claims, `s` slots for each Reject and a margin of `B` blocks, the attack costs 150 `B` `C` / (`s` `N`), and the stakes. `s` is 9/8, or 4 with a private tree node and unshared fee children.
Private middle nodes make it 6, but a claimant has only 1,024 of them. `B` is 1,080 in era 3 and 10,445 in era 2, after two absences and a replay. A watcher that never left has about 2,500 in era 3.

| Vaults claimed, against `C` = 10^10 | Gain | Stakes lost | Fees in era 3 | Fees in era 2, computed |
|---|---|---|---|---|
| 100 full ones | 10^12 | 1 | 8.1 × 10^12 | 7.8 × 10^13 |
| The same, each claimed by all 40 operators (computed) | 10^12 | 40 | **3.6 × 10^11** | 3.5 × 10^12 |
| 800 full ones | 8 × 10^12 | 1 | **1.8 × 10^12** | 1.7 × 10^13 |
| 121,500 of 10^6, scattered | 1.2 × 10^11 | 1 | **3.3 × 10^9** | **3.2 × 10^10** |
| 3.3 million Claims on those, dense | The same | 27 | No time to file them | **5.4 × 10^9** |
| One full one, and 121,500 of 10^4, scattered: before | 1.1 × 10^10 | 1 | **3.3 × 10^9** | 3.2 × 10^10 |
| The same, bidding by value | The same | 1 | 4.0 × 10^14 | 3.9 × 10^15 |

The era 3 figures are the real fee machine's price of one block, times `B` (`broadcaster/tests/schedules/outbidding.rs`). The first row is below the formula's 1.4 × 10^13, because a backlog that fits in one block is priced at two slots each.
Bold rows are profitable. The cheapest attack on 121,500 small vaults costs 4.3 × 10^9 with its stake in era 3, and 3.3 × 10^10 in era 2. **So outbidding is cheaper in era 3, and only the timeout could change that.**

**No bidding policy closes the rows with many similar vaults.** An attacker that bids `R` for every slot loses only the Rejects for which the watcher pays more, which are at most `C` / (`s` `R`). That holds for random or hidden bids too.
With `R` a small multiple of `C` / (`s` `N`), it keeps most of the vaults. The attack is unprofitable only while `C` ≥ `s` `N` `V` / (150 `B`), where `V` is the claimed total.

| Option | Verdict |
|---|---|
| Derive the bid reserve from that bound | At 121,500 scattered vaults it is three times their total. The watcher would never pay an exit. |
| Fail a duty below that bound | The watcher of any large network would never be ready. Its status reports the bound, with `N` taken from the highest vault index. |
| Hold back exits only while false Claims are open | The attacker drains the watcher with exits first. |
| Bid the whole share, not half | It doubles the price, and leaves nothing for the moves of a later game. |
| Pay for tree nodes only through their Rejects | At most 4 slots become 3. |
| Spend only on Claims with a vault | It already does. |
| Return the reserve to a third of a vault | The price of every row is proportional to it, so it stays. |
| **Bid by value** | It closes the attack on one full vault, which was the only one that needs no large number of valuable vaults. |

## Bidding by value

Each Reject has its vault's amount, rounded up to a power of two, because only equal bids share a fee child. Only a funded vault counts: a faulty coordinator can have any amount signed or registered for free.

| Rule | What happens without it |
|---|---|
| Half of the fees is divided by chain length times amount. | 121,500 vaults of the minimum amount make a full vault's bid as low as theirs. |
| The other half stays divided by chain length alone. | A few large vaults make thousands of small ones almost free to outbid. Now each keeps at least half of its earlier bid. |
| After a block that outbids a Reject, half of the slots go to the highest values. | The queue offers only the earliest deadlines, so outbidding those at their low ceiling keeps the large vault's Reject from ever being offered. |
| The other half of the slots still goes by deadline. | A rising market would starve the small vaults with the earliest deadlines, with no attacker. |
| A Reject takes the coins of one with a lower value. | A watcher with few coins has them all in the small vaults' fee children. |

With equal amounts nothing changes: the simulation below, divided by 20, has the same Claims and margin as before.
The review also found that the guard withdrew its forecast of unsent Rejects whenever it processed a block, which is when the broadcaster computes its bids. The forecast now lasts.

## Measurements

The simulation `staged_claims` has the real base ledger, transactions, claimant guards and fee machine. The 40 operators stage chains until the Forfeit, complete the longest ones in
the second absence, and buy the 400 blocks after the watcher's return. It plays no game, and its indexes are dense. `reject_capacity.rs` covers scattered ones, from the measured rate of 64 a block.

| Windows | Staged lengths | Claims | Complete | Least margin |
|---|---|---|---|---|
| Default | 1 to 7 | 207,036 | 116,886 | 679 blocks, after the 400 bought ones |
| Divided by 20 | 1 to 7 | 10,386 | 6,119 | 33, which is 660 |
| Divided by 20 | Each of 1 to 7 alone | 41,420 to 7,184 | 2,102 to 7,198 | 33 each |

The first row and the comparison of costs are benchmarks: `TOVANA_WINDOW_DIVISOR=1 cargo test -p tovana-guard --test simulation staged_claims -- --include-ignored --nocapture` runs all at full size.
We tried the comparison in CI with windows divided by 40. It took 100,000 Claims, and era 3 came out cheaper, at 8.1 × 10^8 against 1.2 × 10^9: the 17 blocks in which bids double do not shrink, and the margin was then 27.

The scenario `staged-claims` once reported a Challenge 15 blocks late. Its watcher is away for all of `challenge_window`, and the checker's margin counts from the end of that window. From era 2 on the timeouts allow twice that, for the absence and the replay.
So the system was right. The scenario now reports those blocks as `watcher_catch_up_blocks`, and limits them. We first doubled the window in the checker, which a review refused, because that loosened the flood's goal too.

With 4 operators, default windows and 200 ms blocks, a vault whose signer had been down for a minute was repaid within 4,436 blocks of its Redeem, after an upgrade from era 2 and after a renewal.
If the signer was killed just before the Redeem, it took 4,501. The 30 failed probes that make an absence lasting take 30 s, which is 150 such blocks, and half a real one.

In full blocks an honest repayment costs 10.4 slots' fees, in place of about 2.3. The redeemer still requires a vault to hold 12 slots' fees, so the smallest ones no longer cover a rise in fees.

## What was wrong

A model that did not write the design or the code attacked both.

| Finding | Fix |
|---|---|
| A raised bid ended with its Reject. So an attacker could buy two blocks in three at a constant, tiny rate, or seven in eight from Rejects with no deadline, and stage without limit. Era 2 had this too. | The floor. In the test, the attacker bought 42 of 60 blocks without it, and at most 12 with it. |
| The first floor counted only the Rejects that were still ready. New Paddings could displace all of them in each block. | It counts those of the previous round. |
| It rose only if a quarter of the Rejects were outbid, so the attacker could take that quarter for free. | A sixteenth, which the number of Paddings allows for. |
| A standing watcher can learn of a vault 6,456 blocks after its signing, which era 2's timeout happened to cover. | It rejects complete Claims without a known vault. |

The tests found two more wrong guesses.

- A floor for every urgent Reject broke the bound that the node pays at most three times what others pay: it paid 4.9 times. Keeping nearly every block and paying little more than the attacker exclude each
  other, so the floor applies only to a flood. Its cap limits how far an attacker can drain the watcher with it.
- The computed costs assume that bids fall as Claims dilute them, but an offered bid never falls. An attacker that simply buys every block pays 9.2 × 10^10 in era 3, and 11.1 × 10^10 in era 2.
  It does better if it lets one block of Rejects confirm now and then, and the table has that attack.
