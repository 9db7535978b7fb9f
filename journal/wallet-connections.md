# One connection for a payment

**Problem.** `wallet send` asked `f + 1` nodes for the account twice, submitted to a random operator, and then
downloaded the receipt that it already had.

It now reads one proof while Argon2 runs, keeps the receipt, and sends its first 32 requests through one
connection pool. Connections, counted by relays in front of 13 operators, a watcher and the base ledger, in
15 alternating runs of each version:

| Command | `fd3505e` | Now |
|---|---|---|
| `send` | 10 to 12 | 1 |
| `balance` | 6 | 2; 9 in the first command, which selects the node |

The parts were not measured alone, and neither was the time between regions.

- A state root trails by one block. Without the node's wait for the next one, a read after a receipt would miss the payment.
- A proof may be 5 s old, so a low balance refuses a payment only once `f + 1` nodes agree.
- A halted ledger has no recent root, and exits must still work, so the unproved read stays as a fallback.
