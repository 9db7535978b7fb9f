# The last receipts settled only if a user posted a certificate

- **Found by** a model that did not write the code, which saw that the forced-exit scenario posted one for its clients.
- **Symptom.** If all operators vanished, a watcher held their last blocks only as shards, and those receipts never settled.
- **Causes.** Only `wallet exit` offered a certificate. The watcher answered before it synced its log.
- **Fix.** The node and the client each post it to every cosigning watcher before they return a receipt, with one open request for each.
  The SDKs name the watchers that they reach, and the node skips those. A flag for all of them missed a watcher that had joined since.
  The watcher syncs first, and concurrent requests share one sync. If no watcher was reachable, a surviving operator takes the certificate,
  and commits the block from its journal.
- **Cost.** One more round trip and one sync on the watcher for each receipt; two round trips for an SDK's lookups and payment streams.
  A silent watcher delays one receipt by 1 s, and each one in `tovana_client`.
- **Remains.** Nobody waits for a watcher whose last request failed, or it could stop all payments. A faulty node can withhold the
  certificate if its client posts none. Waiting for a quorum of operators in place of a watcher would cover only a takeover, and
  take up to 1,560 requests a block while the watcher is down; it was not built.
- **Replaced.** [Custody](custody.md) removed these posts. It waits for a quorum of operators after all, over streams in place of requests.
- **Tests.** `a_watcher_has_the_block_of_a_receipt_that_a_plain_http_client_holds`, `a_watcher_syncs_a_block_before_it_confirms_the_certificate`,
  `a_surviving_operator_commits_a_block_whose_certificate_a_client_posts`, `a_receipt_whose_certificate_vanished_survives_a_conflicting_takeover`.
  Expected to fail: `a_receipt_survives_the_loss_of_all_operators_while_the_watcher_is_unreachable`.
