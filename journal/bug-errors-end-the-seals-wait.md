# Errors were turned into harmless answers

Found by a model that did not write the code, by reading.

| Error | It became | Fix | Test |
|---|---|---|---|
| The audit of an unsettled custody log fails. | An unreadable log, so the watcher sealed over its receipts after 480 blocks. | The log counts as unsettled, with no proof of a fault. | `no_error_ends_the_wait_for_an_unsettled_log` |
| The log is lost or unreadable. | No custody, or the same 480 blocks. | The guard waits for [the end that it has recorded](retained-logs.md). | `guard_withholds_its_seal_without_the_log_and_settles_from_a_retained_one` |
| A call to the replica fails. | No segments, so the node took its own checkpoint for a fork, and skipped a round of posts. | Only an answer shows that the replica lacks a segment. | `a_failed_call_does_not_show_that_the_replica_lacks_a_segment` |
| A file of the consensus journal has a damaged header. | An empty file, which was then overwritten. | The checksum repairs one damaged byte. Otherwise the file is moved aside, with an error in the log. | `a_damaged_header_is_repaired_or_else_its_file_is_retained` |

**Cost.** A lasting error delays exits by up to 30 days. A node whose replica does not answer may post one round of a fork's
data. An operator whose journal header is beyond repair still counts as one that has lost its disk.
