# A withdrawal with other terms got a receipt as the copy of an exit

Found by a model that did not write the code.

- **Showed:** after a posted exit of 5,000, a withdrawal of 9,000,000,000 that named the same connector got a valid receipt. Nothing was paid.
- **Cause:** the one free logged copy of an exit was recognized by its sender and connector alone.
- **Fix:** the ledger stores a digest of the exit's terms, identity and reference, and refuses any other as a duplicate.
- **Cost:** 32 bytes for each exit.
- **Test:** `withdrawal_with_other_terms_is_no_copy_of_an_exit`.
