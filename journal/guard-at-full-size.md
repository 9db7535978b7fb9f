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
([allocator.md](allocator.md)). The result is in [the docs](../docs/results.md#one-machine).

The latency is not fixed. Guards used nearly as much CPU as replicas, and the channel setups alone take about 4 of the 32 cores by estimate.
Whether separate machines see any of this was not measured.
