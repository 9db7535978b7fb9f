# All abuses at once

## Problem

Each known abuse had a bound and a test of its own. None had run with the others, for long, or during a dispute.

## The first run lost a game

`resource-exhaustion --small --era-2`, a debug build, on a shared 32-core machine with a load average of up to 270. From
height 448 on, the watcher's transactions came in bursts 20 to 30 blocks apart, and its eleventh Select missed its timeout.

The first guess was the machine's load. But the guard had read 222 GB in 7 minutes, and its threads were all in `pread`
calls of 504 KB under the follower's `get_spend`. That was a table's Bloom filter. The 8 MiB block cache has several shards for each
core, and keeps nothing larger than a shard. The database pins only the filters of level 0, so the fault needs a chain long enough
for a compaction. The dust outputs made it fatal, because the broadcaster looks up each of 1,024 coins twice in every block.

| Option | Verdict |
|---|---|
| A larger cache | A shard's size still depends on the number of cores |
| Pin all filters | Memory grows with the chain |
| Partition filters and indexes | Chosen. A keyspace keeps its first options, so the rows of an old one are copied once. |

## Later runs

The same command and machine, one run each. Neither met every goal, and no full-size run has been made.

| | Load average 110 to 290 | Load average 300 to 630 |
|---|---|---|
| False Claims defeated; least margin | 16 of 16; 25 blocks | 16 of 16; 16 blocks |
| Transfers that timed out | 0 of 19,493 | 486 of 24,048 |
| p99, and the baseline's | 843 ms, 349 ms | 10 s; the baseline was stopped |
| Slowest certificate; slowest withdrawal | 2.8 s; 42 blocks | 28 s; 11 blocks |
| A node's peak memory | 1,950 MiB | 2,133 MiB |
| Cost to the senders, and to the nodes | 6.6 and 8.2 million | |

The first of them showed three things:

- The load paid the minimum withdrawal fee at any base fee. It now pays the quote.
- A deposit outlived its permit, in the baseline too. 34 of 300 readings of the fee market found the mempool just emptied by a
  block, which makes a quote far too low. The estimate now includes the last block.
- 244 of the 283 transfers over 700 ms came before the forging operator left the committee, and a few senders had far more than
  their share. Its peers ignore what it forwards, so these are probably its own clients. That is not confirmed, and not fixed.

In the second, the base ledger itself took about twice its block interval for minutes, so it measures the machine.
The budget for free requests was 710 million, so the rule on costs is far from binding.

## Pressure on unsettled data

| Option | Verdict |
|---|---|
| A rate limit for each account | Not built. An account costs 110 units. |
| One budget for each base block, shared by dynamic thresholds | Built first. 30 heavy senders took 65% of every budget, so the room shrank geometrically for a whole window. In the unit test, 7 of 200 light senders' transfers in one block were then refused. |
| A ceiling that falls with the sender's use of the block | Chosen. Heavy senders cannot take the room of light ones, in this block or a later one. It costs them the last 3/8: about 3,900 sustained transfers a second in era 1, where 6,200 stopped everyone. |

## Fronting at a loss

Era 1 adds up to 69,444 a block to the fees of offers, because its first wallets ignore the base fee. Era 2 adds nothing.
The price: if the base fee rises by more than half after the quote, a lone withdrawal waits until it has settled.
