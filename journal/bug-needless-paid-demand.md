# A node paid for data that every peer served

Found by a model that did not write the code, on real processes.

- **How it showed.** A node that returned from a pause of 25 blocks paid for a demand.
- **Cause.** The demand for an attested checkpoint was due at once, before any download.
- **Fix.** It is due once the download has failed, or has taken 60 s. In the second half of `early_window` that timeout
  is 1 s.
- **Cost.** Against peers that answer slowly, a demand can come up to half of `early_window` later.
- **Test.** `download_is_cut_short_only_while_a_demand_can_still_stop_early_settlement`.
