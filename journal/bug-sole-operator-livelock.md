# A sole operator never finalized a block again after a restart

- **Found by** a test that timed out once under load. Restarting a sole operator at random times repeated it in about 3 of 1,000 restarts.
- **Symptom.** The operator notarized block after block, skipped every term, and finalized nothing until its next restart.
- **Cause.** It stopped between a notarize vote and its certificate, so that view was never certified. It voted early for the first block of
  the next term, on that ancestry. Other operators would not have voted for it, but this vote was a quorum, so each term extended the last one.
- **Fix.** A sole operator does not vote before the parent is certified. That costs it no round trip.
- **Test.** `a_sole_operator_abandons_the_descendants_of_an_uncertified_block`.
