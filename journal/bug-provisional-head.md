# An honest watcher was reported as slashed after an outage

- **Found by** a model that did not write the code. An operator's Redeem was logged but not checkpointed, and the watcher redeemed the same vaults in forced progress.
- **Symptoms.** When the operators returned, nodes listed the watcher as slashed and its Claims as false, and told it to replace its key. Afterwards
  `member report` no longer reconciled for either member.
- **Causes.** Until the resumption, a head imports base blocks in log order, and the queries and the monitor believed it. The report took an
  adjustment that adds or undoes a Redeem for income.
- **Fix.** While the head is in forced progress, the settled ledger answers, and the monitor ignores the head. The report offsets adjustments by
  the assigned vaults that its Redeem entries do not explain.
- **Cost.** Balances have no proof until forced progress ends. After an adjustment, the reconciliation no longer checks Redeem entries.
- **Tests.** `a_quorum_that_returns_does_not_hide_the_order_of_forced_progress`, `an_adjustment_that_undoes_a_redeem_is_no_income`.
