# The guard lost its last log lines when it restarted in a new era

- **Found by:** `guard_reports_its_turn_to_restart_and_then_gets_its_offers_again`, which failed 2 of 15 runs.
- **How it showed:** The watcher's log lacked the line that announces the restart.
- **Cause:** Another thread writes the log, and `exec` discarded its queue.
- **Fix:** The node flushes the log first.
- **Test:** The same test.
