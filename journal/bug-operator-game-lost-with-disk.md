# An operator that lost its disk in a game forfeited its bond

Found by a model that did not write the code, on real processes.

- **How it showed.** The restored operator sent no Select, reported no failing duty, and was dismissed by the cheater.
- **Cause.** Only the claimant held a record of an operator's channel, and that lacked the acceptance.
- **Fix.** Before its Challenge, an operator stores the whole channel on two members that have no false Claim, other
  operators first. It deletes the copies when the game ends. Copies of all 1,560 channels were rejected for their size.
- **Cost.** Two transfers of one acceptance for each game, one at a time. The Challenge waits for the first copy for at
  most 10 s or two blocks, and not at all near its deadline. The bond is still lost with the disk if both holders
  collude with the claimant.
- **Tests.** `an_operator_that_loses_its_disk_after_its_challenge_continues_the_game`.
