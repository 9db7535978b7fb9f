# An abandoned deposit blocked upgrades once one of its signers had left

Found by a model that did not write the code, on processes.

- **Showed as:** a deposit was unfunded at a renewal, and its input was then spent. Every later renewal demanded each signer of the
  previous one, also a member that had left with its stake. And in era 1, every attempt failed if a participant had not certified such a deposit.
- **Cause:** the output of an unconfirmed sweep counted as fundable, because nothing ever spends a vault that does not exist. And a member
  with no graph reported the registered vault, so the plan needed signers that the coordinator had not invited.
- **Fix:** a conflict extends to the sweeps that depend on the deposit. The coordinator omits such vaults, and the plan has their
  transactions as proof. On other nodes, an absent signer of only unfunded vaults no longer prevents consent.
  A coordinator that did not certify the deposit asks the signers for that proof, and verifies it against the base ledger.
- **Cost:** while such a vault exists, each of the coordinator's polls makes one more call to each signer.
- **Tests:** `conflicted_deposit_that_the_coordinator_did_not_sign_needs_no_former_signer` on processes,
  `coordinator_without_its_graph_omits_the_vault_of_a_conflicted_deposit`, `false_proof_of_a_conflict_removes_no_vault`,
  `deposit_that_is_revoked_two_eras_late_needs_no_further_sweep`,
  `member_without_its_graph_omits_a_registered_vault_only_for_a_conflicted_deposit`.
