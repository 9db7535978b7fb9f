# Third audit of P3: era 2

A model that wrote none of the code audited era 2's Release, joint signing, `RedeemAmount`, root bonds, claim floors,
metered and early settlement, takeovers and `reject_window`.

## Findings

| | What happened | Evidence before the fix | Fix |
|---|---|---|---|
| 1 | Two former signers could **take a vault** after its honest watcher had retired, at no cost | The watcher terminated its lease, and a signer released its whole stake, with the vault unspent | A new rule |
| 2 | An honest claimant did not claim a settled assignment until its next restart | The index never returned the vault | In the guard |
| 3 | One bond could fill a claimant's capacity for standing watchers' channels | By reading | In the guard |

### 1: an assigned vault outlasted its watchers

An unclaimed assignment stopped locking stakes after 21 days, and the vault was described as still guarded. But the count
of locking vaults also tells a retired watcher when to stop, and a new one which former members need a channel. Nobody
could roll the vault over, since it was assigned. An accomplice's false Claim then took it, and the ledger refunded the
assignee, so the bridge paid twice. The tests show the terminated lease and the released stake. None plays through to that Repay.

| Option | Why not, or why |
|---|---|
| The watcher stays until the vault is spent | 10,000 units would keep it on duty for good, and the false Claim stays free. |
| No refund after the timeout | An honest claimant that was away, and whose true Claim is rejected, loses the amount. |
| Refund at the timeout | The assignee may hold a Release or a true Claim. The model has this counterexample. |
| **Free the vault, and refund at its spend** | Chosen. Every unspent vault locks stakes again, and any other signer can move it. |

Each refund is a step of its own. An upgrade gives such a vault its own sweep, since it can be spent at any time.
The coalition search lost its one exemption, and finds nothing in 1,000 histories. The Release's model holds in 249,846 states.

Tests: `retired_watcher_keeps_its_lease_for_a_vault_that_its_assignee_never_claims`, and the ledger's `expired_assignments`.

### 2: assignments do not settle in order

The guard read the newest assignments, and stopped at the first that had settled before. A forced import can assign a vault
between two parts of a large checkpoint, and settles at once. The checkpoint's earlier assignments were then never read again.
The guard now remembers its unsettled ones.

Tests: `assignment_is_returned_although_a_later_one_settled_first`. Real settlement reaches that state in
`forced_import_settles_ahead_of_an_assignment_in_a_partial_checkpoint`.

### 3: channels could share a root

A claimant checked that a root holds the bond, and not that it is new. Against a watcher it now counts distinct roots. Refusing
the second channel would be simpler, but signers that relay the call would exclude the claimant for it. One root still serves
against all claimants, so filling every claimant's capacity costs no more than filling one's.

## What held, by reading only

- A Release's nonces are bound to its sighashes, are used once, and are never stored. The policy runs before both rounds.
- A signer with a stale view signs only what is still owed, or what spends a spent leaf or vault.
- Members that share a payout key cannot make one output repay two vaults.
- Settlement and the ledger agree on a Claim during a partial checkpoint, an early one, and a takeover, which changes no assignment.
- `RedeemAmount` cannot be replayed, and assigns only vaults that its claimant signed.
- Only a claimant's own true Claim moves its floor, which no verdict reads.
- The inequality for `reject_window` covers Claims that continue after the Forfeit, if Rejects keep their slots.

Not examined: the broadcaster, the prover, and the upgrade beyond its inventory and plan.

## What remains, by reading

- Faulty signers can each keep a vault assigned for 21 days in turn. Its watchers must stay, or move it in between.
- A claimant accepts a root at its first confirmation. If a reorg removes it, that channel counts toward the capacity for good.
- An import does not prepay the refund of an expired assignment. [A second reading](audit-rules-1.md) measured it.
