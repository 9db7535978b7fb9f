# An old roster could redirect a deposit, or commit an upgrade

Found by a model that did not write the code, by reading.

- **Showed:** after a watcher was seated, a quorum and the earlier watchers could register a deposit that it signed under another recipient,
  take that vault's index, or commit an upgrade without it.
- **Cause:** a certificate or commit needed only the roster of the height that it named.
- **Fix (era 2):** a roster expires once a later watcher has had its seat for the admission delay, and that watcher signs permits only from then.
  The earlier watchers stop signing for the old roster at the `Admit`, and post its funded registrations at once. A member joins an upgrade
  only if its abort is final before any such expiry.
- **Rejected:** checking the deposit's tag, because the coalition then registers the index first. A pause with no new rule, because an output
  that was funded in time could be registered at any later height, under any index. A delay of 216 blocks, because a watcher that is away for
  `challenge_window` would then lose the deposits that it signed.
- **Cost:** deposits pause for 1,002 blocks after each new seat.
- **Open:** a roster in which a watcher's lease had lapsed does the same for `certificate_lifetime`, if every other cosigning watcher colludes.
  The same pause after each lapse would stop that, and save no money: during the lapse the coalition can register vaults of its own, spend them, and keep
  the credit. A lapse takes 540 blocks, and the promises allow an absence of 480. `roster_with_a_lapsed_lease_cannot_redirect_a_later_deposit` is expected to fail.
  So is `credit_from_a_lapse_cannot_redeem_a_later_vault_and_keep_its_own`, which uses no certificate after the return, so no expiry of rosters prevents the theft.
  Only requiring a lapsed watcher's signature would. A dead watcher would then stop deposits for 3,900 blocks, not 540.
- **Tests:** the ledger's `eras/old_rosters.rs`, and `new_watcher_signs_permits_exactly_when_the_old_roster_registers_no_vault`.
