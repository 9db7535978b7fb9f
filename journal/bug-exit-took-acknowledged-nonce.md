# A forced exit or a failure voided acknowledged transfers

Found by a model that did not write the code.

- **Showed:** a transfer had a receipt, and all operators crashed. A second device exited 5,000 with the same nonce, and the transfer of 700,000
  was gone after the resumption. An overtaken operation that failed voided every later receipt of its sender too.
- **Cause:** forced imports execute before the unsettled log. The exit used the transfer's nonce, and a failure left its own unused.
- **Fix (era 2):** between a forced import and the log's next import, a logged action may share the nonce that a forced exit used, or skip the
  nonce of one that did not. It uses its nonce even if it fails. Exits that never use a nonce would be simpler, but clients find a withdrawal by it.
- **Cost:** one record for each exit in a forced import.
- **Tests:** `overtaken_transfer_*` and `transfer_that_lost_its_funds_to_an_exit_voids_no_later_receipt` in the ledger's `eras/outages.rs`.
