# A stuck proof or Redeem failed no duty

Found by a model that did not write the code, by reading.

- **Showed as:** no duty named a posted Redeem or connector proof whose base fee the node could not pay, or a failed read in
  the proof service.
- **Cause:** the broadcaster reports only late moves and Rejects, and neither service reported anything.
- **Fix:** the duties `redeem` and `proofs` fail once a post has waited half of `challenge_window`. An error of the proof service
  fails `proofs` too.
- **Cost:** none.
- **Test:** `redeem_that_is_priced_out_fails_a_duty_until_it_confirms`, `connector_proof_that_is_priced_out_fails_a_duty_until_it_confirms`.
