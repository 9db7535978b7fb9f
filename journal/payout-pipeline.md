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

## Wrong guesses

- A nonce that the nodes refused as used was first not counted as a gap. The simulation's false refusals then left a nonce that nothing filled, and at a fault rate of 20% the test did not end in 8 minutes. Now every unused reservation is a gap until a read of the account shows otherwise. The test runs at up to 5%, and 20% was not tried again.
- The queue for the nonce lock was not enough. The waiting process got its turn with the nonce that it had read before the wait, lost it, and queued again: 9.9 s in the simulation. It now reads the account after any wait for the lock.
