# A quorum took fronted money by outbidding the posts of its data

Found by a model that did not write the code, by computation. It was reproduced on the fee machine, not on processes.

- **How it showed.** [Voiding a final checkpoint](sealing-nodes.md#data-that-a-quorum-makes-too-large-to-post) cost about 0.1 vault under the heaviest load, and gained what 13 operators had fronted.
- **Cause.** The fronting cap ignored what the operator could bid for the data, and no coins were kept for those bids.
- **Fix.** The bid that protects an amount is that amount × a third of the operators / the slots that an attacker must buy. An operator fronts only as much as leaves the coins for that bid on every post, and at most one vault of them.
  The fee machine keeps those coins from all other fees. The posts of the protected checkpoints have their own batches, because a batch waits for its lowest bid.
- **The same mistake elsewhere.** The first rounds of posts and the prefixes had a cap of `challenge_reward` for each post, so a large log could take all coins. They now share one vault, as the urgent posts do.

| Option | Verdict |
|---|---|
| Derive the limit from the existing cap alone | The operator may have fronted the coins that this cap needs. |
| Require two spare vaults | An operator with the documented capital could front nothing. |
| Bid 13 times as much, since 13 honest operators share the posts | Operators outbid each other, so a quorum could burn their coins for free. |
| Count every unsettled Payout | The Payout of a settled withdrawal could then be blocked by its own reserve. |

- **Cost.** Large withdrawals wait for settlement under load; docs/bridge.md has the caps. An operator that loses `node.redb` forgets the reserve, though not the cap, for what it has already fronted. The spare blocks come from a model of the posts.
- **Tests.** `outbidding_an_operators_posts_costs_more_than_13_operators_have_fronted`, `offers_leave_the_coins_that_post_the_pending_data`.
