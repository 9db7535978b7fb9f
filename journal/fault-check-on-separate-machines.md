# The recorded fault check of the release

A model that did not write the nodes or the clients listed the promises of the brief and the manual, recorded what
clients sent and got back while nodes failed, and checked the record. On `8299e998`, with 40 operators on separate
machines, it found no lost money and no wrong answer. The same model wrote the two fixes of `tovana audit` below.

## The question for separate machines

Do all promises hold with 40 operators when machines lose power and their unsynced writes, and when regions that are
80 to 200 ms apart are partitioned or lost, while some operators are Byzantine?

One 32-core machine cannot answer it. There, a killed process keeps its page cache, so a missing `fsync` passes, and
the kernel could not delay packets. A rehearsal on that machine, with the same scripts and 40 operators in network
namespaces, found no wrong answer, and each operator used under a quarter of a core. So the smallest cluster that
answers the question has one core for each operator, and a machine each for the base ledger, the watcher and the clients.

That estimate was too low. With a user-space tunnel, and a minute after the erased region had returned, the median
machine used 87% of its CPU in the first run and 97% in the second. So no time below is a benchmark.

## Method

Regions A, B and C had 14, 13 and 13 operators, and round trips of 80 (A–B), 140 (B–C) and 200 ms (A–C). The base
ledger, the only watcher, the gateway and the clients were in A. The network had 64 funded accounts, short windows,
base blocks of 1 s, an archive window of 10 blocks, and `max_replay_blocks = 20`. Four operators in C were faulty
throughout. One lied to clients and as a leader and voter, one proposed invalid blocks, one sent invalid partial
signatures, and one filed a false Claim and played its games.

For 570 s, `tovana bench` offered 230 transfers a second, with deposits and withdrawals. Beside it, 24 plain HTTP clients
sent keyed payments, repeats, conflicts and overdrafts to random nodes, and readers asked every honest node for old and
new data. Wallets and the gateway made named transfers, payrolls, links, deposits, withdrawals and exits, and raced each
with a repeat, a cancellation or a lookup. A third of the wallet commands ran on a new device, and one in seven was killed.

The checker is a Python program that shares no code with the nodes. It verifies votes, custody signatures and Merkle
proofs, parses the base blocks, and finds each payment on both ledgers by its unique amount. Its self-test tampers with
a record in 27 ways, such as a lost transfer, a forged custody signature, a stolen vault and a link that pays twice.
It detected all 27 on the records of both runs.

## Faults

| Second | Fault | Longest gap between blocks with transfers, `af195c1a` | The same, `8299e998` |
|---|---|---|---|
| 25 | Every machine but the clients' loses power for 5 s. | 13.8 s | 14.6 s |
| 85 | The watcher loses power during its game. | 1.9 s | 0.2 s |
| 120 | B is cut off for 25 s, which makes 17 faults. | 22.3 s | 22.0 s |
| 175 | A is cut off for 20 s, so that neither side has a quorum. | 21.5 s | 21.2 s |
| 230 | The base ledger loses power. | 0.3 s | 0.2 s |
| 260 | B loses power, which makes 17 faults. | 11.2 s | 11.3 s |
| 300 | What C sends is dropped for 20 s. | 0.2 s | 0.5 s |
| 345 | Every machine but the clients' loses power, and again 8 s into its recovery. | 29.2 s | 33.2 s |
| 420 | C is cut off, loses power and is erased. It returns after 40 s with only its keys. | 0.4 s | 0.6 s |
| 520 | Nine honest operators are cut off for good, which makes 13 faults. | 0.6 s | 0.5 s |

## Promises

The counts are those of `8299e998`. The run on `af195c1a` had another seed, similar counts and no violation either.

| Promise | Checked on |
|---|---|
| A receipt verifies, and its transfer stays at its position, in later state roots, and moves its amount once. | 7,833 receipts; 1,228 state proofs; 62,800 transfers with their fees |
| There is one order, which agrees with nonces and real time. | 15,575 operations; 15,722 signed roots |
| A receipt has the custody of the watcher or of a quorum. | 4,334 and 606 receipts |
| A key pays once, and its record is right. A final refusal is true. | 13,084 keys; 574 repeats; 2,308 records; 1,076 refusals |
| Balances, histories and statements are true or unavailable, also from the archive. An operator's are at most 6 s old, and no node's predates its restart. | 4,740 balances; 2,228 histories; 2,335 statement reads; at least 276 archived files a node |
| A named payment pays once and ends. `paid` is on the ledger, and `failed` is never paid. | 869 payments with 1,892 rows; 1,494 wallet commands; 2,133 gateway calls |
| A link pays exactly one taker, and each taker is told the truth. | 141 links; 284 results |
| Webhooks are signed, true and delivered, each under one `id`. Customers are swept, and the reconciliation equals the statement. | 9,731 deliveries; 30 customers |
| A deposit is credited once, and only when final. A final base block is never replaced. | 101 deposits; 547 blocks |
| A withdrawal is paid once, and its payer is reimbursed once. | 169 withdrawals; 134 Payouts |
| A withdrawal is fronted in 10 blocks, or paid within the deadline of an exit. | Of 132 in the log, 80 took at most 10 blocks, and the slowest 31. On `af195c1a`, 106 of 131 did. |
| A vault releases no more than it locked, and the ledger owes what the vaults hold. | 59 vault spends; 1,241 totals |
| The false Claim is rejected, and its claimant is slashed. No honest member is slashed or votes twice. | 2 games of 36 stages. The watcher's slowest Select took 7 of 30 blocks, and an operator's 22, or 27 in the first run, when it was cut off. |
| All honest nodes that remain end ready, with one statement. None panics or exits. | 28 nodes; 303,885 entries |
| `tovana audit` finds no violation, and every transfer of the benchmark gets a receipt. | 130,611 transfers, of which the slowest took 41 s |

The checker did not tie each late withdrawal to a fault. Transfers were stalled for about 100 of the 570 s, which is 100 blocks.

## On one machine

Ten runs had 104 faults, with each node in its own network namespace. They added pauses, old disks, the loss of the
watcher's `data_dir` and of the gateway's database, reorgs and dropped mempools. None found a wrong answer.

| Build | Operators | Runs | Also covered |
|---|---|---|---|
| `a92db785` | 4, 7 and 40 | 4 | A seal with forced progress; an outage of all nodes past `inclusion_timeout`; true Claims that were repaid |
| The same, with the first fix of the audit | 7 | 1 | A false Claim, with the watcher's disk lost during the game |
| Test builds of two branches, shortly before they were merged | 4 and 7 | 4 | Two watchers; both outages again; a takeover after the loss of 3 of 7 operators |
| `443dfcea`, a test build | 7 | 1 | Two false Claims and a liar |

## Why the audit did not finish

[The last check](fault-check-of-aged-nodes.md) saw it stall twice. Both stalls were reproduced.

| Case | Cause | Fix |
|---|---|---|
| A lying node | Each request was bound to one node, and results were read in order. The liar holds one request in eight, for 60 s each. The audit failed after three minutes. | Nodes take requests from one queue. One that gives a wrong proof or stops answering is excluded, and is named as a violation. With the liar undeclared, five audits took 13 to 66 s. |
| Overload | There was no hang. A state proof of an archived transfer cost a node about 0.8 ms, and the audit asked for one for each receipt. It took 11.6 s for 160,000 on 14 cores, and over 200 s for 126,000 on a starved machine. | A partial audit asks for one proof for each segment. The checker still finds every receipt in the certified log. The overload case was not timed again. |

The reports of four of those audits were read, and two named the liar. The other two reported nothing, probably because the liar held the first probe:
a node that does not answer it counts as down, and is skipped. `--faulty` declares such nodes, which a devnet's audit
needs anyway, since their double votes are no violation. Scenarios still request a proof of every receipt. A cache of
hashed segments in the node was rejected, because a rollback would have to invalidate it.

## Other finds

| Find | State at `8299e998` |
|---|---|
| If a withdrawal of `tovana bench` was paid as a posted exit, its nonce stayed unused, and 2,970 later transfers timed out. | Fixed, and the outages were run again |
| After a power loss, a few operators briefly fail the duty `checkpoint`, and advise more base coins, although none lacks any. | Open. It clears by itself. |
| After a power loss, the watcher and two operators briefly failed the duty `broadcast` for a move that had missed 3 blocks. The watcher's had "-38 left", while it was 64 blocks behind the base ledger. The base chain shows every Select and both Disproves in time. | Open. The watcher's alert cleared in 2 s. Its cause is probably a deadline from the old tip. |
| After a power loss, the service `root-recovery` can restart with "no block N" for a short time. | Open. It clears by itself. |

## Alarms that were not faults of the system

- Two false Claims were never rejected. Their vaults had been [released](false-claim-on-released-vault.md) to other operators, so
  no Repay was possible. The workload now withdraws less, so that the vault stays, and the checker still requires the Reject.
- The rehearsal ended before its false Claim could be rejected.
- The checker first took a link's funding, which includes the collector's fee, for another amount.

## Not checked

On separate machines: seals, forced progress, takeovers, the repayment of a true Claim, and 3,000 transfers a second.
Anywhere: the default windows, 2,000,000 accounts, full or corrupt disks, S3, a faulty watcher or quorum, floods of Claims,
congestion, clock skew, upgrades, joining and leaving, joint accounts, tokens' limits, payment streams, and the Python and
TypeScript SDKs. The checker did not record which reads came from the archive or from cold records, and it verifies no
state tree. Its scripts are not in the repository.
