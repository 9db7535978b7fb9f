# `tovana_client` returned an earlier payment's receipt

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** Behind a node that repeated its first account answer, two payments of 250 both got a verified
  receipt, and 250 was paid.
- **Cause:** The client believed a nonce below one whose receipt it had verified, and the manual's example signed
  without a salt.
- **Fix:** The client remembers the nonces of verified receipts. The example uses `sign_payment`, whose salt also covers
  a second client. Verifying the account proof was rejected: it needs the bare SHA-256 compression function, which
  Python's libraries do not expose.
- **Cost:** None. Two clients that call `sign_transfer` with one stale nonce still sign one operation, as era 1's format
  requires.
- **Test:** `test_stale_node_does_not_give_a_payment_the_receipt_of_an_earlier_one`.
