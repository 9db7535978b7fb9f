# After one vault of exits, the watcher bid nothing for demanded data

Found by a model that did not write the code, by reading, and then shown on real processes.

- **How it showed.** With the operators gone and ordinary full blocks, one paid demand for each checkpoint kept an exit unpaid past two days. No duty failed.
- **Cause.** The watcher's cap for a data post came from its liquidity above two vaults, and exits may take that down to one. Each checkpoint of its custody log became void, so it withheld its seal.
- **Fix.** An eighth of the bid reserve is for the posts of the checkpoints that can hold the custody log, and for its prefixes. One log may take a quarter of that: 10^8 for a single post, and 20,000 a post at 6 GB. Those posts now have the class of exits.
- **Cost.** A quorum that makes the watcher post and outbids it can burn up to 3.1 × 10^8 for each log, also out of the coins for exits. The capital that a watcher needs is unchanged.
- **Tests.** `watcher_bids_for_its_custody_log_after_exits_and_fees_have_taken_all_other_coins`, and [the search](fee-reserves.md#the-search).
