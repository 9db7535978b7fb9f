# A cancelled load of the settled ledger blocked a later takeover

- **Found by:** A model that did not write the code, by reading. It was not shown on separate processes.
- **Cause:** A cancelled load kept its request for the next load, and nothing polled it meanwhile. The guard serves one read of settled data at a time,
  so a takeover that needed settled segments would wait for good.
- **Fix:** The load runs as a task of its own, to its end.
- **Test:** `a_cancelled_load_of_the_settled_ledger_ends_its_request`.
