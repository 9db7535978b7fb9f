# `tovana check` misjudged an exit with a substitute or shared nonce

Found by a model that did not write the code, by reading.

- **Showed:** two devices signed exits with one nonce, and both were paid. The checker reported a violation of P2, and gave one exit the other's state.
- **Cause:** the audit and the replay looked a withdrawal up by its signed nonce, and the checker expected each action to use exactly one.
- **Fix:** both look it up by its connector. The model counts the nonces that the rules share, skip or leave unused, and a withdrawal that was
  signed twice is debited once.
- **Test:** `check_accepts_exits_with_a_used_or_future_nonce`.
