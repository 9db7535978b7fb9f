# Operators stayed unready because of a dispute

Found by a model that did not write the code, on real processes.

- **How it showed.** An operator that lost its disk during a game failed the `game` duty until it restarted. In another
  run, three operators were unready for lack of a Reject signature, though the watcher rejected the Claim.
- **Cause.** Only a running game cleared its failure. An operator's channel and signatures are best effort, but their
  lack counted as a failure, for which it has no remedy.
- **Fix.** The failure of a game ends with the game. An operator does not try to play a channel whose acceptance it has
  lost, and only logs a missing signature. A watcher still reports both.
- **Cost.** An operator that cannot reject a false Claim stays ready. The alert for the false Claim still fires.
- **Test.** `failure_ends_with_its_task`.
