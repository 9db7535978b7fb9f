# No exit was posted above the relay's fee cap

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** At base fees of 10,500,000 to 14,000,000, a wallet with no base coins waited 2,880 blocks for a
  connector.
- **Cause:** A relay's bid was clamped to its burst, `challenge_reward` / 10, so it never confirmed.
- **Fix:** A full budget may be overdrawn by one post, up to a day's budget, and then refills for that much longer. The
  long-run spend is unchanged.
- **Cost:** At such fees a node posts about every `2 * base fee / 69,444` blocks. Above `challenge_reward` for one slot,
  no node can relay within its budget; that part is open.
- **Test:** `posts_above_the_burst_bid_the_base_fee_and_keep_to_the_daily_budget`.
