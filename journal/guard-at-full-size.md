# The guard with 40 operators

Release builds on 32-core AMD EPYC virtual machines, with every node on one machine. A row is one run unless it says otherwise.

## Disputes

`506715e` is before the guard became a process. These machines had 64 GiB.

| Commit | Scenario | Size | Result |
|---|---|---|---|
| `506715e` | `challenge-flood` | 2,000,000 accounts, 300 transfers/s | 800 of 800 in 981 transactions, margin 27. But 17 of 100 withdrawals became forced exits, which led to the fronting subsidy. |
| `506715e` | `chaos --seed 1204273316` | Full | Passed, margin 16. `fd3505e` lost a vault with this seed. |
| `953c522` | The same | 200,000 accounts | Passed, margin 23. 284 of 1,000 withdrawals became forced exits, paid within 39 blocks. |
| `b3be3e2` | `challenge-flood --operators-challenge` | 200,000 accounts, 300 transfers/s | **Failed**: the machine ran out of memory at stage 3 of 39 games. The margin was already down to 17. |
| `b3be3e2` | The same | 16 operators | 800 of 800 in 2,121 transactions, margin 23 |

## The remittance scenario regressed

Three alternating runs of each at full size, with data on tmpfs:

| Commit | Receipt p50, ms | Receipt p99, ms | An operator's peak, MiB | CPU, s |
|---|---|---|---|---|
| `fd3505e` | 74, 72, 72 | 127, 114, 111 | 691, 615, 625 | 3,325–3,691 |
| `b3be3e2` | 99, 111, 103 | 442, 546, 486 | 1,338, 1,453, 1,680 | 5,635–5,682 |

All three new runs **failed** the scenario's limit of 1,024 MiB. Small runs had predicted 320 MiB more, for the second state tree.

Samples showed replicas flat at 435 MiB, and guards growing from 330 to as much as 684 with no load on them. During the whole run the
operators open 1,560 channels against each other, so we suspected memory that idle blocking threads had freed and the allocator had not
returned. The guard now sets mimalloc's purge delay to 0. The replica keeps the default, because it allocates all the time
([allocator.md](allocator.md)).

The latency is not fixed. Guards used nearly as much CPU as replicas, and the channel setups alone take about 4 of the 32 cores by estimate.
Whether separate machines see any of this was not measured.

After that fix one run had a p99 of 169 ms and 881 MiB. On `c97e638`, with statements and shards for watchers, one run on another machine had
375 ms and 979 MiB. Guards used 2,500 CPU seconds and replicas 2,200, and guards went on at 12 cores after the load had ended.

## The flood at full size

`challenge-flood --seed 1`, alternately, on an idle machine with 128 GiB and data on disk:

| Commit | Margin | Timeouts | p50, ms | p99, ms | An operator's peak, MiB | CPU, s | Data, GiB |
|---|---|---|---|---|---|---|---|
| `fd3505e` | 28, 28, 28 | 0 | 230, 222, 209 | 1,934, 1,387, 1,244 | 1,274–1,644 | 9,491–10,747 | 34–37 |
| `a905358` | 27, 27, 25 | **44,472**, 0, 0 | 817, 269, 254 | 10,000, 1,404, 1,343 | 1,468–2,315 | 14,305, 12,389, 12,104 | 58–65 |

The failed run is unexplained, and its logs were not kept. It averaged 26 of the 32 cores and lost 277 s to the host, so saturation is the
suspect. `fd3505e` passed with 398 s lost, but needs a fifth less CPU.

With 20 challengers on `c31e515`, each guard's CPU grew from 0.3 to 1.9 cores over the game, until the disk filled at stage 34. That predates
`fc1ca13`, before which each chain lookup reread a Bloom filter. A node held only 650 MiB, so the failure with 40 was probably its data on tmpfs.
