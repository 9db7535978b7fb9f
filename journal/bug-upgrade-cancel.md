# `upgrade --cancel` did not abort

Found by a model that did not write the code, on real processes.

- **How it showed.** The command succeeded, and the next block confirmed the commit. After a restart, a cancelled node
  did not abort at all.
- **Cause.** The cancellation was a flag in memory, which the node read after the next block. During a renewal, which
  has no stored consent, it was not even set.
- **Fix.** The cancellation is stored, and the abort is broadcast at once. The command waits for a final abort, and
  fails if the commit confirms.
- **Cost.** After the node has signed the commit, the command takes `confirmations` blocks.
- **Test.** `cancellation_makes_the_abort_due_at_once_and_after_a_restart`.
