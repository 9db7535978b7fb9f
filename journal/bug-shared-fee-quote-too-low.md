# The quoted fee of parts and file rows was too low

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** At a base fee of 1,000,000, none of the 8 parts of a withdrawal of 8 vaults was fronted, nor the
  last of a file's 129 rows. They were paid as forced exits.
- **Cause:** The quote assumed that 8 rows share a Payout. An operator's allowance may admit fewer, and a file's last
  Payout held the remainder.
- **Fix:** Rows share a base fee only if they total at most `max_vault_amount`. A payer makes Payouts of equal length if
  that lets each cover the base fee.
- **Cost:** In congestion, each row of a file above that total pays up to 8 times the earlier quote.
- **Test:** `limits::rows_above_one_vault_each_pay_for_a_whole_payout` and
  `last_rows_of_a_file_share_a_payout_that_covers_the_base_fee`.
