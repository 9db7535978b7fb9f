# A new mirror or archive copy was never completed

Found by a model that did not write the code, on real processes.

- **How it showed.** A node was ready while a new copy lacked old chunks. A replaced mirror never got the archived
  snapshots, and the watcher that later started from it signed no vault.
- **Cause.** A fill began at a random chunk, and ended at the first intact one. Nothing visited the files of snapshots,
  or those of a running merge. A lost snapshot kept its fault, and was not archived again once it was recomputed.
- **Fix.** [A verifier](complete-copies.md) passes over the log, the index and the snapshots before the node is ready. A
  snapshot that no location has is no fault, and each search for snapshots to move reads the files again.
- **Cost.** Marker files in each copy, and one pass after each change of the copies.
- **Tests.** `each_copy_is_complete_whenever_the_verifier_says_so`,
  `a_restart_or_a_second_loss_during_a_fill_starts_it_again` and
  `a_new_mirror_and_a_new_archive_copy_are_complete_when_the_node_is_ready`.
