# Anyone can block the upgrade from era 1 (open)

Found by a model that did not write the code.

- **Shows as:** with 8,193 registered, unfunded vaults, every attempt ends with "the upgrade needs … sweeps".
- **Cause:** certificates of era 1 are free, and their deposits stay valid for ever. Each needs its own sweep and connector.
- **Tried:** omitting the sweeps of unfunded vaults whose certificates have expired. In the simulation the upgrade then commits. But
  a vault that is funded after the commit is never credited (`credited_once`), and one that is funded between the pause and
  the commit is credited and never swept (`vault_guarded`).
- **Why that was not completed:** the depositor chooses that vault's value, and withdraws its credit from other vaults. The vault
  itself cannot be moved reliably. A Release or a later sweep needs all of its signers, and the holder of a channel of era 1 wins
  against a true Claim. One faulty operator could so freeze other users' backing for good, which is worse than a blocked upgrade.
- **Rejected by reasoning:** a tree of connectors only raises the number, because all sweeps are signed within one attempt.
  Refusing the credit before the commit would differ from the frozen program, which the existing channels run.
- **Remedy:** users withdraw, and deposit into a new network.
- **Tests:** `unfunded_vaults_do_not_block_the_upgrade`, expected to fail.
  `registered_vault_is_swept_if_it_is_funded_with_the_commit_after_its_certificate_expired` fails with the omission.
