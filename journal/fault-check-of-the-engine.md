# An independent check of the wallet engine, custody and fronting

A model that did not write the code listed the manual's promises, recorded every request and response on small devnets of era 3
under faults, and checked the record with a checker that shares no code with the nodes. Each payment had a unique amount, by which
the checker found it on both ledgers. Each shared account had two wallet directories and one Python state directory. They paid,
cancelled, resumed and looked up the same identifiers concurrently, were killed at random times, and were restored from backups.

## Runs

| Build | Operators, watchers | Faults | Transfers | Calls on shared accounts |
|---|---|---|---|---|
| The command line's port, before it was merged | 4, 2 | 10: kills of nodes, of all watchers and of everything; pauses; empty disks | 2,584 | 674 |
| The same | 4, 1 | 18: reorgs, lost mempools, congestion, old disks, failing writes, partitions, no quorum | 5,262 | 2,282 |
| With the first fixes, before they were merged | 7 with one liar, 2 | 22: most of those, overlapping faults, crash loops, a leaver | 8,042 | 2,513 |
| `05e91d94` | 4, 2 | 5, with forced progress twice | 2,263 | 1,303 |
| `05e91d94` | 4 with one false Claim, 1 | 17 | 8,309 | 2,482 |
| `05e91d94` | 7, 1 | A lost mempool, and a takeover | 2,105 | 850 |

Of the 10,104 calls on 2,046 payments, 1,869 were killed, and a directory was restored 533 times. The runs had 174 deposits and 512
paid withdrawals and exits. No receipt was lost or moved. No transfer, withdrawal or exit executed twice, was reported as paid without
executing, or executed after it was reported as failed. All 5,824 requested custodies verified. All 355 checked payments by operators came
at least 6 blocks after a checkpoint that held them. Python returned 8,375 balances, all proved. The false Claim was rejected.

A further test killed every member under load ten times, and restarted the watcher alone. It served all 1,335 receipts that it had signed.
With no operator after the last kill, they settled, and their payee's exit was paid.

## Finds

Random load showed only the first and the last three. The others came from reading the engine, and were then reproduced.

| Find | State |
|---|---|
| A named deposit executed after another device had cancelled it. | Fixed, and checked again |
| A device without the file showed a partly paid payroll as `paid`. Its `cancel` ended the other rows, and reported "too late". | Fixed for two or more paid rows. With exactly one it still does. |
| A named deposit that its own device had cancelled was paid by a repeat on another. | Fixed, and checked again |
| After the base ledger dropped a named deposit's funding, the name was credited twice, a cancellation on another device did not hold, and one on the first device failed every time. | `2121a6d1` addresses these. This check did not run on it. |
| After such a loss, a deposit that failed for a spent input was paid by a repeat on another device. | Open |
| A named deposit that times out says "nothing was sent" after its funding paid a fee. A transfer may take a deposit's name. | Open |
| After forced progress with many repeated exits, the repeat of an unnamed transfer failed with "the nodes do not show which action used nonce N", about 30 s after the network had recovered. The account had used nonces that neither its history nor its statement lists. | Open. It occurred in both runs with forced progress. Eight plain exits did not reproduce it, and it is unknown whether it ends. |
| The repeat of a cancelled exit can report `idempotency_key_reused` with no state, instead of `failed`. | Open |
| A named deposit whose funding is dropped during certification raises `RefusedError` with `invalid_deposit`, although the request is valid. | Open |

## Alarms that were not faults of the system

- The checker assumed the genesis committee for custody, and plain cursors, after a takeover. With the new committee, and with bit 50 of the cursors masked, every case agreed.
- During forced progress, nodes reported settled balances that the final statement lacks. In the four accounts, the statement puts credits from after the outage before the exits.
- Two of four operators made no takeover, which the manual does not promise.
- The base ledger ended once, in the second in which the shell that had started the test ended.

## Not checked

Power loss, a really full volume and the disk reserve, the default windows and the repayment of a true Claim, 40 operators, forks, the fronting
cap, instant fronting, lying watchers, upgrades, the import of released wallets, and expired withdrawals. `tovana check` ran only on the record of a
10 s benchmark, which has no audit, so it skipped most checks. It found no violation.
