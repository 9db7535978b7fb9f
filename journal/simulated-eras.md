# Which era the simulations run

## Problem

The simulations of the guard and the replica, the replica's cluster tests, the ledger's random schedules and the client's mock all ran
era 1. The rules that ship had less of this testing than the retired ones.

## Options

| Option | Outcome |
|---|---|
| Every schedule in every era | Not chosen: three times the cost, and the guard's schedules already take about 9 s of CPU each. |
| Only the newest era | Chosen for the replica, which has no branch on the era. Its rotation test also runs era 1, whose applications differ. |
| A share of the schedules in earlier eras | Chosen for the guard: three in four run the newest. A run fails unless one reaches era 1. The ledger has one test for each. |

## What the move found

It found no fault in the product. Each failure was a test that assumed era 1:

| Failure | Cause |
|---|---|
| Over 40 of the mock's 125 tests | A client reads the watcher registry from the base ledger before it accepts a header. The mock had no base ledger. |
| 16 tests of the mock after that | Watchers that join on the side ledger, exits in the order of their nonces, and outcomes by nonce are rules of era 1. Those tests now select it. Three others needed a route or a parameter. |
| Almost every seed of the ledger | The sum of the balances omitted the fee account. |
| Seed 250 of the ledger | Too few of the test kit's operators were still seated, so its checkpoint was rightly refused. |
| A statement with 14 more entries | The fee account's entries. The test now checks their sum. |

The ledger's schedules then reached only 18 kinds of event, against 23 in era 1. A reward needs a Forfeit after its timelock, and an
assignment expires after thousands of blocks. They now sometimes skip that far, and also have Releases, exits in the later format,
proved applications and leases.

## Planted bugs

Three of the guard's seven patches no longer applied, and nothing had noticed, because CI does not run them. Rewritten, all seven
fail the simulation again. The choice of an era changes what each seed does: `retried-sync` needed seed 126, where it had
needed 39, so CI's 48 schedules would not show it. The run's own default of 200 does.
