# The gateway

## The problem

A company got 3 to 18 single payouts a second from the SDK. It had no webhooks, could not tell which customer had been paid, and had one
key that could spend everything.

## The decision

`tovana gateway` is the wallet engine behind HTTP. The caller's identifier is the engine's idempotency key, so the ledger and not the gateway's
database decides that a payment happens once. A kill, a full disk, a restored backup and a second copy then need no rules of their own. Each open payment has one task,
which repeats the same request of the engine until it is paid or failed.

## Options

**Where the gateway's records go.**

| Option | Why not |
|---|---|
| Only the engine's store | The engine stores a deposit only with its certificates, so the answer `open` would not be durable. It also has no limits and no events. |
| An implementation of the engine's `Store` with the gateway's tables | It saves two syncs a payment. But `tovana wallet` would no longer share the nonce lock and the reserved coins of its own directory. |
| **A second SQLite file, with the store's group commit** | Chosen. A payment waits for three syncs after the first, each shared with all concurrent payments. |

**A refused request.** It stores nothing, as in Stripe's API. A payment that was accepted and then lacks funds stays open and is retried, because a signature may exist.

**Incoming payments for 100,000 addresses.**

| Option | Why not |
|---|---|
| A stream of receipts for each address | A node holds about 2,000 streams, and can leave a payment out. |
| A node route that takes a set of addresses, or a Bloom filter | It needs state or a 3 MB request at `f + 1` nodes, tells them the company's customers, and still has to scan every entry. |
| **The statement of all accounts, filtered in the gateway** | Chosen. It needs no new route, and `f + 1` nodes agree on each page. The gateway downloads the whole network's entries, two for each transfer. |

A customer's key is derived from the caller's identifier and not from a counter. A counter would let a restored gateway find forgotten addresses, but it would give two customers the
same address after a restore or at a second copy. The price is that the company must repeat its `PUT` requests after a restore. Each new customer's account is then checked once, 1,024 at a time, and its past is read if it has one.

A sweep's reference is a tag that only the seed can compute. Recognising sweeps by the table of customers would make a restored gateway report a forgotten customer's sweep as a second incoming payment.

**Events.** An identifier is a hash of the account, the type and the subject, so a restore or a second copy repeats it. A cursor is at least the time in microseconds, because after a restore
a counter would reuse cursors that a reader has passed. There is no event for `open`: it would double the deliveries, and could arrive after `paid`.

The outbox is a column of the event log. One cursor for the webhook would be simpler, but an event that the receiver always refuses would stop all later ones.

**Links.** A link stays `open` until it is collected, because that is when the company's customer has been paid. A funded link has no task, and one loop reads the nonces of 1,024 links a request. The first draft returned a link's secret to every
token that may spend. A token with a limit could then have collected the others' links.

**The reconciliation** reads the nodes' statement at each request. A local copy would be faster for old days, but would have to be rewound after a takeover, and would double the rows that each payout writes.
