# An exit voided its sender's earlier receipt, with no overdraft

Found by a model that did not write the code.

- **Showed:** a user sent 1,600 of 2,000, received 600, and exited 700. After an outage of all nodes for `inclusion_timeout`, the first transfer was gone,
  although the user's balance covered it.
- **Cause:** the forced import executed the exit first, so the transfer failed one operation before the credit.
- **Fix (era 2):** an overtaken payment that fails for its funds or its idempotency key joins the queue of [deferred exits](bug-paid-exit-undone.md).
- **Cost:** one record for each such payment. The statement entry of a retry names no operation.
- **Test:** `transfer_that_an_exit_overtook_executes_once_if_a_later_logged_credit_funds_it`.
