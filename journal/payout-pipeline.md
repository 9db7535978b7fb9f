# Separate payouts from one account

## The problem

The target is 2,000 separate payouts a second from one account, with a p99 within 200 ms of a plain receipt's, and no delay from a refused one.
The engine already gave concurrent payments consecutive nonces, but its rate had never been measured. Reading it showed four costs:

- Each payment read its account, its key and its recipient. The proof of an account that pays in every block waits for the next block.
- A payment that the balance could not cover after the others in flight took a nonce. Every later one waited until `f + 1` nodes had refused it.
- After any refusal, every later payment signed again with a lower nonce. Its old signature stayed in the mempools, and competed with another payment's new one.
- A process whose payments always overlapped never released the store's nonce lock.

## What changed

| Change | Gain by itself |
|---|---|
| Concurrent transfers share one read of the account, which is renewed each second while they overlap | About 1 proof a second in place of 2,000, and no wait for a block |
| Without a quote, the fee assumes a new recipient unless that decides the balance check | One request less |
| One node's unproved word that a key is unused. The ledger refuses the payment if that is false. | No certificate and no path to parse and verify |
| The engine subtracts the debits in flight, and refuses an unfunded transfer before it takes a nonce | In the simulation, 91 signatures for 91 paid of 100 |
| A gap is filled by the next payment, or else by the last one in flight | In the simulation, 1 of 100 later payments signs again, in place of all |
| A busy process gives a waiting one the nonce lock after 1 s | In the simulation, the other process pays within 3 s of a 4 s stream |

## Options

**No read of the key at all** would save the last request. But after a restore, every repeated identifier would be refused by the ledger, one nonce after another, and each refusal holds up all later payments.

**Using the shared account when the engine is idle** would speed up a single thread too. It was left out, because a payment just after another device's would then be stored as open where it is now refused with nothing stored.

**Merging submissions into one request** would save a header and a custody signature for each payment. It needs a task that outlives its callers, and a way to withdraw one operation from a running submission. It is the next step if a measurement shows the need.

**Byte ranges in place of lock files.** Creating and removing one file for each payment was about 7% of the gateway's CPU samples on ext4. It stays, for [the same reason as before](wallet-engine.md#options).

## Measurements

All ran on a machine with 32 cores that other work shared. "Regions" are 13 operators of a release build, with round trips of 80, 140 and 200 ms, and the gateway beside an operator. Each row is one run at 2,000 payouts a second for 10 to 15 s.

| Network | Gateway | Other load | Plain p50 / p99, ms | Payout p50 / p99, ms |
|---|---|---|---|---|
| Loopback, 4 operators | Release, before the read queue | Load average 40 | 35 / 56 | 60 / 97 |
| Loopback, 4 operators | The same, under `perf` | 138 | 67 / 348 | 787 / 2,995 |
| Regions | The same, four runs | 35 to 150, three beside two builds of its own scheduling group | 389 to 514 / 745 to 1,278 | 4,055 to 12,585 / 6,162 to 17,929 |
| Regions | Debug, before the read queue | No idle core | 289 / 482 | 502 / 1,267 |
| Regions | Debug | No idle core | 312 / 571 | 534 / 1,246 |
| Regions, 30 s, one run in each | Debug | 0 to 39% idle | 342 / 602, 249 / 403, 329 / 571 | 592 / 1,119, 296 / 556, 365 / 1,222 |
| Regions | Debug, with timers | The builds had paused | 228 / 379 | 243 / 445 |

In the last run, the steps of a payout took these times. So with free cores the gateway adds about 15 ms to a receipt, and nothing sequential was left to remove.

| Step | p50 / p99, ms |
|---|---|
| The reads of both stores, and the nearest node's word on the key | 0 / 5 |
| The gateway's synced insert | 0 / 7 |
| The engine's synced record | 0 / 3 |
| The submission, until its verified receipt | 220 to 293 / 364 to 392 |
| Both stores' writes of the outcome | 4 / 25 |

A payout costs the release gateway 650 to 1,100 µs of CPU, so the target needs about two free cores. The profile is flat: 8% creates lock files, 8% commits to SQLite, 6% signs, 6% moves futures, and most of the rest is HTTP.
A gateway counted as busy only once a first payout had its nonce, so each earlier one read proofs and the base ledger. In the farthest region the first second then set the p99: 1,081 ms, beside 459 for plain transfers.
Overlapping checks now count as busy too. The gain is not measured, because the machine was saturated in both later runs.

Each read of a store was a blocking task that waited for the one connection, so a gateway that was short of CPU had 579 threads. Reads now share a queue, like writes. That changed no latency that could be measured here.

The five faults at 2,000 payouts a second, with a debug build and no idle core, paid each of 72,000 identifiers once and delivered all 1,800 incoming payments. Recovery was slow: the last answer came 70 s after the load.
A payout that the ledger refuses behind other nonces is found only by the mempool's check after 1 s, and a second copy causes many of those in turn.

The debug build was not the cause. A release build had not recovered two minutes after the load. Its database showed that the first four faults had ended within seconds, and that the 3,257 open payouts all dated from
the second copy, which had paid 401. The wallet cannot withdraw such a payout, because its signature holds the nonce in the mempool. So a node now looks up the key of a transfer that waits for earlier nonces,
and refuses it if that key is used. All of them then leave together. That costs one lookup for each waiting keyed transfer, which was not timed.

| `faults --duration 36s`, release builds, 4 operators, shared machine | The last answer came after the load | p99 after the second copy |
|---|---|---|
| Before, 500 a second | 16.5 s | 18.4 s |
| Before, 1,000 a second, and twice at 2,000 | None of the three ended within 170 or 220 s of its start | |
| After, 1,000 a second | 0.3 s | 1.0 s |
| After, 2,000 a second, three runs | 0.08 to 0.11 s | 2.1 to 2.5 s |

Two of the pairs ran at the same time, with load averages of about 400 and 100. The builds also differ in other changes, none of them in the mempool's check. Each finished run paid every identifier once.
The slowest period is now that of the lost quorum, with a p99 of 7.9 to 9.4 s at 2,000 a second.

## Wrong guesses

- Seconds of latency across regions looked like a limit on one sender's nonces. The mempools held only 400 to 2,000 operations and refused none, and the same setup met the target once cores were free.
- A nonce that the nodes refused as used was first not counted as a gap. The simulation's false refusals then left a nonce that nothing filled, and at a fault rate of 20% the test did not end in 8 minutes. Now every unused reservation is a gap until a read of the account shows otherwise. The test was lowered to 5% at the same time, which hid whether that was the cause. It runs at 20% again, where 35 seeds each ended within 3.1 s of simulated time, and it now fails after 60 s. With that bug planted again, it fails at 5% already.
- The queue for the nonce lock was not enough. The waiting process got its turn with the nonce that it had read before the wait, lost it, and queued again: 9.9 s in the simulation. It now reads the account after any wait for the lock.
