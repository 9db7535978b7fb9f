# A member's Redeem voided the receipt of its own transfer (partly open)

Found by a model that did not write the code, on processes.

- **Showed:** a watcher's `member send` got a receipt, and all nodes crashed before a checkpoint, for `inclusion_timeout`. The watcher returned first,
  and redeemed its settled balance. The transfer then failed, although nobody had overdrawn.
- **Cause:** the redeemer read only the settled ledger, and a forced import executes a posted Redeem before the unsettled log.
- **Fix:** the node stores each transfer's debit before it sends it, and redeems none of that until its nonce has settled.
- **Rejected:** taking the balance from the replica, with which a quorum could keep a watcher from redeeming.
- **Cost:** the debit of a transfer that never executes stays unredeemed until the account's next action settles.
- **Open:** the record is lost with `node.redb`. And a transfer can follow a Redeem that is posted and not yet imported, if the outage starts in those few blocks.
  A deferred transfer has used its nonce, so its reservation ends while it still waits for a credit.
- **Tests:** `posted_redeem_leaves_the_funds_of_an_unsettled_transfer`. `posted_redeem_leaves_the_funds_of_a_transfer_whose_record_is_lost`
  and `posted_redeem_leaves_the_funds_of_a_deferred_transfer` are expected to fail.
