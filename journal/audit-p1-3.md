# Third audit of P1: era 2

A model that wrote none of the code read the watcher registry, the wallet's reader, certificates, permits,
registration, cancellation and early settlement. Each finding had a test that failed. No fix needed a new ledger rule.

## Fixed

| Who | Could | Fix | Test |
|---|---|---|---|
| A quorum alone | Replace two honest, connected watchers with its own. It censors the entrant's Join. The leaver retired at the `Admit`, the entrant renewed only with a seat, and so the quorum appointed the next. | An admitted watcher renews with no seat, and reports a missing Join. A leaver retires only for a successor with a settled seat. | `quorum_that_censors_a_join_removes_neither_the_entrant_nor_its_predecessor` |
| The only live watcher, with no operator | Forge receipts. Wallets trusted the takeover of any committee that all live watchers had signed. | Statements only restrict what a wallet accepts. After a quorum is slashed, users pass `--trust-committee`. | `watchers_alone_cannot_install_a_committee` |
| A former watcher, in both eras | Stop deposits for good, by reserving the highest allowed vault index in every block. | Its limit stops growing `certificate_lifetime` after its last lease. Refusing all its reservations would break recovery. | `a_former_watcher_cannot_use_up_the_vault_indexes`, `renewal_extends_the_allocation_of_a_seated_watcher_only` |

The registry's model missed the first because it assumes that an admitted honest watcher renews. The guard now does.

## Open

**A roster stays valid for `certificate_lifetime`.** 3,500 blocks after an honest watcher had replaced another, the
operators and the retired one registered the outpoint of a funded deposit for another recipient, and were credited. They
also committed an upgrade. By reading, they can take the vault's index or credit vaults under their own key, and a commit
that ends era 1 removes the newer watcher.

| Option | Why it was not built |
|---|---|
| Bind a vault to its deposit's tag, and give each set of watchers its own range of indexes | The deposit is then credited, but the same coalition takes it with an unbacked balance and a true Claim. |
| Require the watchers that are live at registration | A liar that returns from a lapse voids the certificate of a funded vault. |
| Let a roster's watchers close it in their leases | It cannot apply to a commit, whose sweeps would stay valid, and a sweep also credits. |
| Sign no permit while an older roster is valid | It stops deposits for 3,816 blocks after each admission or lapse, and the existing vaults stay exposed. |

**All live watchers together can make wallets refuse every receipt.** A wallet cannot tell a false statement from nodes
that hide a change of committee. It could if each change were on the base ledger under a marker.

## Two departures from the design

- **Attesting without executing is safe.** A checkpoint executes when it is due on either path, under the same budget
  for each height, and no log fails to execute. Only the data must be there first.
- **Believing any one watcher's committee is safe for P1**, because funding relies on permits and on no receipt. For
  receipts it adds trust, which the threat model lists.

## What held, by reading

- A certified deposit spends a permit of each honest signing watcher, whatever roles or permits the response lists.
- A signed permit leaves 960 blocks to post the registration. A cancellation needs another imported spend of an input.
- A deposit, its registration, a commit and its sweep credit once in every order.
- No checkpoint index is used twice, so no attestation can be replayed. A log with another prefix is neither attested nor postable.
- A reorg between two pages of a history fails the wallet's read, and omits nothing.

## Smaller points, by reading

- Sixteen former members can together reserve vault indexes as fast as the limit grows.
- A watcher that replays settlement signs an old committee, and wallets accept that one's headers until its next renewal.
- A quorum that censors registrations makes a watcher pay for one base slot for each one that it spends on a deposit.
