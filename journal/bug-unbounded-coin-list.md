# Strangers could lengthen a wallet's coin list without limit

Found by a model that did not write the code, by reading.

- **Showed as:** 20,000 outputs under one script gave a response of over 1 MiB, to each poll of a wallet or node.
- **Cause:** they read Esplora's whole list, because a truncated one could hide a connector or a claim root.
- **Fix:** every reader needs only the sum, the largest coins, the oldest, or the oldest of value 0. `/tovana/coins` returns those. Later outputs
  displace no oldest one, and a largest one only by a larger gift. `/utxo` is unchanged, and a client falls back to it on an older base ledger.
- **Cost:** with over 2,000 coins under one key, the error for a payment that is too large counts only the largest 2,000. A transaction has at most 1,000 inputs.
- **Open:** the base ledger still scans every output, 4,096 at a time. Avoiding that needs an index by value, and a stored sum for each script.
- **Test:** `a_coin_list_stays_small_however_many_outputs_strangers_create`, `wallet_downloads_few_outputs_of_strangers_and_reports_its_whole_balance`.
  `a_coin_summary_scans_no_more_outputs_as_strangers_create_them` is expected to fail.
