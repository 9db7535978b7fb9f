# An independent check of cold records, snapshots and padded Claims

A model that did not write the code listed the manual's promises for these parts, and recorded what clients sent and got back on small devnets under
faults. A checker that shares no code with the nodes compared the record with the final statement and the base ledger. It found no lost money and
no double payment. The only wrong answers of honest nodes were 18 unproved reads that lagged a receipt by at most 1.7 s.

## Method

All runs used a test build of `3757106a`, era 3, short windows, one cosigning watcher, and four cores of an overloaded machine. So the times are not benchmarks.

In the first two runs, four accounts sent payments with new idempotency keys, and repeated old keys with equal and different amounts. Readers asked every node for
old keys, withdrawals, receipts and statements. Named withdrawals were repeated from wallet directories with no record of them. The workload of
[the gateway's check](fault-check-of-the-gateway.md) ran beside them. The nodes had `max_replay_blocks = 20` and an archive window of 10 blocks. The runs with Claims mined in lockstep.

| Run | Operators | Faults |
|---|---|---|
| Cold records | 4 | 33: bursts; kills of one node, all nodes and the gateway; pauses of one and of half; a partition; old and empty disks, also the watcher's with its mirror; kills during a join; deleted, truncated and corrupted cold files, at running and stopped nodes |
| The same, with a liar | 7, one Byzantine | 27: most of those; exchanged pages; a valid cold file under another's name; damage to the watcher's mirror too, to every node at once, and to a joining node before it had verified its snapshot |
| Claims, three runs | 4, one cheating | Kills of the watcher during the game, before Forfeit and after it; its absence for 60 blocks after a false Claim, and the loss of its `data_dir`; kills and empty disks of true claimants; reorgs that removed Paddings while the claimant was dead |
| A stranger's challenge | 4, one cheating | The lender lost its `data_dir` earlier, and the challenger was killed once |
| Overload | 4 | A kill and a pause, at 8 times the acknowledged rate |

Four of the first 60 faults were only a kill for a backup. The others damaged 315 files in the cold directories, including empty marker files.

## Promises

| Promise | Checked on | Result |
|---|---|---|
| A key pays once, and a repeat is refused with the right code. | 92,950 keys; 4,527 repeats at honest nodes, of which 4,142 got a verdict | Kept |
| A key's record is right or unavailable. | 33,881 answers of honest nodes | 33,863 right; **18 null**, all within 1.7 s of a receipt from another request |
| A finished withdrawal stays finished. | 6,215 answers | Kept |
| A named withdrawal pays once, from any directory. | 49 names, 248 commands, and their base coins | Kept |
| A node with damaged cold files repairs them, or exits and recovers at its next start. | 19 exits of a guard | Kept. Keys were served again within 13 s, given a quorum. |
| An empty node joins from a signed snapshot, and verifies it. | 6 joins of operators, 2 with corruption before the verification | Kept |
| All honest nodes end ready, with one statement. | 12 nodes; 99,779 and 112,493 entries | Kept |
| Old receipts, statement pages and histories are right or unavailable. | 2,683, 842 and 822 answers | Kept |
| A gateway identifier pays once, its end state is true and final, and its events are true and delivered. | 1,717 identifiers, 6,282 calls | Kept. No cancelled link was reported as income, also after a lost database. |
| A link pays once. | 231 links | Kept |
| A true Claim is repaid. | 18 Claims. A reorg cut the Paddings of 6, and their claimant's disk was erased for 5. | Kept, in at most 2,464 blocks |
| A false Claim is rejected, and its claimant is slashed. | 3 Claims, one of them rejected before its Paddings were complete | Kept. The least margin of a move was 22 blocks. |
| `tovana challenge` starts from a snapshot, resumes, and gets its bond back. | 1 Claim, which members challenged too | Kept, for 6,144 in fees |
| A withdrawal costs its quote. | 24 withdrawals of two sizes | Kept |
| Nodes outlast an overload. | 1,901,762 transfers | No node exited, and a payment took 0.4 s afterwards. **64% timed out**, 22% were refused, and 14% were acknowledged. |

The load generator shared the nodes' four cores and fell behind its schedule, so the overload run does not measure the share of capacity that is kept.

`tovana audit --partial` and `tovana check` found no violation in the first run and in the three runs with Claims. **The audit did not finish** within the script's timeout in the run
with a liar, which was still lying, or in the overload run. The cause was not examined. When entries were removed from and repeated in a statement, both checks of single payment failed.

## Finds

| Find | State at `3757106a` |
|---|---|
| `GET /v1/accounts/{address}/keys/{key}` can answer null for a key that another node has just confirmed. No repeat of a key was paid. | A lagging replica. `api.md` does not warn of it for this route. |
| `tovana challenge --network devnet/network.toml` fails with "cannot read balances file". It needs `devnet/genesis/network.toml`, which has the genesis files beside it. | `disputes.md` shows only `--network network.toml`. |
| A replica that reads a corrupt cold page logs the cause, and then panics with `execution panicked: RecvError(())` and a backtrace. The guard's duty can then name the panic, and not the file. | Seen 28 times. The replica recovered. It has since been fixed: execution and admission return the error. |
| `tovana challenge` printed "block 1840: Forfeit" and then "block 1834: Reject", although a Reject follows the Forfeit. | Cosmetic |

## Alarms that were not faults of the system

The liar's false refusals, records, pages and receipts failed the checker, as they should, and are left out of the counts. `wallet verify` refused one of its receipts. Another had a false
position, with which three right answers of honest nodes then disagreed.

## Not checked

Power loss, a full disk, 40 operators, the default windows, and cold files above a few megabytes. A false snapshot, a standing watcher, and a node that stays unverified for long: these replays took seconds.
Floods of Claims, and fee quotes under congestion. The deletion of graphs and Reject pages was not observed directly, although three runs lasted over 2,400 blocks.
The checker did not record which reads came from cold files, so a finished withdrawal may have been in memory. Later commits were not checked.
