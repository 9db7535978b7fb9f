# Which watchers a wallet requires

**Problem.** The wallet funded any vault whose registration had a receipt. A quorum can certify any log, so
it took a new deposit while the watcher was live. Era 1 has no watcher registry on the base ledger.

| Option | Result |
|---|---|
| Require the genesis watchers | Deposits end when one is replaced |
| Require whoever renews a lease on the base ledger | Anyone can post a renewal, and so stop deposits |
| Believe the watchers in the network file | `wallet refresh` writes that file from what a quorum says |
| Genesis and approvals, excused only by a lapsed lease | An honest leaver renews until its departure settles, so deposits stop for about 1,260 blocks |
| The same, also excused by the watcher's signed `Leave` | Chosen |

Only the last was built. One approval establishes a watcher: a dishonest approver could sign the vault
itself, so more would add nothing. A lapse is shown by reading up to `cosigner_lease` whole blocks. An
address index would be cheaper, but would assume which coins pay for a renewal.

What is left is [below](#the-check-in-era-1). The main gap is that nodes can hide an approval.

## The check in era 1

- A cosigning watcher is *established* if the genesis lists it, or if an established one approved it.
- Each watcher that is established or in the network file must have signed, unless it has signed a `Leave`,
  or the last `cosigner_lease` base blocks hold no renewal by it. Only that last case downloads blocks.
- At least one established watcher with a live lease must have signed.
- The certificate must have `challenge_window` blocks of its lifetime left.

A deposit that fails the check ends with an error. If it may have been broadcast, the wallet first spends
its inputs back to itself.

| Limit | Consequence |
|---|---|
| Approvals are in the side log, so the wallet asks every node in its network file for them | If none of them reveals a watcher that the file lacks, the older ones' signatures are enough. Run `refresh` after watchers change. |
| Operators alone may appoint a watcher when all others are silent | The wallet accepts it only with `--trust-watcher ADDRESS` |
| Only the side ledger records a slashing | A slashed watcher stops deposits for as long as it renews its lease |
| The credit is reported at 6 confirmations, when `f + 1` nodes agree | A quorum can report a credit that exists only on its fork. It still cannot take the vault. |
