# An exit spent 245 times its amount on base fees

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** At a base fee of 14,000,000, `wallet exit 50000` quoted 1,000 and spent 12,250,001 of the user's
  base coins.
- **Cause:** From the third attempt on, the wallet posted by itself at any rate, and added a transaction for each
  attempt.
- **Fix:** All of a post's own transactions together spend at most the larger of its amount, its fee and
  `min_withdrawal_fee`, as for other fees. Above that, the wallet keeps asking relays.
- **Cost:** A small exit that no node relays waits for lower fees, or for a larger `--fee`.
- **Test:** `limits::exit_spends_no_more_than_its_amount_on_base_fees`.
