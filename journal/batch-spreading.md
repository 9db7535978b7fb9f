# Batches spread in advance, against erasure-coded proposals

## Problem

A transfer is about 150 bytes. At 140,000 a second, a leader that sends whole blocks to 39 operators
needs 6.6 Gbit/s. And nobody can verify a signature until the proposal arrives, so the 4 to 5 µs that
each takes are between the proposal and the finalize vote.

## Options

Both are built, and `min_spread_bytes_per_second` selects between them.

| | Erasure-coded proposals | Batches spread in advance |
|---|---|---|
| An operation goes to | The current leader and the next | All operators, every 20 ms |
| A proposal is | One shard for each operator, which relays it. Any 14 of 40 rebuild the block. | The header, and ranges of batches |
| Each operator sends | 2.8 times the data | Its own clients' operations 39 times: the data once, if clients spread evenly |
| Hops from the leader | 2 | 1 |
| Signatures are verified | After the proposal | Before it |
| Other cost | Encoding and decoding | Every operator holds every operation, and sends 2,000 messages a second |

Batches have no availability certificates, unlike those of Narwhal. A certificate would add a round
trip, and votes would have to name batches, which changes what settlement parses. So a batch is only a
cache. An operator that lacks one asks the leader for the block, and votes name the same header as before.

## Measurements

8-core virtual machines, 2,000,000 accounts, Zipf 1.0. A range spans the load generators.

7 operators, one run each, at about 5dfc0d2:

| | p50 ms at 110,000/s | p99 ms | Acknowledged of 200,000/s |
|---|---|---|---|
| Coded | 224–230 | 553–592 | 132,000 |
| Spread | 167–170 | 381–443 | 142,000 |

40 operators at 355e642, three runs each on the same machines: 10 s at 15,000 a second, then 10 s at
120,000. The last two coded runs came 7 minutes after the others, so they did not alternate.

| | p50 ms at 15,000/s | Cores | p50 ms at 120,000/s | p99 ms | Refused | Cores |
|---|---|---|---|---|---|---|
| Coded 1 | 90–92 | 1.0 | 547–600 | 1,560–2,860 | 7.7% | 2.9 |
| Coded 2 | 88–91 | 0.9 | 484–510 | 885–1,623 | 0.2% | 3.2 |
| Coded 3 | 90–92 | 1.0 | 368–384 | 823–947 | 0 | 3.0 |
| Spread 1 | 88–91 | 1.1 | 214–229 | 539–667 | 0 | 3.4 |
| Spread 2 | 88–90 | 1.1 | 204–208 | 432–469 | 0 | 3.6 |
| Spread 3 | 83–89 | 1.1 | 200–208 | 450–464 | 0 | 3.4 |

Spreading uses about 15% more CPU, but off the critical path. At 15,000 a second it gains almost nothing,
so the threshold could be higher. I did not measure where the two cross.

## Choice

Spreading above about 10,000 transfers a second, and leaders only below. At 3,000 a second a block is
small, so there is no work to move off the critical path, and the extra messages would only cost CPU.
Shards remain for a large block that was not spread, and for a leader that gets a third request for its block.

## What went wrong

- **The mempool's lock became a bottleneck**, because every operator now touches every operation four
  times. See [mempool-lock.md](mempool-lock.md).
- **One node still carries a busy sender.** It sends all of that sender's operations to 39 peers:
  2.6 Gbit/s for 55,000 a second. In a development run at 130,000 a second, half from one sender, 40
  operators executed 73,000. Clients now leave a node that falls behind, and 110,000 a second has a p99
  of 316 ms. I did not repeat 130,000.
- **A small manifest could name 512 MiB**, by repeating a range of one large batch. A review found it,
  and each part is now charged before it is copied.

## A pause is no high rate

Spreading started when the log grew by the threshold's rate within 250 ms. The backlog of a pause of one second at 3,000 transfers a second does that. With 40 operators on one machine, the verification of
small spread batches then rose from 3% to 11% of the replicas' samples, just when they had to catch up. The meter is now a leaky bucket that holds 2 s of the threshold's rate, and a receiver collects spread operations for up
to 20 ms, until it has 384. Neither change was timed alone.
