# A forked child kept the Python wallet's lock

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A process pool was forked during a payment. The parent's next payment blocked until the workers
  ended.
- **Cause:** `flock` was released only by closing, and the child shared the open file.
- **Fix:** The holder unlocks explicitly, and a child closes its copies at the fork, in case the parent dies.
- **Cost:** None.
- **Test:** `test_forked_child_does_not_keep_a_lock`.
