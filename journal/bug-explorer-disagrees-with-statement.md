# The explorer disagreed with the wallet's statement

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** A keyed withdrawal showed a fee of 1,000 for 1,100, and a payment none for 110. An account's rows
  had no deposits, exits or fees. An exit read "final" before its payment. A defeated Claim still invited a challenge,
  and "Fully backed" stayed while the node was down.
- **Cause:** The page derived fees and rows from signed operations, which lack what the ledger adds, and kept its last
  content after a failed refresh.
- **Fix:** Fees and rows come from the statement, an exit shows its withdrawal's state, a Claim names the game that its
  claimant lost, and a failed refresh clears every section.
- **Cost:** One more request for each result.
- **Test:** `test_fees_rows_and_states_agree_with_the_statement`, `test_false_claim_is_followed_to_its_reject` and
  `test_page_fits_a_phone_and_reports_an_unreachable_node`.
