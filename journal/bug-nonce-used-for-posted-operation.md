# An operation that had executed from a base transaction got `nonce_used`

- **Found by** a model that did not write the code, by resending a paid exit to every node.
- **Symptom.** `nonce_used` means that another operation has the nonce, so a client could withdraw again.
- **Cause.** Nodes looked for a repeat only among the logged operations.
- **Fix.** The replay for statements indexes the posted operations that succeed. Their resend gets `executed_on_base`, with the txid.
- **Cost.** A new error code. `nonce_used` waits until the statements cover the head, which is usually 100 ms.
- **Test.** `only_an_operation_that_did_not_execute_gets_nonce_used`.
