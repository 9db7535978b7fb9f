# An identifier with the form of a generated one stranded a link, or blocked all payouts

- **Found by** a model that did not write the code, with identifiers such as `transfer-20270110-` and a UUID.
- **Symptom.** A link was reported as paid with no secret, and its funds were out of reach. A payment held the lock of
  the nonces in every retry.
- **Cause.** The engine reads `transfer-NUMBER-HEX` as the nonce and salt of a transfer without a name, so that another
  device can repeat it.
- **Fix.** The gateway refuses the form unless the ledger has already paid it. The engine refuses it for a link, and
  never submits it for a nonce that the account has not nearly reached, so a stored one no longer blocks others.
  Treating it as a key was rejected: a device that reads it after the account has passed the nonce could not tell which
  it is, and an identifier that an earlier release has paid would pay again.
- **Cost.** One more proved read when a transfer without a name is resumed. A link that an earlier release has stranded
  stays so.
- **Tests.** `identifier_with_the_form_of_a_generated_one_moves_nothing`.
