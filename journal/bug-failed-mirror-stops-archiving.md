# A failed mirror stopped all archiving

Found by a model that did not write the code, on real processes.

- **How it showed.** With the mirror unmounted, checkpoint data piled up on the local disk, also when no archive copy
  was on the mirror.
- **Cause.** Every archive task waited for the mirror, so that none would write to its mount point, and the list of
  chunks had to reach both copies of the store.
- **Fix.** Writes leave out a failing mirror. The store keeps the two oldest lists meanwhile, since the mirror may have
  no other. The verifier fills the mirror when it returns, and the node is not ready until then.
- **Cost.** A mirror that is full loses its archived pages before it has their chunks. That frees its space, but it
  cannot replace the data directory until it has been filled.
- **Tests.** `pages_leave_the_local_disk_while_the_mirror_fails_and_it_is_filled_afterwards`.
