# Telling a payroll from a single transfer on another device

## The problem

The first row of a payroll is the same operation as a single transfer under its key. A device without the file showed a payroll with one paid row as `paid`, and a finished one as `open`.
It also paid rows that had been added to a finished file.

## Options

| Option | Why not |
|---|---|
| A first transfer that commits to the file | It changes the documented fee and the statement, and released wallets take it for a foreign row. |
| Another key for payrolls | A released wallet would pay the file again under the old key. |
| A note in the first row's reference | The reference is the user's, and the payee sees it. |
| Sign the first row with entropy that the file selects | Two devices then create the same operation, and both report it as their own. |
| One bit in every row's signature | This was the first plan, on the belief that released wallets sign without entropy and so can be recognized. Those of c4f46e39 add entropy, so half of their rows would be misread. |
| **Eight bits, in the first and the last row** | Chosen. A payroll takes 512 more signatures on average, and any other row 1/255 more. |

The wallet signs with new random entropy until the signature's first byte is zero, or is not. Each attempt is an ordinary hedged Ed25519 signature, and only one is published.

Another program's signature has the mark once in 256 times. A false first mark makes a lookup answer `open`, which is safe. A payroll counts as finished only with both marks, so a released wallet's
unfinished one is misread once in 65,536 times, on a device that does not hold it.

## What stays

The marks do not commit to the rows, so an unfinished payroll still accepts added rows from another device. A threshold signer cannot repeat its approval 256 times, so its payrolls have no marks.
A payroll of era 1, or one without a name, left nothing on the ledger that a name could match. Only a guess from equal terms could refuse it, and the [engine](wallet-engine.md) makes none.
