# `upgrade --cancel` on a restored node reports an old commit

- **Found by:** A model that did not write the code, in 2 of 2 runs. [The fix for a lost decision](bug-cancel-after-lost-decision.md) caused it.
- **How it showed:** During the replay, the command said "too late", and named the commit of an earlier upgrade. With a renewal pending, it aborted that,
  but the guard's restart cut its connection. It never reported a false success.
- **Cause:** `abort_unrecorded_commit` takes every commit that the replay finds for the one that it raced.
- **Fix:** The command waits for the replay and the guard's restart, and fails only for a commit that was not final when it began.
- **Test:** `cancel_during_a_replay_does_not_fail_for_an_earlier_commit`.
