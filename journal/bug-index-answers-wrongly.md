# A node answered from an empty, corrupt or foreign index

- **Found by** a model that did not write the code, with rollbacks, takeovers, corrupt tables and deleted manifests.
- **Symptoms.** Empty histories and statements with status 200, `nonce_used` for an executed transfer, and status 500 for good.
- **Causes.** fjall replays a keyspace's clear at each start, over tables that were ingested since. It replaces a keyspace with no
  manifest by an empty one. A read error rebuilt nothing. An index that was ahead of the log was kept, although a takeover can drop those blocks.
- **Fix.** One mechanism deletes the directory: at a rollback, after any failure of the index, and at start unless both cursors name a
  root of the log and no batch is missing. Readers get `unavailable` meanwhile. A second failure in one process ends it, as on a full disk.
- **Cost.** Every node rebuilds its index once after the upgrade, and after a power loss that left it ahead. A repair restarts the replica's tasks.
- **Tests.** `the_history_is_complete_after_the_loss_of_any_manifest_or_journal`, `an_index_that_is_ahead_of_the_log_does_not_outlast_a_takeover`,
  `an_index_outlasts_a_rollback_and_a_restart_and_is_rebuilt_if_a_table_is_corrupt`.
