# Fourteen operators could forge receipts, and the registry check failed open

Found by a model that did not write the code, by reading.

- **Showed:** a client accepted any takeover that a third of its committee had signed. The Rust SDK's transfers never read the registry, and the
  other wallets went on without it, so a retired committee's receipts verified.
- **Cause:** nothing tied a takeover to the base ledger, and an unread registry counted as consent.
- **Fix:** in era 2 the client reads the registry before it submits or verifies, and fails if its copy is over an hour old. A takeover needs a
  cosigning watcher's word: its own list of committee changes, or a later statement in its lease.
- **Cost:** a new client cannot pay while the base ledger is unreachable. After a takeover, receipts need one reachable cosigning watcher.
- **Open:** one lying watcher can confirm a forged takeover, and a sole one can make wallets refuse all receipts. Offline verification and the
  pure Python client read no registry.
- **Tests:** `takeover_by_14_operators_needs_the_word_of_a_watcher` and `nothing_is_submitted_without_a_recent_registry`.
