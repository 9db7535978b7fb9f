# The audit reported a false violation, and did not name a skipped node

Found by a model that did not write the code.

- **Showed:** after a partition, `tovana audit` said that three acknowledged withdrawals were not at their positions. A node that
  missed the audit's first request was skipped, and the report did not say so.
- **Cause:** a withdrawal that is submitted again may take another nonce, and so another operation identifier. `bench` kept the first.
  The wallet itself reports the receipt that it got.
- **Fix:** the record takes the identifier and the nonce from the receipt. The report has `unreachable_nodes`.
- **Cost:** none. A node that is down from the start is still no violation.
- **Tests:** `receipt_with_another_nonce_replaces_the_recorded_identifier` and `audit_survives_broken_connections`.
