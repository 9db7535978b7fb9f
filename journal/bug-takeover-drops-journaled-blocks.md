# A takeover dropped acknowledged transfers that the survivors held

- **Found by** a model that did not write the code, with power losses and kills of 7 operators, of which 4 returned.
- **Symptom.** The last transfers with receipts were missing after the takeover, and their nonces were free again.
- **Causes.** Only the engine committed journaled blocks again, and it starts only with a quorum. And a block whose certificate had
  vanished with its operators could not settle, although survivors had voted to finalize it.
- **Fix.** An operator commits its journal's final blocks at start, and votes for no takeover before that. After a takeover, each
  operator lists the actions up to its last finalize vote. A leader proposes no operation until it has a quorum's lists, and then those first.
  Posting them on the base ledger instead would have left the unacknowledged ones executed, but with no receipt.
  An evicted operator waits for none of them: a model that reviewed the fix found that it stayed unready
  (`an_operator_with_no_seat_waits_for_no_dropped_operation`).
- **Cost.** One more route. After a takeover, each start of an operator asks a quorum before it proposes operations.
- **Remains.** Carried actions execute after the forced imports, at a new position. A sender that posts a conflicting operation on the base
  ledger during the outage wins, unless somebody posted the receipt's certificate to a watcher. Only signed actions are carried.
  [One that fails is skipped](bug-failed-carried-action.md).
- **Tests.** `an_operator_commits_the_final_blocks_of_its_journal_without_a_quorum`,
  `a_takeover_executes_a_block_with_finalize_votes_before_any_new_operation`.
