# Fourteen operators could forge receipts, and the registry check failed open

Found by a model that did not write the code, by reading.

- **Showed:** a client accepted any takeover that a third of its committee had signed. The Rust SDK's transfers never read the registry, and the
  other wallets went on without it, so a retired committee's receipts verified.
- **Cause:** nothing tied a takeover to the base ledger, and an unread registry counted as consent.
- **Fix:** in era 2 the client reads the registry before it submits or verifies, and fails if its copy is over an hour old. A takeover needs every
  live cosigning watcher: its own list of committee changes, or a later statement in its lease. `wallet verify` applies the same rule, and
  `tovana_client` asks each of its `watcher_urls`.
- **Cost:** a new client cannot pay while the base ledger is unreachable. After a takeover, one live watcher that is unreachable or lies stops
  receipts until its lease lapses or the user names the committee. A receipt file after a takeover needs the network or that digest.
- **No fix is possible** for a sole watcher that signs a false committee, and so makes wallets refuse all receipts. The client then sees a quorum
  of the committee that it knows, and a statement that another has replaced it. It sees the same if the watcher is honest, and that quorum was
  slashed and hides its successor's takeover. An index of takeovers on the base ledger does not help: a false one can be posted too, and only
  executing settlement shows which was admitted. The threat model needs one honest watcher, so the client believes the watcher.
  `sole_watcher_that_signs_a_false_committee_stops_no_receipt` stays expected to fail.
- **Tests:** `takeover_needs_every_live_watcher_online_and_in_a_receipt_file`, `test_takeover_needs_every_watcher` and
  `nothing_is_submitted_without_a_recent_registry`.
