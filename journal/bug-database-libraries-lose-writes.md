# The database libraries lost writes without an error

Models that did not write the code found these, by reading the libraries and by damaging the files of stopped nodes.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| fjall's only worker deadlocks: each write to a full memtable queues a request, and the worker blocks on its own full queue. | The writer rotates a full memtable itself. It may wait for a slow flush. | `writes_that_outrun_the_worker_do_not_deadlock_it` |
| fjall cuts a damaged older journal short, and empties a keyspace with no manifest. The log or index then has holes. | Each batch moves a marker in every keyspace, and a damaged log is downloaded again. Two rows a keyspace and batch. Older releases cannot read the log. | `a_lost_manifest_or_the_lost_end_of_a_journal_is_reported`, `batches_that_are_lost_before_later_ones_are_reported` |
| An empty table file stopped the guard at each start, because EINVAL did not count as corruption. | It does. | `flipped_bit_or_missing_file_never_gives_a_wrong_answer` |
| After a kill, redb drops a last commit with a corrupt page. The base ledger lost final blocks. | Two-phase commits, with one more sync. | `corrupt_last_commit_of_a_killed_node_is_refused`, `a_corrupt_last_commit_before_a_kill_is_reported` |
| With an empty or deleted `blocks.redb`, the base ledger began a new chain and signed final heights again. | It refuses to start. `blocks.created` tells that from a first start. | `empty_or_missing_block_file_is_refused` |
| A corrupt file of the highest reservation stopped the signer, because the peers' copy had the lost key. | Recovery replaces the file. | `a_peers_copy_replaces_the_corrupt_file_of_the_highest_reservation` |
