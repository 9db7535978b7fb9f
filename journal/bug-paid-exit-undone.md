# A paid exit was undone after an outage

Found by a model that did not write the code.

- **Showed:** a user received a transfer, exited, was paid by an operator, and sent another transfer. All nodes then crashed for `inclusion_timeout`.
  Afterwards the user had both the balance and the payment, and the last transfer was gone.
- **Cause:** the forced import executed the exit before the logged transfer that funded it. It failed, left a gap in the nonces, and never ran again.
- **Fix (era 2):** such an exit is queued, and each import executes it again until the log has imported a block. Its nonce may be skipped. A retry
  follows the rules of a new post, so it executes nothing that a wallet may have reported as expired.
- **Rejected:** a retry at the log's own import of that block, whose cost no checkpoint declares.
- **Cost:** one record for each such exit. Retries share an import's quota of due tasks.
- **Later:** [retries repeat, and no longer expire](bug-deferred-actions-single-pass.md).
- **Test:** `paid_exit_that_overtook_its_funds_is_debited_once_and_voids_no_later_receipt`.
