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

What is left is in [the wallet's page](../docs/wallet.md#deposits). The main gap is that nodes can hide an approval.
