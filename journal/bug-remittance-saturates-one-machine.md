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
