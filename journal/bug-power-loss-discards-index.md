# A power loss discarded the whole history index

Found by a model that did not write the code, in a run with 40 operators. Another such model found the second cause on real processes.

- **How it showed.** After a power loss, 28 of 41 nodes rebuilt their index from genesis.
- **First cause.** A large run goes straight to a table. The library then flushes that keyspace's memtable without syncing
  the journal, so the other keyspaces came back with an older marker, which counts as lost writes.
- **Second cause.** The index covers segments that the log has not synced, and may reach the disk first.
- **Fix.** The journal is synced before the table, with no batch in between. A write that covers unsynced segments includes
  a record of their keys, by which the start removes them again.
- **Other options.** Indexing only synced segments would delay history reads by up to 1 s, or let any reader force syncs that
  block commits. Scanning for the stale keys would read the whole local index.
- **Cost.** One more sync of the index for each large run, and 20 bytes for each key of an unsynced segment, until the next
  sync. Earlier releases ignore the records.
- **Tests.** `a_power_loss_at_the_write_of_a_table_keeps_the_synced_index`,
  `an_index_that_is_ahead_of_the_log_loses_only_the_keys_of_the_lost_segments`.
