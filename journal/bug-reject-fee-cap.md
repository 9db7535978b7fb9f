# A Reject's fee cap lost small vaults

Found by a model that did not write the code, on real processes.

- **How it showed.** With blocks full at 250,000 a slot, a watcher won its game, never confirmed its Reject, and the
  Repay took a vault of 100,000.
- **Cause.** A Reject's fee was capped at its vault's amount. The Repay has no cap.
- **Fix.** Rejects have no cap. Lifting it only near the deadline would fail a watcher that is away then. Each pending
  Reject still gets an equal part of the class's coins, so small vaults cannot use up the part of a pending large one.
- **Cost.** A challenger can pay more for a Reject than its vault holds. If its coins do not cover all pending Rejects
  at the market rate, none has priority.
- **Test.** `reject_confirms_while_a_slot_costs_more_than_a_small_vault`.
