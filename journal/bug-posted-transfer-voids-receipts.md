# After an outage, a posted transfer can void another account's receipt (open)

Found by a model that did not write the code, in 2 of 2 runs on real processes, while it tested [the first fix](bug-posted-transfer-dropped.md).
All nodes were down for `inclusion_timeout`, and nobody exited.

| History | Cause |
|---|---|
| A posts a transfer to B, B returns part of it, and A spends that | Posted actions are never netted. |
| A posted and a logged transfer pay one new account, and the later sender spends its whole balance | Reordering moves `record_fee` to that sender. |
| An unfunded post is replaced under its nonce, and its sender is credited later | Posts are retried in their order, after all logged credits, so the first one executes. |

`netting_executes_a_cycle_with_a_posted_transfer` is expected to fail. The other two have no test.
