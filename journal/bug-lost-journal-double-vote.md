# An operator that lost its journal votes twice

- **Found by** a model that did not write the code, by reading. It was listed as a loss of that operator's stake.
- **Symptom.** A leader whose disk is deleted, and whose peers have forgotten its vote, proposes a second block in the same view.
- **Cause.** On a stalled chain it [resumes](double-vote-guard.md) unless a peer shows it a vote that its journal lacks.
- **Refuted within the tolerated faults.** The ledger slashes for two finalize votes, which need two notarized blocks in one view, or if a third
  of the committee voted twice. Both need 14 of 40 operators to lie or to have lost a journal.
- **Remains.** With 13 liars, who lose their own stakes, one lost journal is the fourteenth double vote. So are 14 lost journals.
- **No fix is possible in the ledger.** The evidence equals that of 14 colluders, who can fork the log. A higher threshold would spare those.
- **Nor in the node.** It must resume on 26 answers, or 13 dead operators would stop the chain after a restart. Suppose that 26 peers stored each
  vote first. Both sets of 26, out of 39, can overlap in only the 13 liars. A restored backup then looks like an intact disk.
- **Tests.** `a_double_vote_after_a_lost_journal_costs_no_stake`, with two votes of a real replica. Expected to fail:
  `a_lost_journal_costs_no_stake_if_a_third_of_the_operators_vote_twice`.
