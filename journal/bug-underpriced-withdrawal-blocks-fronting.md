# One underpriced withdrawal blocked the fronting of others

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** At a base fee of 200,000, a withdrawal of `max_vault_amount` with a fee of 1,000 turned another
  user's well-priced one into a forced exit.
- **Cause:** An offer used up the operator's fronting allowance in order of arrival, before any check that it would be
  paid.
- **Fix:** Offers that cannot pay the base fee alone are selected last, by fee for each unit of amount.
- **Cost:** In congestion, such an offer loses its place in the order of arrival.
- **Test:** `underpriced_offer_takes_no_allowance_from_offers_that_cover_the_base_fee`.
