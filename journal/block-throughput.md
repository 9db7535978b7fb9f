# From 15,000 to 50,000 transfers a second

All runs: 40 operators on separate virtual machines, 2,000,000 accounts, Zipf 1.0 traffic. A release
build took 3 to 10 minutes on the shared build machine, so the changes went out in two batches. **I
could not measure each change by itself**, and the last batch also moved from 4 to 8 cores. What
pointed at each one is given instead.

| Build | Cores | Network | Offered | p50 ms | p99 ms | Timeouts |
|---|---|---|---|---|---|---|
| 73e1f40 | 4 | three regions | 15,000/s | 787–831 | 2,854–3,148 | 0 |
| adaptive timeouts | 4 | one region | 15,000/s | 190 | 352–357 | 0 |
| adaptive timeouts | 4 | one region | 30,000/s | over 9,000 | | 50%; 2.1 GiB resident |
| batch 1 | 4 | one region | 24,000/s | 424–440 | 1,696–3,664 | 0 |
| batch 1 | 4 | three regions | 30,000/s | 10,000 | | 70%; 0.86 GiB resident |
| batch 2 | 8 | one region | 50,000/s | 221–226 | 927–1,138 | 0 |

## Batch 1: the critical path and overload

A profile at 15,000/s showed 1.5 busy cores: about 25% state tree, 20% index compaction, 27% kernel,
and under 10% signatures. I had expected signatures to lead.

| Change | Reason |
|---|---|
| One thread builds all states | Any pool thread built them, each with its own allocator heap |
| A separate task frees old states | Freeing was 4% of samples, on whichever thread dropped the last reference, the voter's included |
| The index waits for 256 segments or a reader, and writes one sorted table | Compaction was 19% of samples, and the skip list 3% |
| A leader fills a block for one interval at most | A full block took longer than the timeouts |
| A congested node refuses the excess | 40 mempools of 32,768 operations were sent to every new leader |

**The first congestion rule made things worse.** It cut the limit to 512 operations after one late
block. A refused operation left a nonce gap, the sender's later operations filled the mempool, and the
chain ran at 6,000/s with two thirds of the CPU idle. Now a congested node admits an operation only
behind its predecessor, and the threshold is 1 s.

## Batch 2: the leader

| Change | Reason |
|---|---|
| The block interval runs from the start of the previous block | It ran from the end, so a busy leader slept 70 ms after each 60 ms of work |
| Blocks of 96 KiB or more are erasure-coded | At 50,000/s whole blocks are 2.4 Gbit/s from the leader. Shards are 0.17 Gbit/s from every operator. |
| Proposals are cached by view, not by peer | The library's cache held 5 blocks for each peer, and a leader can be 9 views ahead of a distant operator. I suspect this of the 0.9 to 1.3 s gaps in healthy three-region runs; they have not recurred. |

The library's own coded marshal votes on a 100-byte commitment, which would have changed the
certificate that settlement parses. So shards are only a transport here, and votes still name the
header. Spreading batches in advance [came later](batch-spreading.md).

## Latency

| Change | p50 ms | p99 ms |
|---|---|---|
| One region, 3,000/s, block interval 70 ms | 95–96 | 145–147 |
| 50 ms | 82–83 | 136–138 |
| 25 ms | 106–112 | 418–424 |
| Three regions, clients use any operator | 355–411 | 631–748 |
| Three regions, clients prefer nearby operators (with batch 1) | 322–384 | one skipped term: 967–1,081 |

A block costs an operator about 20 syncs of 1.3 to 1.6 ms, nearly all in the consensus library, so an
interval below about 40 ms only builds a queue. The default is 60 ms.

## Memory

After 20 s at 3,000/s an operator held 718–730 MiB. `MIMALLOC_ALLOW_THP=0` gave 630–638 MiB and
`MIMALLOC_PURGE_DELAY=0` 624–626 MiB. The binary now builds mimalloc without huge pages. With that, an operator
peaked at 895 MiB over 5 minutes at 35,000/s; I did not measure its cost in throughput by itself. Settlement keeps an older state tree, so the two diverge until each has its own copy
of about 190 MB.

## Open

At 70,000/s offered, 24,000/s were acknowledged, with three quarters of the CPU idle. From the code,
not from an experiment: the leader's 60 ms go first to the oldest queues, which are those already in
flight or blocked by a nonce gap, and a busy sender gets only 64 operations in a pass that does not
finish. Marking in-flight operations in the mempool is the next thing to try.

[overload.md](overload.md) and [allocator.md](allocator.md) continue from here.
