# An erased operator took its own lag for a stalled chain

Found by a model that did not write the code, in a run with 40 operators.

- **How it showed.** 5 of 13 erased operators voted before they had caught up, while receipts went on. No double vote was seen.
- **Cause.** An operator resumed once its own head had stood still for 5 s, as it does during the download of a snapshot.
- **Fix.** If the quorum's highest certificate has advanced, the operator asks for the others' certified heads. It keeps
  waiting while the best of them is ahead of its own and advances. Advancing views alone would not do: faulty operators
  could vote only to skip views, and keep a needed operator out for ever. The protocol is unchanged.
- **Cost.** If the chain stalls during the catch-up, the operator resumes up to one stall timeout later.
- **Wrong guess.** The first test erased an operator that had voted. Its peers showed it those votes, so it would have waited
  without the fix too.
- **Test.** `an_erased_operator_votes_only_after_it_has_caught_up_with_a_live_chain`.
