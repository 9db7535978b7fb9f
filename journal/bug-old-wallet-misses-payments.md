# `wallet watch` of `fd3505e` misses payments of era 2 (open)

Found by a model that did not write the code, on real processes.

- **Shows as:** from an account's first incoming `Pay` on, that command prints no payment and no error. The balance is right, and
  `history` fails with an error.
- **Cause:** that release cannot decode `Pay`, and subscribes again from the same position.
- **Why no node can fix it:** its loop discards every result but a verified `Transfer`: an HTTP status, an invalid event, the end of
  the stream and a timeout. It logs none of them, and never ends. A node cannot present a `Pay` as a `Transfer`, because the
  receipt covers the signed bytes. Skipping the `Pay` would make the list look complete.
- **Remedy:** recipients install the current wallet before the upgrade.
- **Test:** `wallet_from_release_fd3505e_misses_no_payment_silently` in `.ci/upgrade`, expected to fail.
