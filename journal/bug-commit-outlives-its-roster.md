# A commit that confirms after its roster has expired slashes its signers (partly fixed)

Found by a model, by reading. Reproduced in the simulation.

- **Showed as:** no participant's abort confirms within `certificate_lifetime` of the commit's roster, and then the commit does.
  Settlement ignored it. Its signers stayed paused for good, and whoever held the sweeps could have them all slashed.
- **Cause:** a base transaction cannot expire, but a roster did.
- **Fix:** in era 2 a roster expires only once it has lacked a cosigning watcher, or a quorum of operators, for that long.
  Until then its signers can certify any vault, so a commit gives them nothing. In both eras an ignored commit
  counts as an abort, so deposits resume, and the next attempt spends the vaults that its sweeps need. No honest node broadcasts those.
- **Open:** a faulty participant can broadcast them first, in era 1, or in era 2 after such a change of members.
- **Why not in era 2:** the ledger cannot tell that commit from one that former members sign later, with no honest one among them. Accepting it would let
  them void the new watcher's channels. Keeping only its sweeps is unsafe too: later deposits may have taken their indexes, and one true Claim would then release two vaults.
- **Why not in era 1:** its frozen rules delete a roster at that age, and no height settles in an outage. So the ledger that imports the
  commit has no roster in common with the settled one. If each used its own, a watcher that joined in the unsettled log would make
  settlement accept a commit that the ledger ignores, and honest nodes would then broadcast the sweeps that slash them.
- **Tests:** `withheld_commit_slashes_nobody_if_every_abort_is_later_than_its_roster`,
  `commit_outlasts_an_outage_while_its_signers_are_a_quorum`,
  `members_resume_after_an_ignored_commit_and_the_next_upgrade_voids_its_sweeps`, and
  `sweeps_of_an_ignored_commit_slash_nobody_in_era_1`, which is expected to fail.
