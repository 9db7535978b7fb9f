# A commit that confirms after its roster has expired slashes its signers (open)

Found by a model, by reading. Reproduced in the simulation.

- **Shows as:** no participant's abort confirms within `certificate_lifetime` of the commit's roster, and then the commit does.
  Settlement ignores it. Its signers stay paused, and whoever holds the sweeps can have them all slashed.
- **Cause:** a base transaction cannot expire, and the ledger accepts only a roster that it is certain to have.
- **Fix:** none was tried. It needs every honest participant to be away for longer than `challenge_window`. Accepting a late commit
  that all currently seated members signed would change the ledger and the wallet's check, and fail once a seat has changed.
- **Test:** `withheld_commit_slashes_nobody_if_every_abort_is_later_than_its_roster`, expected to fail.
