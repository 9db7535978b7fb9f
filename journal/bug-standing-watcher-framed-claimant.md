# A standing watcher could frame a claimant, and so stop all deposits

- **Found by** a model that did not write the code. Its watcher had a confirmation relayed while the claimant was down, and
  then spent the channel root.
- **Symptom.** Every signer left the honest claimant out of new vaults until it restarted. If that was the cosigning watcher,
  deposits stopped.
- **Cause.** A signer repeats a refused call every 5 s. It skipped the checks of the offer for a confirmation that it had
  verified once, so the claimant's right refusal of a spent root, or of an expired offer, counted against it.
- **Fix.** Every repeat checks the offer first, as it already did for the other calls. A failed check ends the refusal.
- **Why vaults stay guarded.** Only the challenger can spend its root, and the channel is then of no use. A valid offer that
  the claimant refuses still excludes it, and the conditions under which a watcher signs are unchanged.
- **Cost.** One check of the offer every 5 s for each refused confirmation.
- **Tests.** `a_watcher_that_spends_the_root_of_a_relayed_confirmation_frames_no_claimant`, and for the other direction
  `a_claimant_that_gives_a_signer_other_labels_is_blamed_for_its_refusal`.
