# Where a remittance's time goes

## The questions for separate machines

With 40 operators on one 32-core machine, `remittance` [saturates the processors](bug-remittance-saturates-one-machine.md), and every wait that we could
measure there is a wait for a core. That run cannot show whether the late withdrawals and the receipts of several seconds belong to the design or to the machine,
nor which step to shorten when each operator has its own cores and the regions are far apart. Twelve machines of 8 cores in three regions are the fewest on which
40 operators are not short of cores, and they match the earlier measurements of this project and its peer.

The first run showed failed terms of slow leaders, and a collapse at 15,000 transfers a second. The [leader schedule](leader-exclusions.md) and the admission limits then changed, and were measured only in
a simulation and with 4 operators. The second question is whether they hold with 40 operators on real machines, against the old code on the same machines.

## Method

Release builds ran 40 operators, one watcher and 2,000,000 accounts on 12 AMD EPYC virtual machines of 8 cores, with TLS and a base block every second. The regions have 14, 13 and 13 operators. The central one, with the
watcher, is 80 ms from the near one and 140 ms from the far one by round trip, and those two are 200 ms apart. One generator in each region ran `tovana bench`: together 3,000 transfers a second for 60 s, with 100 deposits and 500 withdrawals.

**The machines were not what the question assumed.** Their hosts took 13 to 21 of the 96 cores during that load, and up to 5 cores of a single machine. Their traffic also passes through tunnels on the same cores.
So these are runs with several slow machines, and cannot be compared with earlier figures from other hosts.

The nodes logged each new head and each custody with `RUST_LOG=tovana_replica::chain=debug,tovana_replica::custody::release=debug`. Those times were joined to the clients' history by segment index, after correcting each clock
to within about 2 ms. `/proc` and the metrics were read every 2 s, and `perf` sampled one operator.

## The table

Before is `bc3bf1ad` with those log lines, in the first run. After is `16338c46`, in the run with the middle p99 of three, on another set of machines.

| | Limit | Before | After |
|---|---|---|---|
| **The whole load, until the last withdrawal is final** | 79 s | up to 87 s | up to 84 s |
| Start until an operator votes: half; 90%; last | not counted | 28; 52; 54 s | 23; 30; 32 s |
| A block, from proposal to commit: half; 90%; last of the operators | 110–140; 140–150; 140–150 ms | 267; 483; 2,261 ms | 230; 272; 297 ms |
| The same for the slowest 1% of blocks | 140; 150; 150 ms | 368; 1,766; 9,432 ms | 354; 396; 569 ms |
| A receipt in the far region: typical; p99 | 220; 290 ms | 444; 1,249 ms | 434; 1,057 ms |
| A receipt in the near region: typical; p99 | 160; 290 ms | 721; 2,876 ms | 425; 984 ms |
| The far region's typical receipt: until its proposal; until the commit; until custody and the client | 70; 110–150; 70–80 ms | 81; 270; 94 ms | 113; 220; 102 ms |
| The mean of its slowest 1%, in the same parts | 100; 150; 80 ms | 889; 399; 166 ms | 738; 283; 160 ms |
| A deposit's certificate: typical; slowest | 0.4 s | 3.0; 5.9 s | 2.0; 3.3 s |
| A deposit's credit: typical; slowest | 6.4 s | 10.4; 15.1 s | 9.0; 12.1 s |
| A withdrawal, with its connector and a final Payout: typical; p99 | 19 s | 21.3; 25.5 s | 20.5; 23.0 s |
| Withdrawals that became forced exits | 0 | 29 | 0 |
| From a Redeem to its Release, p99 | 26 blocks | 36–42 blocks | not audited |
| The median machine's 8 cores: computing; in the kernel; waiting for the disk; taken by the host; idle | | 22%; 18%; 2%; 13%; 45% | 22%; 16%; 1%; 12%; 48% |
| It sends | | 50 Mbit/s | 40 Mbit/s |

The limits count only message delays and base blocks. A receipt's is the forwarding to a leader that is equally likely to be in each region, the three hops of Simplex, and the watcher's signature.
A deposit needs two rounds to the farthest signer and 6 blocks. A withdrawal needs 6 blocks for its connector, 7 for its Payout and 6 for finality. Early settlement takes 26 blocks.
The first row adds the slowest withdrawal to the load's 60 s. Sending and receiving were 4% of an operator's samples, and its journal synced for 7% of the time.

**Why the last were last.** The three operators of one machine that lost 2.8 cores to its host were the last for 58% of the blocks, and before the changes for 78% on two that lost 5.2 and 3.2. Most of the slowest 1% of receipts were in the first
block of a term: they had waited for a slow leader's term to fail. The machines were half idle, so the tail is waiting for the slowest, and the median is the processing that each hop adds on slow cores.

## Old against new

The two builds ran alternately on the second set of machines, new first. Each cell is the worst region's p99 in ms, for the three runs. No transfer timed out, and the checker found no violation in any generator's own history.

| | `bc3bf1ad` | `16338c46` |
|---|---|---|
| The 60 s above | 1,830; 1,024; 1,903 | 1,691; 875; 1,057 |
| The 20 s after 13 operators are killed | 1,325; 2,870; 2,191 | 1,132; 2,106; 1,431 |
| The next 20 s | 1,398; 1,602; 2,165 | 1,067; 746; 1,032 |
| Failed terms a second in those 20 s | 1.0; 1.1; 0.9 | 0.1; 0; 0.1 |
| Withdrawals that became forced exits, of 500 | 0; 0; 2 | 0; 1; 0 |
| `wallet send`, median in the worst region | 840; 778; 742 | 1,074; 643; 904 |
| Share of the far region's receipts that the operators signed | 46%; 57%; 45% | 2%; 12%; 19% |

The healthy ranges overlap, so only the runs with dead operators show a gain. No change was timed alone.

## Pushing further

| 15,000 transfers a second for 20 s, one run each | Acknowledged a second | Timeouts | Refused | p50; p99 in the worst region |
|---|---|---|---|---|
| `bc3bf1ad`, first set of machines | about 11,000 | 57,524 | 21,017 | 8.2 s; over 10 s |
| `bc3bf1ad`, second set | 14,715 | 0 | 5,554 | 2.5 s; 6.5 s |
| `16338c46`, second set | 13,443 | 0 | 31,420 | 1.6 s; 5.2 s |

The old code collapsed only on the first set, so these runs do not show that the new code prevents that. It refuses more, and answers sooner. On the first set, killing 13 operators after that overload gave a p50 of 5.5 s and 31,869 timeouts in 45 s.

## What stands in the way

A typical receipt is within twice its limit in the far region, and 2.7 times in the near one. The p99 is 3.6 times its limit.

- **A slow leader costs a whole timeout before it is excluded.** In the one run with no failed term, p99 was 603 and 621 ms in two regions, and 875 in the third.
- **Each hop adds about 35 ms on these machines.** A replica takes 0.53 core, of which 0.14 is in the kernel, with 7,800 page faults a second. [No single cost dominates](bug-remittance-saturates-one-machine.md#the-cause-of-the-late-withdrawals).
- **A new client in the far region has a p99 of 1.2 to 1.5 s in its first 10 s**, with both builds. Its connections and its read of the registry are the likely cause.
- **A deposit's certificate takes five times its limit.** That was not profiled.
- **A withdrawal has 3 blocks of slack**, which here is 3 s. With base blocks of 60 s it would be 3 minutes.

## Emulated regions

The next question was whether 40 real operators behave like [the simulated ones](receipt-tail.md). It needed no separate machines: across regions the blocks are 60 ms apart, and all nodes, the three generators and a delay proxy
took 14 to 20 of the 32 cores of one idle Xeon. `ca8a5432` ran three times, with 200,000 accounts, 3,000 transfers a second, data in memory and no TLS. After 30 s, 13 operators were killed. No transfer failed.
The host took 1.3 cores in the third run, and none in the others.

| A receipt in the worst region, ms | Limit | Half | 90% | p99 | Last | Goal for p99 |
|---|---|---|---|---|---|---|
| The first 30 s | 350 for p99 | 297; 293; 323 | 378; 366; 405 | **453; 455; 524** | 507; 547; 584 | 420 |
| The 20 s after the kill | | 422; 414; 439 | 514; 499; 520 | **1,073**; 787; 599 | 1,266; 984; 671 | 900 |
| The next 20 s | 430 for p99 | 435; 425; 438 | 505; 501; 515 | 572; 568; 593 | 622; 631; 687 | 600 |

These runs were not traced. The simulation splits its slowest 1% into 100 ms to the leader, up to 60 of waiting for a block, 120 until the central region has the certificate, and 70 for the watcher's signature, and it had 393 to 427 ms.
Its last receipts are those in a term's first block. The healthy p99 was highest in the near region, and not in the far one, which fits a handoff between distant leaders. The p99 after the kill probably depends on how many dead leaders come up before they are excluded.

With 13 operators, the previous release and `75d185f0` ran alternately on an idle EPYC. Each cell has the p99 of all regions together, for three runs.

| Phase | `c4f46e39` | `75d185f0` |
|---|---|---|
| The first 5 s | 947; 874; 1,233 | 397; 396; 396 |
| Healthy | 671; 636; 685 | 409; 404; 405 |
| The 12 s in which 4 operators are killed | 1,099; 983; 939 | 609; 598; 1,088 |
| With those 4 down | 947; 927; 961 | 558; 557; 554 |

## The final code against both earlier releases

Commit `8299e998` ran with 40 operators across emulated regions, behind six delay proxies, with its data in memory. Each cell has the worst region's p99 in ms for each run. The builds alternated on an idle EPYC without AVX-512.

| Build | Healthy | The 20 s after 13 are killed | The next 15 s | Healthy p50 | Idle cores |
|---|---|---|---|---|---|
| `c4f46e39` | 897; 768; 749 | 1,112; 1,075; 1,138 | 1,155; 1,101; 1,149 | 526–542 | 5–7 |
| `8299e998` | 669; 569; 582 | 678; 815; 626 | 586; 578; 583 | 328–336 | 8–10 |
| `fd3505e` | 447; 429; 426 | 830; 917; 857 | 863; 887; 882 | 290–293 | 13 |
| `8299e998` | 572; 584; 866 | 630; 642; 656 | 580; 591; 572 | 329–333 | 9–10 |
| `8299e998` alone, on an EPYC with AVX-512 | 484; 511; 531 | 615; 564; 565 | 609; 556; 575 | 302–315 | 10–12 |

The healthy p99 is above the 496 to 520 ms that [an earlier build](handoffs.md#forty-processes) had on the same kind of machine. Those runs measured seconds 2 to 22, and these seconds 5 to 30. We did not trace the difference, so a regression is not excluded.

## The demo was broken

The check of the README on a fresh clone found that `tovana demo` failed at its withdrawal. It kept `min_withdrawal_fee`, while the load's users had begun to pay the higher quoted fee.
No test ran the demo, so CI had passed. A test now runs it up to the paid withdrawal. It leaves out the game, whose moves have 4 s each, which a loaded CI machine may miss.
