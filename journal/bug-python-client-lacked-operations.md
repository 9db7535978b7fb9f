# `tovana_client` refused the receipts of members' operations

- **Found by** a model that did not write the code, by reading.
- **Symptom.** A valid receipt of a join, a sweep, an equivocation report, a cancelled registration or a Redeem by amount was reported as malformed.
- **Cause.** The client's encoder lacked those parts of era 2, and no test had them.
- **Fix.** It has them, and both languages are tested against one file of vectors.
- **Test.** `test_member_operations_match_their_vectors`.
