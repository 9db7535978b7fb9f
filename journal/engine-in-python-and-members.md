# Python and `member send` on the wallet engine

## Problem

The Python SDK and the node's `member send` each had an orchestration and a store of their own. They had the CLI's faults in other
forms: an equal `member send` answered with an earlier payment, and one Python key deposited twice from two directories. Neither could
look up or cancel a payment. The SDK also let `sqlite3` errors, `TypeError` and PyO3's `PanicException` escape.

## Python

| Question | Options | Choice |
|---|---|---|
| Every call has a key, and era 1's ledger records none | Refuse all; keep the key in the store silently; make that an option | The option `allow_local_keys`. Refusing all would leave no way to withdraw. Silence lets nodes that hide an upgrade make a second host pay again. |
| A repeat with added rows paid them | Keep; refuse | Refuse. The ledger cannot tell an added row from an edited file, which caused several double payments. |
| Wrong argument types | Translate every exception at the boundary; check each argument | Check each. A translation would also catch the exceptions of the caller's `on_progress`. |
| The old database | Read it at each start; delete it; retire it | Retire it, under its own write lock. A released process that still runs then fails before it stores, and so before it sends. |

A kill between the copy and the retirement repeats the copy, which changes no existing record.

## `member send`

The engine runs inside the node, which has the keys. Running it in the command would have needed a route that signs any action.
The node supplies a signer that records each debit for the repayment logic, and a payer that funds base payments above its reserve.
It holds its nonce lock during a transfer, and then waits for its own replica, from which its next action reads the nonce.

The engine treats an equal request as another payment while the first one's creator still runs. A node continues after its command is
interrupted, so there that rule would pay a retry twice. The node refuses such a request.

The search of 62 days for an equal payment that the node has lost stays. It only refuses, and a base payment has no key that could replace it.

## What the old tests showed

Of 49 tests, 47 passed at the first run on the engine. One expected a stored batch to pay its other rows after another version had
taken its key, which the engine refuses by design. The other waited for a progress event that a resumed withdrawal does not emit.
The old tests killed the program inside its store. Events reach Python up to 50 ms late, so the new ones pause mining where the order matters.
