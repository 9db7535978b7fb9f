# Statement entries had the wrong nonce or txid

Found by a model that did not write the code.

- **Showed:** an exit's entry had nonce 0, and its payout's 2^52. A deposit that a sweep credited had the sweep's txid.
- **Cause:** the recorder took the signed nonce instead of the ledger's, and the new vault's txid instead of the old one's.
- **Fix:** an exit's entry has the nonce under which the ledger lists it. A swept deposit has the txid that the sweep spends.
- **Cost:** none. Entries that a node has already stored do not change.
- **Tests:** `eras/statements.rs` in the ledger.
