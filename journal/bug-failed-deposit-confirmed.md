# A deposit that was reported as failed could confirm

- **Found by:** A model that read the code.
- **How it showed:** The base ledger dropped a deposit's unconfirmed parent, and the wallet advised another deposit.
- **Cause:** A missing parent counted as a conflict, although anyone can broadcast it again.
- **Fix:** A deposit stores its ancestors, and shares the code of `send-base`. The wallet's own connectors and posts are broadcast again too.
- **Cost:** An older wallet's deposit whose parent is gone stays unfinished.
- **Test:** `deposit_whose_parent_was_dropped_is_not_reported_as_failed`.
