# The status showed no capital in use during an outage

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher had paid an exit of 10^10 in forced progress and claimed a vault. `tovana status` showed nothing in use, and a side balance of 0.
- **Cause.** Both came from the replica's head, which does not advance in forced progress.
- **Fix.** They come from the settled ledger whenever it has imported more than the head, or the replica does not answer.
- **Cost.** None known.
- **Test.** `status_shows_the_credit_for_an_exit_of_forced_progress`.
