# Fee bumps, posts and connectors undid the wallet's other payments

- **Found by:** A model that read the code.
- **How it showed:** Each could spend an input of unfinished work. A new bump evicted a payment that spent the previous one. A connector's fee had no limit.
- **Cause:** Only the commands knew the reserved coins, and the bump did not look past its own child.
- **Fix:** `Wallet::with_reserved_coins` applies to every selection. A bump whose output is spent is extended, within the same fee limit. A connector's fee has the limit of a post.
- **Cost:** A bump waits if the only coins are reserved.
- **Test:** `fee_bump_and_payment_spend_no_reserved_coin`, `fee_bump_evicts_no_payment_that_spends_the_previous_one`,
  `own_connector_has_a_fee_limit_and_is_broadcast_again`.
