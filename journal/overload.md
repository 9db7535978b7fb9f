# Overload, and draining a backlog

"Development run" marks a single run during the work, on 8-core virtual machines with 2,000,000
accounts and Zipf 1.0 senders.

## Problem

The first mempool collapsed. With 140,000 transfers a second offered to 7 operators, a generator that
sent 73,000 got 4,500 acknowledged, and an operator grew to 1.8 GiB. Four things fed each other:

- A leader spent its time on operations that its unfinalized blocks already held, or that waited behind
  a nonce gap.
- A refusal left such a gap, and the sender's later operations filled the mempool.
- A slow chain made every client ask a second node, which doubled the load.
- Requests waited for verification without a limit. One operator reached 3.7 GB.

## Steps

Development runs, 7 operators. The builds were not labelled, so the commits are the nearest by order.
Each row includes those above it, and other work on execution.

| Build | Offered a second | Executed a second | Timeouts at the busier generator |
|---|---|---|---|
| 406ba18 | 140,000 | 23,000 | 654,000 |
| 1ffafd3: leaders skip what is in flight, the busiest senders are refused first, clients back off | 140,000 | 55,000 | 153,000 |
| 0008676: [batches spread in advance](batch-spreading.md) | 140,000 | 90,000 | 14,000 |
| The same | 280,000 | 47,000 | 1,009,000 |
| 5763d51: bounded verification queue, one ranking for several blocks, clients leave a node that is behind | 280,000 | 144,000 | 0 |

What failed on the way:

- **Retrying every refusal.** With `--retry-overloaded`, 1ffafd3 executed 2,600 a second. Clients that
  never give up keep offering twice the capacity plus their backlog, so the generator now sheds by default.
- **Filling each nonce gap at once.** A busy sender's filler held its nonce through every retry, and so
  blocked the sender. Its next real transfer now takes the nonce.
- **A hedge interval that grew to 40 s.** Mempool entries last 30 s, so a sender's queued nonces expired
  in turn, and it advanced by 3 a second. The interval is now at most 8 s.

## The backlog after an outage

The fault tests found that 45,000 single-transfer requests took 60 to 80 s to drain at a load of 3,000 a
second, with the chain nearly idle. I reproduced it with 10 operators on 6 cores, a generator on 2, and
an outage of about 19 s that leaves 57,000 requests. Each cell is one run.

| Build | Drain after a restart | After a pause | Refusals by nodes, restart | Shed by a client that does not retry |
|---|---|---|---|---|
| 5763d51 | 64 s | 38 s | 450,000 | 25,256 |
| 29ad84b: causes 1 and 2 | 26 s | 10 s | 39,000 | 5,918 |
| 5dfc0d2: cause 3 | 16 s | | 41,000 | 500 |

1. **False congestion.** A node measured how long its clients' operations waited. Retries arrive in
   random order, so a busy sender's waited for earlier nonces, which looked like a full chain. The node
   then refused whatever followed a gap, and those requests backed off independently, so the gaps stayed.
   Now only operations that could execute on arrival count. The lowest limit also rose from 1,024 to 2,048.
2. **Retries saturated the client.** Each of 57,000 submissions retried every second. A client's delayed
   retries are now 200 µs apart, up to a wait of 8 s.
3. **The missing nonce could not get a stream.** Receipts nearly stopped for 7 s although blocks kept
   coming. Requests that waited for earlier nonces held all 1,024 HTTP/2 streams of each connection
   until their timeout. The limit is now 16,384.

In the last row the generator's two cores are the limit.

Considered for cause 1: the shortest wait in a block, as CoDel uses. One early operation would then end
a real congestion. Considered for cause 2: a fixed window of active submissions. It deadlocks when the
window fills with operations whose earlier nonce is outside it.

## Open

One sender that alone offers more than the capacity is refused late, because its queued operations do
not count as congestion, and its client then asks other nodes too. With 180,000 a second offered, half
from one sender, 7 operators executed about 110,000 and fell 1 to 4 s behind.

I tried counting every operation whose earlier nonces were all in the mempool. The drain then took 27 s
after a restart and 19 s after a pause, and 8,823 transfers were shed. Those were single runs on other
machines, but recovery matters more than one sender's excess, so I dropped the change.

## A network that is short of processors

The runs above gave each operator 8 cores. Two later ones did not, and both collapsed:

- 40 operators on 12 machines in three regions, offered 15,000 transfers a second: 57,524 of 301,000 timed out, and only 21,017 were refused ([the run](time-of-a-remittance.md)).
- 4 operators and a watcher on 4 cores, which execute about 11,500 a second, offered 60,000 for 30 s by three generators.

A profile and the mempools' sizes showed three causes.

1. **Congestion was detected only by commits.** Admission took the processors first, so no block came, and each mempool reached 131,072 operations: 12 s of work.
2. **The congestion limit did not bound the queue.** Operations older than 2 s did not count against it, so each node admitted 2,048 more every 2 s. With 40 nodes that is 40,000 a second, whatever the capacity.
   The exception was meant for operations behind nonce gaps, which have had a count of their own since.
3. **A small request was verified on an async thread, by itself, and without a limit.** Retries and the generator's fillers are such requests. They were 23% of all samples, and `/v1/status` waited behind them.

Each row is one run of the second setting, with a release build, on a machine whose other cores were busy.

| Build | Acknowledged in time, a second | 5 s intervals with no execution | Seconds until receipts were normal | A replica's peak, MiB |
|---|---|---|---|---|
| `bc3bf1ad` | 716 | 4 | 45 | 1,264 |
| Small requests share a queue and a batch | 817 | 4 | 60 | 1,350 |
| The same, with [a purge delay](allocator.md#a-short-purge-delay) | 390 | 2 | 60 | 2,424 |
| That, and the limit falls without commits, counts old operations, and reaches 256 after 3 s | 2,659 | 0 | 80 | 2,139 |

The queue alone gained nothing here that one run can show, although it cut the small requests' share of the samples to 5%. The last row without the purge delay is what was kept; it was measured only with 40 operators, where no transfer timed out.

**This does not meet the goal of keeping 80% of the capacity.** Most transfers still time out in the small setting, and its recovery took longer. After a refusal, a busy sender's later operations wait behind a nonce gap. Each node keeps up to 32,768 of those,
clients send them to other nodes after 1.5 s, and each owner sends them again to every new leader. The mempools held 80,000 to 120,000 operations while 3,000 a second executed. The next step seemed to be to forward no operation whose gap is older than a term.

## The first second of an overload

That guess was wrong: with the changes below in place, neither that rule nor rarer checks of old operations gained anything that one run could show (7,246 a second with both, 8,523 without).
The harm was done in the first seconds, and then sustained itself. The setting above no longer offered five times the capacity on the machine at hand, where it acknowledged 15,000 a second.
So these runs put 4 operators and a watcher on 2 cores, which executed 7,100 to 7,700 a second when offered 8,000 and 10,000, and offered 42,000 for 15 s. The operators' logs and profiles showed four causes.

1. **Terms failed in a row.** Once operations were 394 ms old, each new leader had 225 ms to verify every operator's backlog and propose it. Five terms failed within 1.1 s, each discarded its blocks, and the
   next leader began with more. The medians that excuse a busy leader need 33 blocks to move. Now the timeouts grow at once with the node's own backlog, times the number of operators: by their base for each 4,096, up to four times.
   A smaller step would lengthen a dead leader's term at 3,000 transfers a second. A slow leader can cause a backlog, so at high rates it keeps its term for up to 1.8 s. The rule changes no vote, only when a node objects.
2. **Congestion showed too late.** It needed two late commits, or a second with none, and the first blocks of an overload are the slowest. The mempools reached 55,000 to 72,000 operations, which was 8 s of work.
   The limit now also falls once the backlog has exceeded it for 500 ms. That replaces the rule for a stalled chain, and still admits a shorter burst whole.
3. **Operations behind a refusal were verified, and then refused.** So was the part of a request that exceeded the room. Both checks now come first.
4. **The generator multiplied its requests.** Once a refusal took over 150 ms, it filled each sender's nonce gap with a request of its own, which made refusals slower. HTTP was a third of the nodes' samples. Fillers now share
   requests, as its other transfers do. This one changes the measurement and not the product, so the table has a row without it.

Each row is one run of one release build with switches, on pinned cores of a machine with a load of 170 to 370. The processor time is that of all nodes, and moves by about 15% with the neighbours' work.

| Changes | Executed a second | µs for each | Timeouts | Failed terms | Receipts: p50; p99 in s | Refusals: p50; p99 in s |
|---|---|---|---|---|---|---|
| All, offered 10,000 | 7,695 | 259 | 0 | 1 | 0.7; 1.6 | 0.02; 0.2 |
| None | 4,800 | 429 | 350,844 | 11 | 6.3; 9.8 | 0.7; 7.4 |
| All | 7,528 | 265 | 79 | 5 | 1.3; 2.7 | 0.03; 0.6 |
| All, again | 8,055 | 249 | 197 | 6 | 1.2; 3.3 | 0.04; 0.7 |
| All but 1 | 4,111 | 485 | 20,539 | 15 | 4.1; 9.6 | 0.2; 1.5 |
| All but 2 | 5,024 | 397 | 371,534 | 4 | 7.0; 10.0 | 0.5; 9.3 |
| All but 3 | 5,219 | 381 | 10,113 | 4 | 2.3; 9.7 | 0.2; 4.0 |
| All but 4 | 7,623 | 262 | 34,789 | 1 | 2.0; 9.8 | 0.06; 5.9 |

About 630,000 transfers were offered in each overload. No change is enough without the others, but for the generator's.

I also tried a fixed limit of 1,024 to 8,192 operations for a node that has seen no load, which grew with its throughput. At 2,048 it did as well as the timer. It was dropped, because an idle node would refuse half of one full
request, and 40 nodes with a limit that admits one would together hold 10 s of work.

Longer runs of the finished code varied far more, on the same cores under a machine load of 420 to 590. The guards' settlement begins within them.

| Offered a second | Seconds | Executed a second | µs for each | Timeouts | Refusals: p50; p99 in s |
|---|---|---|---|---|---|
| 8,000 | 27 | 7,567 | 265 | 0 | 0.02; 0.1 |
| 9,000 | 15 | 8,151 | 245 | 0 | 0.02; 0.4 |
| 40,000 | 27 | 9,938 | 201 | 138 | 0.05; 3.4 |
| 45,000 | 30 | 5,703 | 349 | 64,427 | 0.08; 6.3 |
| 45,000 | 27 | 6,425 | 311 | 194,155 | 0.14; 8.1 |
| 48,000 | 24 | 10,436 | 191 | 13 | 0.04; 0.6 |

The two runs at 45,000 kept 70% and 79% of 8,151, and 5% and 15% of their transfers timed out although the mempools were small. They did not recur once I looked for their cause. The suspects are the queue of large requests,
which is bounded in bytes and not in time, and a generator that was short of processors. The matter needs an idle machine.

## Late refusals

The first suspect was right. Refusals took a median of 0.3 to 1.6 s, and a client repeats a request at another node after 1.5 s. Each repeat made the queue of large requests longer, and so caused more repeats.
The jobs of admission were always runnable, and took their share of the cores from execution although they admitted almost nothing.

Three changes were measured together, with [those to the replica's reads](processor-time.md#a-second-profile):

- While no new operation has room, a large request of several operations is refused before any is decoded or hashed.
- While the node refuses operations, a large request waits 100 ms for a job at most. Without a congestion it waits as before, so a burst is admitted whole.
- Every operation that had waited 1 s was executed again four times a second, to see whether it still succeeds. In a collapse of 40 operators, reads of the tree were the largest cost in user space.
  The pause after such a pass is now 16 times its duration.

Four operators and a watcher had 2 cores of an EPYC of family 25, and three generators had 6 others. Each cell is one run of 24 s, and the builds alternated.
After the first round of the old build, the host took up to a fifth of the machine's time, which halved the capacity. So the two higher rates were 8 and 13 times the capacity in that round, and at least 15 times in the others.

| Offered a second | Build | Executed a second | Timeouts | p99 of refusals, s |
|---|---|---|---|---|
| 10,000 | Before | 5,414; 1,915; 1,672 | 2; 152,780; 150,407 | 0.5; 4.6; 9.9 |
| 10,000 | After | 2,099; 2,570; 3,033 | 3,351; 1,127; 567 | 2.3; 0.6; 0.5 |
| 45,000 | Before | 4,454; 1,505; 1,813 | 186,248; 420,705; 505,972 | 7.3; 7.3; 7.7 |
| 45,000 | After | 2,378; 2,967; 2,612 | 40,503; 1,045; 30,919 | 2.0; 0.6; 1.4 |
| 72,000 | Before | 3,277; 1,705; 1,962 | 508,837; 593,827; 594,564 | 9.2; 6.3; 5.9 |
| 72,000 | After | 2,240; 2,974; 2,749 | 120,390; 9,211; 26,328 | 2.1; 1.0; 1.0 |

At three to five times the capacity, under 2% of the transfers timed out, against 63%. At the higher rates the nodes kept 86% or more of what they executed at 10,000, and up to 7% timed out.
The capacity itself was not measured under that interference, so these runs do not show the goal of 80%.
