# What the independent fault check found

## Problem

The nodes' authors test what they thought of. The check starts from the other end: it lists what the docs
promise, records what clients saw while nodes failed, and compares the two. [design-tests.md](design-tests.md#promises-and-their-checks)
has the list, and [scenario-runs.md](scenario-runs.md) the final results. Figures here are single development runs at the commit named.

## Faults in the system

| Fault | How it was found | Fix |
|---|---|---|
| **The side chain halted for good** after an outage. Operators abstained from certifying a block whose imports lagged. More than a third had already voted to finalize it, so it could be neither finalized nor skipped. | `chaos`, 16 operators, seed 2 | `ebbf4f0`: the lag is checked before the notarize vote. Certification must give the same verdict everywhere, at any time. |
| **A watcher lost its game** against a false claim. After 0.4 s of full disk, both databases refused every later write. The node stayed up, and saw no more base blocks. | `chaos` | `e6c2806`: a node exits when any store fails, and a supervisor restarts it. The earlier fix of this kind had covered only the logger. |
| With no quorum up, `POST /v1/accounts` returned balances from before the forced exits. | The audit began to use that route, and the forced exit tests failed | `1a99126` |
| A node that was catching up answered with old withdrawals, vaults, members, totals and claims. | Listing the promises: "catches up before it answers" had no check under faults. The new one failed at once: a watcher with an empty disk reported base height 0, after 70. | These routes answer `unavailable`, as the account routes did |
| A node that was killed during its first start left a database that could not be opened. | A watcher was killed at that moment. `chaos` now kills each node again while it recovers. | `8da31d1`: databases are created atomically |
| Open files grew by 9 a minute, and would reach the usual soft limit of 1,024 in two hours. | The first soak | `1a99126` raises the limit. The databases' own cap is 900 each. |
| After an outage, the two busiest senders advanced by 3 nonces a second. 1,000 transfers had no receipt after 9 minutes. | `chaos`, 40 operators | `bceae94`: the client repeated a submission every 40 s, but a mempool entry lives for 30 s |
| A backlog still drained slowly, or not at all. | Machines in three regions, below | `29ad84b`, `5dfc0d2`: operations that waited for an earlier nonce counted as congestion |
| With 13 operators down, each of their terms cost a timeout that had grown 16-fold. | The same | `b264107`: heartbeats, so that a silent leader is skipped at once |

No run lost an acknowledged transfer, credited a deposit twice or forked. Four of the faults only stalled
transfers, and a check of safety alone would have passed them. So `chaos` requires a receipt for every transfer.

## Runs on separate machines

Three regions, 3,000 transfers a second, with deposits and withdrawals.

| Commit | Operators | Result |
|---|---|---|
| `ebbf4f0` | 40 | 1,320,000 receipts proved. Power loss of all: a gap of 19 s, of which 5 s down and 7 s start-up. A partition of 20 s with no quorum: 28 s. After clients were cut off for 30 s, 15% of their transfers took up to 124 s. |
| `bceae94` | 40, on 2 cores | Worse. With 13 down, seven gaps of 4 to 13 s. The same partition: 55 s. 64,000 transfers refused as `overloaded`, and 30 timed out at 150 s. |
| `254b549` | 7, on 2 cores | Worse again, with `--retry-overloaded`. After two partitions, each mempool held 55,000 operations and the busiest sender advanced by under 1 nonce a second. 104,644 of 1,440,000 transfers timed out at 150 s. The audit found no violation. |
| `0416c95` | The same 7 | With both fixes: no timeout in 1,440,000 transfers, and the slowest took 36.5 s. The partition of 20 s with no quorum cost 27 s, and the backlog was gone 10 s later. |
| `355e642` | 40, on 4 cores | The run in the docs. With 13 lost there was no gap over 1.5 s. The run before had five of 1.9 to 5.4 s with 2 of 7 lost; since then, honest terms fail less often when exactly a quorum is up. |

`chaos` passed on `254b549` with eight seeds. It sends 900 transfers a second with no network
delay, so its backlogs were too small. The rehearsal with seven small machines showed the fault as well as 40 did,
on 22 cores in all.

## False alarms

| Report | Cause | Change |
|---|---|---|
| "Fork at side height 448" | The empty blocks that close an epoch repeat its last height under other digests | `5fe62b5` compares the log's root at each height. The planted fork is still caught. |
| "The transfer was sent after the receipt for" a later one, 12 times in two overload runs | A run began while mempools held the previous run's transfers. Ed25519 is deterministic, so an equal transfer with the same nonce was the same operation, and got the old receipt. | `328ae0f` randomizes the load's signatures. The checker is unchanged. |

## Gaps that the review closed in the checker

| Before | Now |
|---|---|
| Any posted Redeem made a claim true | It must have succeeded, and settled before the Claim |
| Any refund was accepted | The connector must be spent or late |
| Only single scenarios looked at stakes | Every record: a false claimant has none left, and nobody else has lost theirs |
| A refusal was only counted | A transfer that got `nonce_used` must never execute. A rule for all refusals would be wrong: a signature stays valid until its nonce is used. |
| No run was long enough to write or download a snapshot | `chaos` takes one every 1,000 operations |
| Nothing sent bad bytes to the consensus port | A test does. Temporary counters showed that its messages reach each decoder, and that 43 proposals got past the check of the leader. |

## `chaos` at full size on one machine

Seed 1 with 40 operators, 2,000,000 accounts and 3,000 transfers a second failed at `3fc26cc`. Compilers had half of
the 32 cores, and 200 to 500 threads were runnable. 232,826 of 540,000 transfers timed out at 180 s, and 16 deposits and
73 withdrawals were unfinished. No safety check failed.

- That commit still had the slow drain of a backlog. A fault also came 2.4 s after the last, while a
  restart took 10 to 20 s, so the chain had to run at several times the offered rate in between.
- One Select was a block late. A block was 0.4 s, so the timeout was 12 s in place of 30 minutes, and the watcher
  was killed three times within 15 s. It won only because the claimant's Dismiss was later still. The checker had
  merely measured the margin. It now reports a late answer as a violation.

The same command then passed at `355e642`, on an idle machine. Both the code and the load of the machine had changed,
so the share of each is not known.

## Memory over an hour

A 50-minute trial at `254b549` and the hour in the docs both show a creep of about 0.7 MiB a minute, and on some
operators a step of 30 to 80 MiB that stays. Three small devnets then scaled one thing each, for 8 minutes:

| Scaled | A watcher's anonymous memory |
|---|---|
| 1,500 base blocks a minute, no transfers | 117 to 128 MiB |
| 100 transfers a second, so many small side blocks | 125 to 161 MiB |
| 15,000 transfers a second | 212 to 324 MiB |

That rules out a cost for each base block as the cause. The other two runs were too short to tell growth from caches and
memtables that were still filling. Those, and the allocator's huge pages, are guesses; a heap profile over a day would settle it.
