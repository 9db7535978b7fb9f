# Cost by kind: 2.5 times as many payments a height

## Problem

[Era 2's meter](metered-settlement.md) charges one unit for each byte of the log, at the price of its slowest content: certificates whose signatures are verified one by one,
and Redeems that read 64 vaults. Payments are verified in parallel, and pay the same. So settlement keeps up with about 4,650 keyed payments a second, and the goal is 10,000.

The schedule reads only the base chain, so it knows a checkpoint's bytes and segments, and not its kinds of operation.

## Options

They were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| A header declares extra bytes for slow operations | `byte_count` also bounds the data to post. Replicas, the fronting audit and the watcher's proofs of a fault would all need the surcharge. |
| Verify certificates in parallel, and raise the budget | It needs a list of the signatures of every kind of operation, and does nothing for Redeems. |
| A quota of all certificates and Redeems, which each import prepays | An import already costs 738,304 units, and above 1,000,000 forced progress falls below 64 blocks a height. The rest buys about 50 certificates a block, and users could exhaust it. |
| **A quota of failures, and a lower price for bytes** | Chosen. An honest log has no failures, so the quota limits no honest traffic. |

The state bounds how often a slow operation can succeed: a certificate needs the watcher's signature, a Redeem a free vault, and a heartbeat a new height.
Two successes have no such bound, so they count too. A quorum can approve any number of applications, and can skip failing actions after a takeover.
Applications get only half of the quota, because a third of the members can make honest leaders log them. The signature of a skipped payment is now verified in parallel.

Three details came from reading the first draft:

- Empty operations are 4 bytes and one step each, so a lower price for bytes alone made them 2.5 times slower. A segment now costs 850 units more.
- That made a log of tiny segments dearer than in era 2, which the margin of receipts does not allow. The cost is the lower of the two prices.
- The quota follows the ledger's imports, and the price follows the base tip. After an upgrade, a quorum that withheld imports would have had the price without the quota. So the price waits for the settled imports.

## Measurements

`RAYON_NUM_THREADS=4 cargo test -p tovana-prover --test settlement height_cost -- --ignored --nocapture`, in the test profile, scaled from 4 MB to a full height.
It is one run on a shared 32-core machine at load averages of 120 to 180, so read the CPU time. The state has under 20,000 accounts.

| Logged input | Era 2, CPU s | Era 3, CPU s | Era 3, wall s | Parallel |
|---|---|---|---|---|
| Failing certificates | 45 | 3 | 3 | No |
| Failing Redeems | 56 | 35 | 12 | In era 3 |
| Failing transfers | 31 | 73 | 18 | Yes |
| Failing proofs | 8 | 12 | 13 | No |
| Empty operations | 15 | 15 | 14 | No |
| Empty reports of equivocation | 13 | 21 | 22 | No |
| Keyed payments to new accounts | 23 | 57 | 21 | Mostly |
| Withdrawals | 20 | 50 | 28 | Mostly |

The goal is 30 s with four cores. The two slowest inputs of era 2 are gone, and a full height of payments now needs those cores. A guard verifies signatures when it downloads a checkpoint,
and this benchmark does so during the height. Posted inputs cost what they did, at most 30 CPU s.

`settlement_keeps_up_with_10_000_keyed_payments_a_second_from_era_3_on` shows that the schedule settles that rate. Nobody has measured its execution with 20,000,000 accounts.

## Costs

- A colluding quorum can grow the state 2.5 times as fast.
- If forced imports make over 64,000 units of logged Redeems and certificates fail, the later ones of that unsettled log fail too.
- The limit on unsettled data is unchanged, so this does not help while a watcher lags.
