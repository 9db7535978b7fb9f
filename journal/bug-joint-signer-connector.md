# Joint signers signed a withdrawal that nobody could pay

- **Found by** a model that did not write the code, with a proxy that stood for a dishonest gateway.
- **Symptom.** With a zeroed connector signature, or the spent connector of an equal earlier withdrawal, the account was
  debited and the destination got nothing.
- **Cause.** The signer checked only that the connector had existed. The ledger checks neither before it debits.
- **Fix.** `Authorization::allows_action` verifies the signature, which covers the connector, the destination and the
  amount. The signer also requires an unspent connector, and gives at most 100 signatures for each action, because each
  refund costs a fee.
- **Cost.** One more read of the base ledger for each signature.
- **Remains.** A gateway can name the unspent connector of another account's pending withdrawal of the same amount to
  the same destination. One Payout then ends both. Only the ledger can refuse that, so it needs new rules.
- **Tests.** `no_changed_field_of_an_approved_action_moves_or_strands_money` flips every bit of each kind of action.
  `test_signers_are_shown_the_stored_fee_and_refuse_an_unpayable_connector` runs the commands.
