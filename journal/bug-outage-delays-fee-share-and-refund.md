# An outage voided a receipt although nobody had exited

Found by a model that did not write the code, on real processes.

- **Showed:** an operator sent its whole balance after an epoch boundary, or a user sent a refund. After an outage of all nodes for `inclusion_timeout`, that transfer was gone.
- **Cause:** forced imports shared the fees before the overtaken log had paid them, and saw a connector's spend before its withdrawal existed.
  Both credits arrive after the log's first import, which had dropped the deferred transfer.
- **Fix (era 2):** that import shares the fees again. [The retries](bug-deferred-actions-single-pass.md) go on while an action fails, for `inclusion_timeout`.
- **Rejected:** a debt with no end. It needs a lookup at every credit, or else retries in every import for good.
- **Cost:** a payment that waits for a refund executes late, and its sender can spend the funds first. A sender that takes it for void, and pays again with no idempotency key, pays twice.
- **Tests:** `transfer_of_a_share_of_the_fees_executes_in_the_first_import_of_the_log`, `transfer_or_paid_exit_of_a_refund_executes_after_the_proof_of_its_connector`.
