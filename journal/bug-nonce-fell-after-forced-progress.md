# An account's nonce fell when forced progress ended

Found by a model that did not write the code.

- **Showed:** an exit with nonce 1 overtook an acknowledged transfer with nonce 0. The nodes reported nonce 2, and after the resumption nonce 1.
  A payment that was signed with nonce 2 then waited without limit, and blocked its wallet.
- **Cause:** the replicas imported the exit after the transfer, so it used its nonce. In settlement it came first, and nothing used that nonce later.
- **Fix (era 2):** such an exit joins the queue of [deferred exits](bug-paid-exit-undone.md), and uses its nonce once that is the account's next.
- **Remains:** the nonce is lower from the resumption until the log's next import, or for longer behind more than 200 deferred exits.
- **Test:** `exits_that_overtook_a_transfer_use_their_nonces_after_it`.
