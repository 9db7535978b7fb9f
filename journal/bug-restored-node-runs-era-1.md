# A restored node took an upgraded network for era 1

Found by models that did not write the code: the lease by reading, and the double payment on processes. The stale disk was found during the fix.

- **Showed:** while a restored watcher replayed settlement, `/v1/era` answered `null`. A second host's SDK then ignored the ledger's idempotency keys,
  and paid a key twice. `export-network` wrote a file of era 1, and `upgrade --renew` reported the old commit as its result. The watcher posted
  renewals of era 1, which the registry ignores. With a backup of era 1, it also counted its disk as current, and could sign.
- **Cause:** a node starts in the era of its network file, and learns of a commit only at the end of its replay.
- **Fix:** the era is unknown until that replay ends, while the replica is in a later era, and while a node that has signed a commit lags.
  Those routes and the membership commands then refuse, and `tovana upgrade` waits. The lease and the check of the disk read the watcher's own
  registry renewals from the base ledger in every era.
- **Checked by reading, and unchanged:** Claims, Redeems, proofs, checkpoints, takeovers, channel roots, attestations and registry changes wait for
  settlement. Payouts, demands, Repays and sweeps check the base ledger's present state. Registrations have a deadline, and may be posted needlessly.
- **Cost:** after each start in era 1, `/v1/era` is `unavailable` until settlement has caught up, and the first renewal waits for up to one block.
- **Limit:** a watcher that has never renewed in the registry starts to do so only when its replay reaches the commit.
- **Tests:** `restored_watcher_does_not_take_an_upgraded_network_for_era_1`, `watcher_with_a_disk_of_era_1_replays_the_upgrade_before_it_signs`.
