# `upgrade --cancel` on a restored node reports an old commit (open)

- **Found by:** A model that did not write the code, in 2 of 2 runs. [The fix for a lost decision](bug-cancel-after-lost-decision.md) caused it.
- **How it showed:** During the replay, the command said "too late", and named the commit of an earlier upgrade. With a renewal pending, it aborted that,
  but the guard's restart cut its connection. It never reported a false success.
- **Cause:** `abort_unrecorded_commit` takes every commit that the replay finds for the one that it raced.
- **Direction:** Wait for the end of the replay, and fail only for a commit that was not final when the command began. There is no test.
