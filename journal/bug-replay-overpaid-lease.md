# A standing watcher overpaid its lease while it replayed settlement

- **Found by** a model that did not write the code, by reading. The test shows it on separate processes.
- **Symptom.** Each renewal during a replay burned up to 540,000, in place of 30,000.
- **Cause.** The fee counted from the lease in the replayed registry, which lacked the later renewals. That registry could also make a watcher renew a lease that it had terminated, or terminate one that it had bought again.
- **Fix.** Until settlement has read the newest confirmed lease, that lease decides the fee, and whether the watcher has terminated. After a start it comes from the base ledger.
- **Limit.** If the registry refused that lease, the renewals during the replay pay too little, and are refused too.
- **Test.** `standing_watcher_pays_for_each_block_once_during_a_replay`. The termination cases have none.
