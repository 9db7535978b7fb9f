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

A threshold signer cannot repeat its approval 256 times, so its payrolls have no marks. A lookup first took its one paid row for a single transfer. It now answers `open` for every
transfer of such an account that the store lacks, and a repeat with the terms answers `paid`.

## A file that an earlier release paid without a name

An employer pays the same salaries each month, and the May payroll left no name on the ledger, because it was paid in era 1 or without `--name`. The file then comes under a name
that the ledger has never seen. If that name means May it must not be paid, and if it means June it must. The wallet paid it. The same happened in the original directory, where the wallet itself
asks for a `--name` when a clerk repeats the old command.

This entry first argued that no wallet can fix that: refusing equal rows would stop June, and an override that is needed each month would be passed for a repeat too. The first half is true, and the second
was the mistake. The wallet cannot decide, but it can ask, and it has to ask only once. No wallet signs an unnamed file any more, so the question ends with the account's first named one.

| Option | Result |
|---|---|
| Count the equal payments as the file's rows | That is the guess which the engine removed. June would be reported as paid. |
| Refuse if a row equals any payment of the last 62 days, as `c4f46e39` did for unnamed files | It asks every month, and reads two months of history for each payroll. |
| Refuse if a row equals an unnamed payment of the last 62 days | It asks for June and again for July, and reads as much. |
| **Refuse if a row equals an unnamed payment that no named file follows** | Chosen. `--new` answers it. Once the account has paid a named file, the check usually reads one receipt. |

An unnamed payment is a transfer in the format of era 1, one under a key that a released wallet generated, one whose salt another transfer shares, or a withdrawal without a key. The present wallet's single
payments are none of those, and a payment that the store holds under a name does not count either. One equal row is enough, so a corrected file and a half-paid one are refused too.

The check is a precaution with three bounds. It reads at most eight pages of 500 operations. It ends at a named payroll, or at a named payment to one of the file's payees, because a user who has
named one payroll means a new payment by a new name. And it covers only `--file`: the SDKs always required a key, and their keys of era 1 are documented as local to one directory.

A released wallet printed its generated name, `unnamed-rows-…`, whose key on the ledger is not that of the text. On another device, `cancel` with that name ended another key and reported success.
Such a name is now refused outside its directory.

## What stays

Three cases stay, each with a test that is expected to fail. In each, a device that never held the payment sees only the ledgers and the user's command. These are arguments by a model, not proofs.

**One paid row of a released wallet's payroll is shown as `paid`.** That row and a released wallet's single transfer are the same operation, with equally random signatures. So any wallet gives both the same answer,
and no wallet can be right about both. It could answer `open` for both, which is safe, but only if its own single transfers had a mark:

| Mark for a single transfer | Why not |
|---|---|
| A byte of the signature | 256 signatures in place of one. A signature was 6% of the gateway's 750 µs a payout, so 2,000 payouts a second would take about 23 more cores. |
| Entropy from a set of `N` values, which a lookup tries in turn | Two devices that race then sign the same operation once in `N` times, and both report it as their own. That is a new wrong answer for every user, in place of one for a payroll that an old release left after exactly one row. |
| A tag in the signature's secret nonce, which the key's owner can recover | It is exact and free, but is a new nonce construction for Ed25519, where a mistake leaks the key. |
| A new field in era 3 | It does nothing for era 2, where the released wallets ran, and their readers could not decode such a payment. |

**Added rows are paid.** The ledger has only the paid rows, and two files that share those look the same. No wallet can refuse them for a released wallet's payroll without also refusing its honest
continuation, which is the main promise. For its own payrolls a wallet could, at a price. It could first send a transfer that commits to the file, under a derived key: 110 more for each payroll, a statement row that
is no payment, and a failure for every program that funds a payroll exactly. It could commit in a signature, with the faults of the table above. Neither was built, because the present result is the one that the file asks for:
each of its rows is paid once.

**A side payment takes the name of a deposit or a base payment.** A depositor may have no side balance, so only the base ledger records such a name. While that is unreachable, a wallet can only refuse every named transfer or
skip the check. Transfers must not depend on the base ledger's server, so it skips it. The gateway skipped it always, and now only for a single transfer while payouts overlap. There it would cost the base server 2,000 requests a second, and add
its round trip, up to 200 ms, to each payout. Both payments are still made exactly once.
