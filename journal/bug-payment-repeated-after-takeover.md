# Streams and cursors across a takeover

## Problem

A takeover keeps the settled log and drops the rest. The new leaders execute the dropped transfers again, at positions that the old
blocks had used or at later ones. A payee's open stream then yielded one transfer twice, and two statements that were joined at a cursor
credited it twice. A new payment at a reused position was skipped. A recorded load with 7 operators showed both repeats.

## Options

| Option | Result |
|---|---|
| Serve only settled entries | A statement would be 12 hours old. |
| Remember operation identifiers | It serves an open stream, but not a process that restarts with one stored number. |
| Put a digest of everything read into the cursor | It can join statements exactly when the order is unchanged. But cursors would pass 64 bits, and depend on where the reader began. |
| Check that the entry at the cursor is unchanged | A cursor has no room for that entry's identity, and equal amounts give equal balances. |
| Renumber on the nodes | Released wallets compare a receipt's own position with `after`, and would stall after any takeover. |
| Renumber in the client: skip 2^26 segments at each takeover | Chosen. No number changes on a network that has had no takeover, and a number in the gap can only be a dropped one. |

A takeover's header has the length of the kept log, so the gaps need only the list of takeovers. My first plan took that list from the
verifier. That is wrong: the verifier asks for a committee change only when a certificate fails, and a certificate still verifies if its
voters kept their indexes. So `f + 1` nodes must agree on the list. For a statement, each node gives it together with the page's digest,
because a separate read could come from nodes that have not applied the takeover. That adds one request for each node and page.

An open stream also remembers its last 16,384 payments, and skips those that execute again. It does so only while no new payment
has overtaken one. Otherwise a caller could store the new payment's position, restart, and get the dropped one a second time with no error.

One number cannot say which entries a reader has seen, so a resumed reader gets an error that names where the kept log ends.

## Evidence

On processes, with 7 operators in era 2, one run each: 12 open streams summed to the payee's balance after a takeover had dropped two
streamed transfers. A statement that resumed from a dropped cursor got the error, and summed to the balance after the documented recovery.
An earlier run of the first scenario reached no takeover within its 400 s, at 40 ms blocks on a loaded machine.

## Limits

- The routes' own `after`, `start` and `cursor` keep the log's numbers, for released wallets. Only `Last-Event-ID` is checked on the node.
- A quorum that forks can make the settled log differ below the takeover's length. No gap marks that.
- A number that an earlier release stored after a takeover is in the gap, and gets the error once.

## A reconnect before the first event

An `EventSource` resumes from the last `id` that it saw. A stream that was opened without `after` had sent none, so a reconnect started
at the new head, and lost the payments in between. The stream now starts with an event that has only an id.
