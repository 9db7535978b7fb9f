# A withdrawal was refunded, and then paid

Found by a model that did not write the code.

- **Showed:** a Payout stayed in the mempool while all nodes were down past `connector_deadline`. The ledger refunded, and the Payout then confirmed.
- **Cause:** the refund did not spend the connector. It was safe only if no payer was away for longer than `challenge_window`.
  The same expiry let a quorum turn a resumed exit into a refund, by executing the version with the earlier deadline.
- **Fix (era 2):** a pending withdrawal never expires, so nodes send no connector proofs. An unsettled one executes again whatever was force-imported,
  so a wallet reports an expiry only once the log itself has passed the deadline.
- **Cost:** a withdrawal that names a connector that never confirms stays debited. Wallets sign only final connectors.
- **Test:** `payout_that_confirms_after_an_outage_debits_its_sender_and_credits_its_payer`.
