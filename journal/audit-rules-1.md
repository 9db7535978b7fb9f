# Second reading of expired assignments, and of changed tests

By a model that wrote none of the changes. No finding needed a new rule.

## Expired assignments

| Question | Result |
|---|---|
| Solvency | Each assignee is debited. A spend repays at most one, and each refund removes its record. |
| Double payment | Only a spend of the claim connector refunds before the vault is spent. That Claim has spent the leaf, which a Release needs. |
| Honest signers | A late Release or Repay is compared with every expired assignee before anyone is slashed. An expiry changes no Claim's verdict. |
| Guest steps | The costliest takes 37 million instructions at depth 96: `expiry_and_each_resolution_of_an_assignment`. |

The first three are by reading, and by the existing tests.

**An import does not prepay refunds.** One took about 30 µs (a Release of 256 vaults with 0 to 4 expired assignees, in the
ledger's testkit, test profile, load average near 200). By extrapolation, a block of 300 full Releases gains 2.3 s for each
21 days that all of its 76,800 vaults were held. That is 30 s for 13 faulty signers and 145 s for 63, against a move's 1,800 s.
A price must follow from the base block alone, so it would charge every input for 80 refunds. It stays unpriced.

| Finding | Test that failed | Fix |
|---|---|---|
| A claimant preferred the vaults just above its claim floor, for which a game's winner may hold Rejects. That cost fees and time, since a Reject refunds. | `vault_whose_claim_a_challenger_can_reject_comes_last_unless_it_is_releasable` | The guard adds the pages that it signs ahead. It drains no vault below that index. |

Left alone: the true Claim of an assignee that another one outran stays in the list of open Claims, unless its connector is spent. It locks nothing.

## Tests that changed from e643690 on

By reading the hunks that removed an assertion, a wait or a limit. No scenario was run.

| Change | Verdict |
|---|---|
| e643690, a Payout counts once confirmed | As strict. The chain still decides whether an accepted withdrawal is overdue, and fewer count as paid. |
| 5beaaee, `dispute_delays` | As strict. Mining starts earlier, and the assertions are the same. |
| 5beaaee, `watcher_disk_loss` | Stricter. Every primary channel must reach its verdict. |
| Rotation's stake threshold, 3/4 to 5/8 | Only era 2 needs it. **Restored** for era 1. |
| Rotation's Disprove count | Still exactly one. |
| Open Claims with no vault | **Weaker**: an honest member's such Claim left `false_claim_count`, and excused its slashing. **Restored** for every member that runs no misbehaviour. |
| `false-claim` accepts a Release | As strict in era 1, where the checker refuses a vault spend with no aged Claim. |
| The deposit flood in `deposit_permits` | New, with one committed version. Each cap has one batch of slack, and both refusals are asserted. |
| `leaver_retires…` | As strict. One exact value follows a fix. |
| `eras/seats` | Moved to `takeover`, `equivocations` and `watcher_seats` with the new rules. Two cases have no successor: era 1's fault that a slashed committee resumes, and the old rule's boundary of two slashed in four. |
| `eras/rewards`, `eras/vaults`, 4 malformed operations for 6 | They follow removed rules of era 2. `stakes` still tests era 1's lock. |
| Heavy senders' share, 2/3 to 1/2 | Looser. It is the stated price of [the reserve](resource-exhaustion.md), and the light senders' assertion stays. |
| `data-withholding` skips void checkpoints | Only era 2 needs it, but it applied to both. **Restored** for era 1. |
| `remittance`'s deposits, the slow peer, the proposal pool, the treasury | As strict. |
