# A takeover rolled back blocks that nodes had served

- **Found by:** A model that did not write the code, in 2 of 7 recorded runs on real processes.
- **How it showed:** 3 of 7 operators lost their seats, and returned just before the takeover was final. With them the old committee finalized
  further blocks, which the takeover dropped within 2 s. One node had issued a receipt for position 40,960, and that transfer ran once, at 46,592.
  History pages were wrong, and the cursor of a followed statement had passed the takeover's entries.
- **Cause:** Every route served every final block, although its checkpoint could still lose to the takeover. The list of watcher actions also kept
  its positions across a rollback.
- **Fix:** One function gives the length of the log that no takeover can drop, and receipts, proofs, histories, streams, statements, committee changes,
  refusals and fronting stop there. It is the settled length, unless the head rules out forced progress at the present base height, or settlement
  is at most 11 blocks behind and has no takeover due. Refusing to finalize such blocks would halt the chain if the takeover never got its votes.
- **Cost:** Unsettled data is `unavailable` while a takeover is due, and after a start until the base ledger has answered.
- **Remains:** A faulty node can still serve such a block with a valid certificate, but without its [custody](custody.md), so only clients that skip that check accept it. A node that cannot reach the base ledger
  assumes one block a minute, so it underestimates a faster devnet.
- **Tests:** `blocks_of_a_quorum_that_returns_during_a_takeover_are_not_served`, `no_route_serves_a_block_that_a_takeover_may_drop`,
  `a_payment_stream_pauses_until_settlement_rules_a_takeover_out`, `a_node_that_returns_after_a_long_outage_serves_no_unsettled_receipt_before_settlement`.
  `a_client_accepts_no_revocable_receipt_from_a_faulty_node` covers a faulty node.
