# One signer blocked a joint payment, and a fall in fees made a withdrawal unsignable

- **Found by** a model that did not write the code.
- **Symptom.** After one interrupted `joint reject`, two approvals waited for ever under "It is approved". After
  congestion ended, signers refused the gateway's fee.
- **Cause.** The command posted `/cancel`, which nothing undoes, before a second signer was present. The engine keeps
  its first quote, while each command derived its limit from the present one.
- **Fix.** The gateway starts the cancellation when enough rejecting signers are present. `approve` ends with an error
  if a caller has cancelled. The proposal names the stored fee, which the signer shows.
- **Cost.** The new `joint reject` needs the new gateway.
- **Tests.** `test_rejection_by_one_signer_leaves_the_payment_payable`,
  `test_signers_are_shown_the_stored_fee_and_refuse_an_unpayable_connector`.
