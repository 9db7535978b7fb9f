# A restart hid a fork's loss from the fronting cap

Found by a model that did not write the code, by reading.

- **Showed as:** an operator that restarted between a Payout and its import counted no loss, and reported none. The next fork could
  take half of its remaining capital at once.
- **Cause:** it stored only each Payout's total, and not the withdrawals whose credit it must check.
- **Fix:** it stores those from the post until the import.
- **Cost:** 48 bytes in `node.redb` for each fronted withdrawal until then.
- **Test:** `restart_before_the_import_hides_no_loss_and_invents_none`.
