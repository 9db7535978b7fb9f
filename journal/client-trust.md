# What a client believes

## Problem

Up to 13 of 40 operators may lie to clients. Receipts carry proofs, but balances, nonces and
refusals do not, and a false one can make a wallet pay twice:

- A nonce that is too high leaves a signed transfer that executes later, after the wallet has signed
  the same payment again with the right nonce.
- A false `nonce_used` makes a naive wallet sign the payment again with the next nonce.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | Requests for one read at 40 operators | Why not |
|---|---|---|
| Believe one node | 1 | Both double payments above |
| State proof of the account | 1 | The header's state root trails by a block, and a liar can still prove an old state. It does not cover refusals or history. |
| Receipt of nonce `n - 1` | 1 | Proves only a lower bound, and a forced exit uses a nonce without a receipt |
| `f + 1` equal answers, else a watcher | 14 | Chosen |

Safety does not rest on the read. A wallet moves a payment to a higher nonce only when a verified
receipt, or an agreed withdrawal record, shows another operation at the first one. A wallet caches
its nonce, so the 14 requests happen once, not for each transfer.

## Committees are chosen by height

The first design keyed committees by epoch. A liar could then show a header from the middle of an
epoch, whose `next_committee` is the current one, as that epoch's end. Keying by height, and accepting
changes in any order, also repairs a client that was shown a chain with one change left out.

## Connectors are final first

A withdrawal whose connector never confirms is locked until `connector_deadline`, days later.

| The wallet signs at | Blocks from the command to the payment | Fails when |
|---|---|---|
| 0 confirmations | 1 | The supplier double-spends or raises the fee |
| 1 confirmation | 2 | The same after a reorg |
| 1 confirmation, fees raised only by a child (not built) | 2 | A lying supplier double-spends after a reorg |
| 6 confirmations | 7 | |

The first version took 1 confirmation, on the guess that a reorg would confirm the same transaction
again. `scenario chaos --small --seed 2` showed otherwise: after a reorg of depth 5 the connector's
transaction never returned, and 1 of 20 withdrawals stayed pending. Even an honest supplier signs a
reorged transaction again at a higher fee. The wallet now waits for finality, and
[requests its next connector in advance](spare-connectors.md).

## What went wrong

- **Cancelled hedges closed connections.** Under overload, servers answered `too_many_resets`: the
  HTTP/2 library closes a connection after 20 unread cancellations, with all its other requests.
  Nodes now allow 4,096, and the client lets finished responses end by themselves.
- **A fixed 30 s delay before a second deposit coordinator** made one stalled coordinator cost 30 s.
  A short fixed delay would presign a burst twice. It is now 3 s plus 25 ms for each deposit in flight.
- **History pages were compared whole.** Honest nodes may report different heights for one entry, so
  agreement now covers only positions and operations.
- **A payroll keyed by its file's digest** would pay everyone again after one added row. Rows are
  matched by recipient and amount under the payroll's name.
