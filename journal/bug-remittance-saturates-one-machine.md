# Transfers time out in `remittance` with 40 operators on one machine (partly fixed)

- **Found by:** `remittance --seed 90311` on `56b20a6`, on 32 virtual cores.
- **How it showed:** 1,022 of 180,501 transfers timed out, so the scenario failed. The checker found no broken promise. The median latency was 1.5 to 7 s
  while the deposits were presigned, and under 0.5 s before and after.
- **Cause:** The CPU was saturated. One sample showed 15 cores in replicas and 13 in guards, and the host took 4 to 18%. A profile of the guards showed mostly
  channel scripts. All operators began a background setup at the same instant, every 10 s, and each setup takes about 1.4 s of CPU.
- **Fix:** Each member has its own offset, and the interval is twice as long. Forty operators now need 14 minutes for their channels against each other.
- **Test:** `all_members_together_start_at_most_two_background_setups_a_second`.

The fix is not enough on every machine. These are the scenario's first 100 s, with that seed and era 2, run alternately on another idle 32-core machine:

| Commit | Transfers with no receipt | p50, ms | p99, ms | CPU, s | Lost to the host, s |
|---|---|---|---|---|---|
| `2ed60bf` | 137,757, 0, 0 | 10,000, 314, 414 | 10,000, 3,436, 2,450 | 2,872, 2,681, 2,771 | 202, 3, 1 |
| `56b20a6` with this fix | 10,664, 393, 0 | 1,225, 571, 433 | 10,000, 4,293, 3,757 | 2,963, 2,955, 2,705 | 63, 3, 2 |

Setups between operators have since been made to [yield to receipts](channel-setup-priority.md).

The interruption cut off the load in the first two runs of the second row, so their counts can include transfers that were still in flight.

## With custody and fronting under a checkpoint

The whole scenario ran alternately on an idle 32-core machine, with `c4f46e39` in era 2 and `da0531d1` in era 3. The second also has channel setups that yield. No transfer timed out in any run.

| Seed | Commit | p50, ms | p99, ms | CPU, s | Withdrawals not fronted within 10 blocks |
|---|---|---|---|---|---|
| 61871 | `c4f46e39` | 2,330 | 7,175 | 11,098 | 0 |
| 61871 | `da0531d1` | 522 | 3,936 | 10,025 | 14 |
| 61872 | `c4f46e39` | 178 | 2,406 | 9,626 | 0 |
| 61872 | `da0531d1` | 374 | 3,685 | 10,057 | 14 |
| 61873 | `c4f46e39` | 185 | 1,791 | 9,571 | 0 |
| 61873 | `da0531d1` | 395 | 4,424 | 10,527 | 20 |

The first run lost 44 s to the host, and the others under 6. So on a saturated machine the new code is slower, although it is faster across emulated regions. No change was timed alone, and the cause is not established.
A Payout has 2 or 3 blocks of slack where it had 9, so a receipt or checkpoint that is seconds late now misses the tenth block.

## The cause of the late withdrawals

My guess was that a starved watcher made all 40 operators sign custody. A timeline of seed 61872 refuted it: for 40 s the nodes used 21 to 24 cores, p99 was under 500 ms, and almost no receipt needed the operators.
All 20 forced exits began at 47 to 50 s. That is when the first checkpoints settle early, and all 40 guards execute them at once. Execution rose from 13% to 43% of the guards' samples.

The burst is short, but three mechanisms turned it into 10 s with a p99 of 6 s. Leaders lost their terms although all were equally slow, the backlog [started spreading](batch-spreading.md#a-pause-is-no-high-rate),
and late statements [started the operators' custody](custody.md#the-delay-before-the-operators-are-asked). Each has since been changed.

In the first 40 s, a replica's samples were: copying, hashing and freeing the tree 21%, the consensus engine with its votes and sockets 25%, transfers' signatures 12%, both executions 10%, parking threads 6%, HTTP 6%, and page faults 5%.
A guard's were: transfers' signatures 23%, channel setups 21%, certificates 15%, and presigning 7%. Half of the certificates were the same six checkpoints, verified again at each tip; they are now cached.
No single cost is large enough to reach the goal of 12 cores.

The scenario's load then ran alternately on an idle 32-core machine, and was stopped once its withdrawals had ended.

| Seed | Commit | Cores | p50, ms | p99 of the first 40 s; of the last 20 s | Timeouts | Forced exits |
|---|---|---|---|---|---|---|
| 61871 | `bc3bf1ad` | 29.5 | 2,654 | 8,371; 7,223 | 26 | 171 |
| 61871 | `a6d43d5b` | 27.8 | 307 | 2,689; 1,594 | 0 | 0 |
| 61872 | `bc3bf1ad` | 28.3 | 628 | 4,808; 3,529 | 0 | 25 |
| 61872 | `a6d43d5b` | 27.8 | 290 | 3,800; 2,213 | 0 | 2 |
| 61873 | `bc3bf1ad` | 27.9 | 342 | 2,638; 3,197 | 0 | 0 |
| 61873 | `a6d43d5b` | 27.7 | 331 | 3,668; 1,846 | 0 | 0 |

The last 20 s improved on every seed. But this machine was saturated from the start, and its first 40 s have receipts of seconds too, which the settlement burst does not explain.
