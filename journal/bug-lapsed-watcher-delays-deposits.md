# Deposits stay refused for 12 hours after a dead watcher's lease has ended

**This is open.** It has no fix without new ledger rules.

- **Found by** a model that did not write the code, which killed one of two cosigning watchers.
- **Symptom.** Deposits resume about 1,260 blocks after the last renewal, where the manual said 540.
- **Cause.** Three rules meet.
  1. The ledger requires each watcher that was live at the height that a certificate names.
  2. A watcher signs a permit only for a settled height, because no fork can change that height's roster.
  3. Early settlement needs a lapsed watcher's attestation for one more `availability_window`. So the first height at which
     the lease has lapsed settles 720 blocks later.

| Option, by reading | Why not |
|---|---|
| Leave the lapsed watcher out of a certificate for the settled height | Rule 1: the ledger refuses it with `MissingWatcher`. |
| Name a height of the head | It drops rule 2. A quorum can settle another log, in which one signer has no seat at that height. The vault is then funded and never credited. |
| Name a height of a pending checkpoint | A checkpoint can still become void, with the same result. |
| Settle early without the lapsed watcher | Rule 3 is a rule of the ledger. |

- **A fix with new rules.** Judge a certificate's leases by the registry, which follows from base transactions alone, at a
  later height than its seats.
- **Cost.** None; only the manual has changed, which now gives the real delay.
- **Tests.** `lapse_of_a_lease_settles_early_so_that_deposits_resume` is expected to fail.
