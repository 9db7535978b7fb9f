# A replica that dies at its start stays a zombie

**Found by:** CI, where `watcher_guards_while_each_replica_is_killed` timed out.

**How it showed:** The test failed in 11 of 30 runs under load. It kept signalling the guard's first child, a zombie, so the real replica survived.

**Cause:** If the replica process died before its link connected, the supervisor started the next one without waiting for it. Each such death leaked one process id.

**Fix:** The supervisor reaps the process after every attempt.

**Test:** `watcher_guards_while_each_replica_is_killed`, unchanged.
