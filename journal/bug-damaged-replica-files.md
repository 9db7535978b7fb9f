# Three kinds of damaged file stopped a replica for good

A model that did not write the code found the first. The others were found while writing a test that damages each kind of file.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| A read of a corrupt table of the log answered 500 for good, and a compaction of one restarted the replica forever. Only the start checked the log. | The read answers `unavailable`. The replica restarts once a quorum is up, reads every row, and downloads a corrupt log again. Any failure that poisons the database costs that scan. | `a_log_with_a_corrupt_table_is_downloaded_again` |
| With a flipped bit in a snapshot's `byte_count`, the replica took every later block for invalid. The state root does not cover it. | A stored header must confirm it. `operation_count`, which only the status reports, is still unchecked. | `a_snapshot_with_a_corrupt_byte_count_is_ignored` |
| Without its first file, the consensus journal failed with "File exists". A new file was named by the number of files. | It takes the first free name. | `a_deleted_file_does_not_prevent_new_ones` |

`a_watcher_recovers_from_the_loss_of_any_file`, `a_watcher_recovers_from_damage_to_any_file` and `an_operator_recovers_from_damage_to_any_file` delete, and flip a bit in, one file of each
kind in a stopped node's directory, the guard's included. The node's first answers must equal those from before, and it must become ready.
