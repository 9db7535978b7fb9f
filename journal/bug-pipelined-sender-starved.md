# Under overload, a sender with 30 transfers a second waited until the overload ended

- **Found by** a model that did not write the code, at full size: 64 such accounts waited over 60 s, and the others 1 to 3 s.
- **Cause.** A congested node refused each operation behind a nonce gap, and near its limit each one behind another of the same
  sender. Clients retry each request after a random delay, so only the lowest nonce got in, about once for each backoff.
- **Fix.** A reserve beside the congestion limit takes operations that would be refused, in any order, if their sender has
  8 to 512 in flight. It holds half the limit, and at least 256. The less of it is left, the nearer to its account's nonce an operation
  must be. It does not count against the limit, so it displaces no first operation.
- **Rejected, by reading.** Letting every sender use the reserve, because a flood of senders with two operations each would fill it.
  Retrying in order at the client, because a node at its limit would still admit one operation of that sender at a time.

Four operators, a watcher and two `tovana bench --trace` processes shared 3 cores, with 50,000 accounts and a development build.
One bench offered 15,000 transfers a second for 20 s and shed its refusals. The other sent 30 a second from each of four accounts, with
`--retry-overloaded`. Each cell has two runs, which alternated, on a machine with a load of 190 to 870. The first run with the reserve
used a prototype.

| The flood's senders | Reserve | The four accounts: p99, s | Flood: acknowledged a second | Flood: p99 of receipts, s | Flood: timeouts |
|---|---|---|---|---|---|
| Uniform | No | 21.6; 20.9 | 7,999; 8,537 | 2.7; 2.5 | 1; 1 |
| Uniform | Yes | 2.0; 2.0 | 6,683; 7,140 | 3.6; 5.5 | 22; 41 |
| Zipf | No | 17.7; 19.3 | 6,566; 6,300 | 8.5; 7.6 | 2,045; 1,168 |
| Zipf | Yes | 1.8; 4.5 | 8,869; 8,647 | 7.1; 3.8 | 0; 0 |

- **Cost.** The uniform flood got 16% fewer receipts, and later ones. The cause was not traced. A node's queue can be a third longer, or
  two thirds at the lowest limit, and it reads the account's nonce for each refusal while the reserve has room.
- **Open.** This was not run with 40 operators. Funded accounts can fill the reserve with operations behind gaps for free, and other
  pipelines then wait as before.
- **Tests.** `a_congested_node_admits_a_pipeline_in_any_order_from_a_bounded_reserve`.
