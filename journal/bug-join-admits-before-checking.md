# A refused `member join` stopped all deposits

Found by a model that did not write the code.

- **Showed as:** a standing watcher's `Admit` confirmed, the ledger refused its Join, and it renewed a lease with no seat.
- **Cause:** the irreversible step came before the ledger's checks. A URL over 256 bytes did the same.
- **Fix:** `join` and `bond` first execute their action on a copy of the head, which may lack only the registry entry. `join` also
  checks the coins for channel bonds. `member leave` retires a watcher that is admitted and has no seat.
- **Cost:** a standing watcher needs a new key to take a seat.
- **Test:** `refused_join_admits_no_watcher_and_leave_ends_an_admission`.
