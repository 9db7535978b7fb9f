# `tovana challenge` waited forever for a closed channel

- **Found by:** A model that did not write the code, by reading.
- **How it showed:** The command was suspended for `challenge_window` blocks before its Challenge confirmed. The lender closed the channel,
  and the command never ended.
- **Cause:** It waited only for the outcome of a game, which could no longer start.
- **Fix:** It fails once another spend of the channel's root is final.
- **Test:** `a_suspended_challenge_ends_once_its_lender_has_closed_the_channel`.
