# A node whose head was a takeover served invalid receipts and wrong past balances

- **Found by** a model that did not write the code, in a load run with a takeover.
- **Causes.** Receipts used the head's certificate, which no verifier accepts for a takeover. A past balance fell back to the head's
  state, which has the takeover's changes before their entries are stored.
- **Fix.** A receipt uses the header before the takeover, a state proof waits for a later one, and such a balance is `unavailable`
  until the log has grown.
- **Test.** `a_head_that_is_a_takeover_certifies_no_receipt_and_gives_no_past_balance`.
