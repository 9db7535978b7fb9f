# A withdrawal was reported as expired, and executed later

Found by two models that did not write the code.

- **Showed:** `resume` said "expired unexecuted" and forgot the withdrawal. The user withdrew again, and the destination was paid twice.
- **Cause:** an earlier `resume` had signed a later deadline, and stored nothing. Also, since logged withdrawals outlive an outage, a
  watcher's forced imports no longer showed that one had expired.
- **Fix:** the command-line wallet and the Python SDK store a renewed deadline before they sign it. In era 2 an expiry is final only once every
  answering watcher's log has passed the deadline. Relays refuse an expired exit.
- **Cost:** during forced progress an unexecuted withdrawal stays unfinished.
- **Test:** `exit_of_era_2_expires_only_once_the_log_has_passed_its_deadline`.
