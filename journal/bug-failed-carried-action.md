# A carried action that failed voided its sender's later receipts

Found by a model that did not write the code, by reading.

- **Showed:** a takeover dropped a block with two transfers of one user. The first had lost its funds, and the second, which had not, was void too.
- **Cause:** leaders propose the dropped actions as new ones, and a failed action uses no nonce.
- **Fix (era 2):** once no carried action executes, leaders propose a `SkipAction` for each that fails. The ledger checks that it would fail, and uses its nonce.
  The sender's history lists it, because a second model found that wallets took the gap for a forced exit, and refused every file.
- **Rejected:** logging the failed action, because one faulty leader could then get a receipt for an unfunded transfer. Allowing a gap in the nonces,
  because that leader could then skip an action that would succeed.
- **Cost:** a new operation, which programs that decode the whole log or that history must know. For `inclusion_timeout` after a takeover, a faulty leader can use the nonce
  of any signed action that fails.
- **Remains:** a carried action is not deferred or netted, and does not share its nonce with a forced exit. The ledger cannot tell it from an action
  that never had a receipt, and whose sender was told that it failed. A proof of the block's votes could, and was not tried.
- **Tests:** `a_carried_action_that_fails_voids_no_later_receipt`, `only_a_failing_action_is_skipped_and_only_after_a_recent_takeover`.
