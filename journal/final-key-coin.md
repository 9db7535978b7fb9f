# A name pays only from a final coin

## The problem

A [name's funding](base-ledger-keys.md) was its only record, and the payment followed it into the mempool at once. The argument was that two devices see each other's fundings, and so
spend the same coins. It fails whenever a funding is invisible for a while: after a restart of the base ledger, a reorganization or a replacement. The second device then funds the name
from other coins, and [both payments can confirm](bug-named-base-payment-paid-twice.md).

## Options

| Option | Blocks | Verdict |
|---|---|---|
| Read the name again before each repeated broadcast | 6 | The wallet is not the only one that broadcasts. The payee has seen both transactions, and so has every tracker of a payment that spends their change. Rejected. |
| Every funding spends all of the wallet's coins | 6 | It relies on a chain of change outputs that `--all` or an outside wallet ends. It also makes a payment depend on strangers' unconfirmed coins. Rejected. |
| Every funding spends one agreed coin, such as the oldest final one | 6, or 12 while that coin's spend is not final | Two payments then conflict. But a cancellation that sees no funding would have to spend that coin too, because a signed payment may be invisible. Every cancellation of an unknown name would take 6 blocks and a base fee, also that of a transfer. It needs all of the last option as its fallback. Rejected. |
| Record the name on the side ledger first | 6 | A depositor has no side balance, and `send-base` would need the operators. Rejected. |
| **Sign only when the funding is final, and spend the first funding on the chain** | 12 | Chosen. |

No design has all three of: 6 blocks, a cancellation of an unfunded name on the side ledger, and safety against a replay. A payment that is signed while its record can still vanish is
stopped only by a spend of its inputs, and a device that sees nothing does not know that it must make one.

## The rule

The *key's coin* is that of the first funding on the chain whose coin no unrelated transaction has finally spent. `obtain_key_coin` is the only way to a signature under a name, and returns that
coin only when it is final. Every payment and cancellation under the name spends it. So no broadcast needs a check, and a funding may confirm any number of times.

A marker on the side ledger cancels a name if the imported height in its record is below the funding's block. All devices compute that from final data, so `failed` stays `failed` when a funding
confirms later. The payer reads the key from a proved state that has imported the funding's block, which needs no clock.

## A name needs the operators

A wallet without base coins can cancel a name only on the side ledger, so the payer must read that ledger. `send-base` without a name needs only the base ledger, and so does the cancellation of a stored payment.

| Option while no node gives a proof | Verdict |
|---|---|
| Take the watchers' word after 10 s | Built first. A model that did not write the code then stopped the watcher during a `cancel`, and the operators before the next checkpoint. The watcher's ledger lacked the marker, and the name paid. Removed. |
| Report `failed` only once the marker is settled | Every cancellation of an unknown name would wait for a checkpoint to be final. Rejected. |
| Also cancel on the base ledger whenever the wallet has coins, and pay only from a coin that is older than the watcher's ledger | Safe, but such a cancellation takes 12 blocks and two fees, and the coins of an exit are too new. Rejected. |
| **Wait for the proof** | Chosen. A new payment is refused before its funding, and its error says that one without a name works. |

## What the wait brought with it

| Consequence | Answer |
|---|---|
| The coin waits for 6 blocks, and is confirmed, so other payments would select it first | The record reserves it. Other devices' fundings and deposits avoid coins of that shape. |
| A base payment's funding held the wallet's change, which would now be locked | It holds only the amount and the fee. A higher fee adds other coins. |
| The payment no longer pays for its funding as a child | The wallet replaces a stuck funding while its change is unspent, and otherwise [adds a child](bug-stuck-funding.md). A deposit may use half of its allowance for that. |
| A stranger could put a funding of 1 first | A funding counts only if its first input is the wallet's. |

## A wrong guess

The first version took a deposit for the name's only if all of its inputs were the name's coins. A deposit also spends watchers' permits, so on real processes no deposit counted, and the second
device deposited again. The simulation certifies no vault, and missed it. Now only the wallet's own inputs count, and a test builds a deposit with a permit.

## Cost

A named deposit or base payment takes 12 blocks, where it took 6. That includes every deposit of the Python SDK and the gateway, which always have a key. Cancelling one whose funding is not final takes up to 12.
A named base payment needs the operators. The fees are unchanged. A device of an earlier release still signs early, so it is safe only once upgraded.

## The simulation

`base_payments.rs` runs the engine and the client's own trackers against the real base ledger, over HTTP on the simulation's thread and paused clock. A schedule has 40 events on up to four devices: payments,
cancellations, backups, aborts at random times, lost mempools, reorganizations of up to 5 blocks, replays of every transaction ever seen, stale reads and outages of either ledger.
On the engine of `cec27684`, 7 of 60 schedules paid a name twice, and 4 showed a failed name as open again. The first version of the schedule found neither: a second device selected the same coin, so the
schedule needed payments without a name just before the named one, and stretches without a block.
