# An honest upgrade unseated a new watcher

Found by a model that did not write the code.

- **Showed:** a cosigning watcher was seated, and all members consented. The commit confirmed without its signature, and it lost its seat.
- **Cause:** the commit names the settled roster, the registry starts from that, and the new seat had not settled.
- **Fix:** a member is not ready while its head has a cosigning watcher that the settled ledger lacks. It checks again before it signs the commit.
- **Cost:** an upgrade waits until a new seat has settled. A watcher that joins while a signed commit is unconfirmed is still unseated.
- **Test:** `commit_waits_for_a_watcher_that_only_the_head_has`.
