# A node that was behind answered as if it were current

- **Found by** models that did not write the code, with restarts after an outage and with partitions.
- **Symptoms.** An old balance at a new height; a statement and a history without a final transfer; `/ready` with settlement 204 blocks
  behind; and a followed statement with entries before its future start.
- **Causes.** "No checkpoint is pending" was taken for "no quorum is up". A node that had been synced once stayed so. Readiness ignored
  settlement. The client turned a future start into the newest cursor.
- **Fix.** The settled ledger answers only if the replica has no longer log and got no block for 3 s, and it reports its own height. A head
  over 5 s old proves no absence. A past period needs a block at or after its end. Readiness needs settlement within `select_timeout`.
- **Cost.** While no quorum is up, histories and open periods are unavailable, and operators read no accounts.
- **Remains.** [A watcher that is cut off only from the operators](bug-cut-off-watcher.md).
- **Tests.** `a_node_with_an_old_head_denies_nothing_that_a_later_block_may_hold`, `a_followed_statement_has_no_entry_before_its_future_start`,
  `a_watcher_that_is_cut_off_stops_reporting_accounts`.
