# Names of deposits and base payments

A payment now [waits until its funding is final](final-key-coin.md), which replaces parts of this design.

## The problem

A [check under faults](fault-check-of-the-engine.md) left four wrong answers around named deposits, and `send-base` had no name at all.

| Wrong answer | Cause | Fix |
|---|---|---|
| "Nothing was sent" after the funding had paid a fee | The record was stored only with its certificates. | A named payment is stored before its funding. Its key makes that safe for copies of the store. |
| `failed`, and then paid by another device | A conflict ended one transaction, and the wallet took that for the end of the name. | It forgets the transaction, and stays open. Only a spend of the name's coins ends it. A cancellation without such coins first funds one. |
| `invalid_deposit` for a valid deposit | The base ledger dropped the funding during certification. | If the coins have changed after a refusal, the wallet funds again. |
| A transfer took a deposit's name | Transfers read only the side ledger. | They also list the name's markers, beside their other reads. |

The last fix has a price: a named payment opens a connection to the base ledger. It waits at most a fifteenth of its timeout and then pays, because transfers must not need the base ledger. Writing the
name to the side ledger after the credit would have been exact, and would have taken 110 from every named deposit.

## Base payments

A base payment could carry the marker itself, for one fee in place of two. Two devices that select different coins would then both pay. So it uses the deposit's funding, and both kinds share one module.
Its funding coin holds the change too, because a replacement with a higher fee must spend the same coins.
