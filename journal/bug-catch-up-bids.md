# A watcher that caught up burned half of its coins

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher in a game returned after 200 full blocks over a slow link, and paid half of its coins for
  one move.
- **Cause.** Every block that the follower read counted as missed, and raised the bid. Old blocks have no known fees, so
  they raised Reject and Exit bids too.
- **Fix.** A bid rises only when the base ledger's own tip has changed since it was made. A node that lags therefore
  still raises it once for each mined block.
- **Cost.** If the base ledger streams blocks but answers no request for its tip, bids rise once a minute.
- **Test.** `old_blocks_raise_no_bid`.
