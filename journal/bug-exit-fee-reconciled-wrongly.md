# A reconciliation gave the fee of an exit's key to another payment

- **Found by** a model that did not write the code, which stopped two of four operators under open withdrawals and transfers.
- **Symptom.** The `fees` entry after an exit had the identifier of a transfer, or none.
- **Cause.** The gateway joins entries to payments by nonce. An exit does not use its signed nonce, and its debit has a substitute.
  The fee's entry keeps the signed one, which a later payment takes.
- **Fix.** A posted fee that directly follows an exit's debit, in the same base transaction, takes that debit's nonce. If the
  fee starts a page, the gateway reads that transaction's entries.
- **Rejected.** Correcting the nodes' statements, because stored ones would stay wrong, and nodes of two releases would disagree.
- **Cost.** One more read of the statement for a page that starts with a posted fee.
- **Tests.** `only_the_fee_of_an_exit_takes_its_nonce_wherever_a_page_starts`.
