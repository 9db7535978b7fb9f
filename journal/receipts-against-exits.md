# No design keeps every receipt through every crash and also pays every exit

A model wrote this entry. It covers the one fault that [the seal](seal.md) leaves: every honest node that holds a block is down for over a day, and another member seals.

## Problem

The promises say that a receipt "survives any crash and appears in every later state root". Crashes alone break that. A connected honest watcher lags, the operators sign
custody, and all of them crash for two days. The watcher seals, and a posted exit overtakes the receipt. `receipt_that_the_watcher_lacks_survives_an_outage_of_three_days` shows it.

## Claim

No protocol has all three of these properties, whatever its timeouts are.

| | Property | Source in the requirements |
|---|---|---|
| R | A transfer can be acknowledged while only operators and its own clients know it. | "Watchers lag hours behind the side ledger", and the side ledger is the fast one, beside 60-second base blocks. |
| L | If all operators vanish, a valid withdrawal is paid after a finite time. | "Any of them may lie, stall or vanish", and a withdrawal "may be delayed, but it is never lost". |
| S | An acknowledged transfer is in every later state, after any crash. | The second promise |

## Proof

Alice has a settled balance `b`. Call the watchers, the base ledger and the other users the *observers*.

1. **Run V.** The observers last hear from the operators at time `t`. Alice has sent no transfer. At `t + 1` all operators vanish for good, and Alice posts an exit of `b`.
   It is valid, so by L it is paid at some time `u`, with no message from an operator after `t`.
2. **Run C.** It equals V up to `t`. Then Alice sends `b` to Bob, and by R gets a receipt although no observer has learned of the transfer. At `t + 1` all operators crash with their disks intact,
   and so does Bob. Alice posts the same exit. The operators restart at `u + 1`.
3. Up to `u`, each observer receives the same messages and reads the same base blocks in both runs. So it acts the same, and the exit is paid at `u` in C too.
4. That payment is final, and rests on a state in which Alice has `b`. This state is later than the receipt and lacks the transfer, which contradicts S.
   Applying the transfer afterwards does not help: Alice and Bob would then have `2b` from deposits of `b`, which the third promise forbids.

No operator and no watcher lies in either run, and the watcher stays connected to the base ledger. Alice need not cheat either: her first device may have crashed before it saw the receipt.

Whatever the operators publish before `t` is the same in both runs. That includes a notice that they now issue receipts without the watcher, and certificates of earlier blocks whose data it lacks.
If the observers learn a block's digest but not its data, take for V a run in which that block holds another user's transfer.

Two further faults follow from the same runs.

- **A faulty watcher seals while the honest one is down too.** One honest watcher must be enough for L, and the others may vanish. So the ledger accepts the seal of a watcher that is alone.
  A faulty watcher can act as that one does in V, even if it holds the block.
- **The operators of run C never return.** Then no node has the transfer, so no state can hold it.

## The ways out, and their price

Each gives up one of the three properties, or only moves `u`.

| Design | Gives up | Price |
|---|---|---|
| Every receipt waits for every watcher | R | A lag of hours stops all payments for hours, and one faulty watcher stops them for good. It does not cover a faulty watcher's seal. |
| While a watcher lags, a receipt waits until its block is on the base ledger | R | Receipts then take 6 minutes, and the peak load takes 106 of a block's 300 transactions. Any watcher can impose that for good. |
| Forced progress needs a quorum's consent | L | Funds freeze if 14 operators vanish. |
| A watcher that knows of a longer log waits 30 days | The two days of an exit | It only moves `u`. A faulty quorum shows one certificate without its data, and delays every exit by 30 days. A watcher that is cut off knows of no longer log. |
| The operators' stakes pay Bob | S, and the stakes of honest operators | The order is still broken. All stakes are 4 of the largest vaults, and one hour has 10 million transfers. |
| **The watcher seals after its own log has settled, and after `inclusion_timeout` of uptime** | S, once every honest holder of a block is down for over a day | Selected. It keeps the two days of an exit. |

A payee that needs more can check who signed its receipt's [custody](../docs/consensus.md#custody). With the signatures of all watchers, and those honest, no crash of any length moves the receipt.

## What was not forced

The proof forces only the reordering, and the loss of a transfer whose funds an exit took. The other results of that fault are limits of the ledger's merge: long cycles, posted transfers and Redeems,
late retries, and a key that pays twice. A model that wrote neither the seal nor this entry checked the proof, and agreed to move these tests to the threat model with that distinction.

The known issues had a second crash-only case: a guard sealed once its replica had been silent for 480 blocks. The proof does not apply, because the block is on that node's own disk.
The guard now [reads it from there](sealing-nodes.md#a-replica-that-does-not-answer).

I first hoped that a notice on the base ledger would close the main case. It only tells the watcher that run C is possible, which it always is.
