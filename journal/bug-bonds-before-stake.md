# A ledger never opened, because members locked bonds before their stake

Found by a model that did not write the code.

- **Showed as:** `scenario bank-run` with 40 operators did not start in era 2.
- **Cause:** the channel opener counted the coins of the genesis stake as free, and locked one bond for each member.
- **Fix:** until its stake is funded, a node leaves that amount alone. A watcher's primary channels are exempt, because no
  deposit is signed without them. `bank-run` keeps its starting capital, and then pays each operator's bonds, which would
  otherwise take all of the 40% that it is meant to front with.
- **Cost:** a poor operator's channels open about 10 blocks later.
- **Test:** `ledger_opens_although_operators_cannot_afford_their_channel_bonds`.
