# A rollover presigned vaults while receipts were suspended

- **Found by:** The logs of the `quorum-loss` scenario.
- **How it showed:** After evictions, members presigned rollovers during forced progress, failed to register them, and started again.
- **Cause:** The rollover needed only a synced head. Each attempt takes vault indexes and a permit of each watcher, outside the budget of requests.
- **Fix:** A head that issues no receipt lists no rollover.
- **Cost:** The first rollover after a suspension waits for the next turn, at most 30 blocks.
- **Test:** `blocks_of_a_quorum_that_returns_during_a_takeover_are_not_served`.
