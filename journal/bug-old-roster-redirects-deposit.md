# An old roster can redirect a deposit (open)

Found by a model that did not write the code, by reading.

- **Shows:** for `certificate_lifetime` after a watcher is seated or its lease lapsed, a quorum and the watchers that were live before can register
  a deposit that it signed, under another recipient. Such a coalition could already mint vaults of its own.
- **Cause:** a certificate needs only the roster of the height that it names.
- **Rejected:** checking the deposit's tag, because the coalition then registers the index first. Refusing permits while any such roster is valid,
  because that stops deposits for 3,816 blocks after an ordinary lapse.
- **Left to try:** require the signature of each watcher that has been live for a permit's lifetime and revocation, 216 blocks, when the deposit
  confirms. A new or returning watcher then needs to refuse permits for only that long.
- **Test:** `old_roster_cannot_redirect_a_deposit_that_a_new_watcher_signed`, which is expected to fail.
