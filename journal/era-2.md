# Era 2: two sets of rules in one ledger, and what is missing

## Problem

Audits of the first release found about 25 faults that need new rules. A running network cannot change its
rules: channels name the guest image, and a restart executes the log again.

## Keeping era 1 unchanged

| Option | Why not, or why |
|---|---|
| A copy of `ledger` for each era | Thousands of lines twice, and every later optimization twice. |
| A new `Parameters` field | It changes every network identifier. |
| **One ledger that asks `Rules`** | Chosen. `EraParameters` is a trailing field that takes no bytes when absent, so `Genesis`, `Config` and the schedule keep their encodings. |

The risk is an unnoticed change to era 1. Before any rule changed, tests pinned the image's root, an
identifier that the released binary printed, and a digest over every step of eight seeded histories of 700
heights. Histories of era 1 run in both images, also with the new operations in them. All of era 2 was then
written without a change to those digests.

## Decisions

- **A registration ends by proof, not by time.** A timeout could leave a funded vault uncredited. The plan
  named the watchers' outputs in the certificate. `CancelRegistration` shows the deposit itself and another
  spend of any of its inputs, which needs no new certificate.
- **Only burning makes cheating cost.** An accomplice can win a real game, so proving the Forfeit recovers
  nothing by itself. Its use is the delay: a cosigning watcher has challenged by then. The floor is 5/8 so
  that 1/8 is left for that watcher after the burned half.
- **Fees go to an ordinary account with no key.** A new pool would change `Totals`, and cost each transfer a
  second record.
- **A posted exit ignores its nonce.** A separate counter would also work, but an unsettled withdrawal could
  put it out of step in the same way.
- [metered-settlement.md](metered-settlement.md) has the schedule.

## Not built

[Parts of the upgrade](upgrades.md#not-built). Each audit of era 2 so far found faults, so it needs fresh ones before it is the default.

## Known gaps in the rules

- Strangers with large, aged coins can keep out small deposits. [deposit-permits.md](deposit-permits.md) lists this
  and the other gaps of deposits.
- Operators that are not slashed, and are more than a third of the ledger's committee, can keep a slashed
  quorum in charge.
- Nobody repays the posters for a watcher's free demand. [takeover.md](takeover.md) says why.
- An operator that is away for a whole game is repaid from its existing vaults only by Releases.

## Mutants

Each surviving mutant of `ledger` and `protocol` has a test, except one that is equivalent: calling
`update_schedule` for every item of a tag. The schedule ignores `Deposit` and `Payout`, and records
`Operations` once for each block.
