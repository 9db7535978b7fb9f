# A genesis member that started late kept the ledger closed

Found by a model that did not write the code, on real processes.

- **Showed:** the second watcher first started after it had been passed over. Its stake deposit was refused without end, and the others' stakes stayed locked.
- **Cause:** the ledger opens only with every genesis stake, and a member coordinates its own deposit, which needs a seat. Silent operators lost theirs too.
- **Fix (era 2):** until the ledger opens, nobody loses a seat for silence. A watcher that the registry has removed loses it at the opening.
- **Rejected:** opening without that stake, because a majority could then open with a smaller committee than genesis names.
- **Cost:** a closed ledger has no takeover. It needs every member anyway.
- **Test:** `late_genesis_members_keep_their_seats_until_the_ledger_opens`.
