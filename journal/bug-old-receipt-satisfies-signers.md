# A claimant could refuse a standing watcher with an old receipt

- **Found by:** A model that did not write the code, by reading. It was not shown on real processes.
- **Cause:** A claimant at its limit answers a relayed confirmation with the receipt of an existing channel. Signers took any receipt for that,
  even of a channel that was closed or due for replacement. They then required no Reject for the watcher. Separately, a channel whose root a
  reorg had removed counted toward the claimant's capacity forever.
- **Fix:** Such a receipt is a refusal. So that a watcher cannot frame a correct claimant, a standing watcher may have a third channel once
  its two are due for replacement. Only roots that are in a block count toward the capacity.
- **Cost:** A claimant presigns Rejects for up to 112 channels, not 96. A closed channel's receipt still passes for `game_timeout` blocks.
- **Tests:** `receipt_of_an_old_or_closed_channel_is_a_refusal_that_a_correct_claimant_avoids` and `root_that_a_reorg_removed_is_not_selected`.
  Both cover the decision, and not its caller.
