# A partly paid batch that lacked funds showed no paid row

- **Found by** a model that did not write the code, which killed the gateway during a batch of 10,000 rows.
- **Symptom.** All rows stayed `open`, and their debits were unmatched. After a lost database, the `PUT` got 422 and the
  batch could not be cancelled.
- **Cause.** The engine's checks found the paid rows, but returned only the error of the balance.
- **Fix.** After that error the driver looks the batch up, and stores its rows. A batch whose key the ledger has is
  accepted without funds.
- **Cost.** One lookup for each retry of an unfunded batch.
- **Tests.** `unfunded_batch_shows_its_paid_rows_and_can_be_cancelled_after_a_lost_database`.
