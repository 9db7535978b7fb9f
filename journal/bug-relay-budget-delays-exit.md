# The relay's budget made an exit miss its two days

Found by a model that did not write the code, on real processes.

- **How it showed.** At 1.5 × 10^7 a slot, a user with no base coins waited 432 blocks between its connector and its exit. Above `challenge_reward` a slot, no node relayed it at all.
- **Cause.** Both posts were charged to one budget of `challenge_reward` a day, which spare connectors also took.
- **Fix.** Beyond the budget, users who wait get one shared post in 40 blocks, and two at once. It has no fee cap, so it starts at the market rate and rises only when it is outbid. Budgeted posts that miss their deadline are merged into such a post.
  The first version lifted the cap of each of them, which a model that did not write it found to allow 32 uncapped posts at once.
- **Cost.** A flood of requests from accounts with a balance can cost a node 36 slots a day beyond its budget, at the market rate. Those fees leave the reserves.
- **Tests.** `awaited_post_follows_the_last_within_40_blocks_at_any_base_fee`, `post_bids_a_base_fee_above_the_daily_budget`.
