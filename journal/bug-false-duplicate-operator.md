# An operator with a deleted replica exited as a duplicate

- **Found by** a model that did not write the code, by killing all nodes and deleting the leader's `replica/`.
- **Symptom.** "another process voted with this operator's key", with no such process.
- **Cause.** The detector counted from the highest stored view, which was 0. It then saw the operator's own vote from before the crash.
  Restarted peers also reported no certificate, so the double-vote guard passed at once.
- **Fix.** The detector counts from the first final block that was proposed after the process started. A peer reports its head's certificate.
- **Cost.** With a stalled chain, such an operator waits the guard's 5 s.
- **Test.** `only_a_signature_that_this_process_cannot_have_made_shows_a_duplicate`.
