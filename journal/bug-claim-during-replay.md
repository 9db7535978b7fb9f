# A restored node claimed under the rules of era 1

Found by a model that did not write the code.

- **Showed:** on an upgraded network, an operator lost `node.redb`. It filed a Claim instead of asking for a Release, and waited 13,600 blocks.
- **Cause:** the node learns its era again by executing settlement, and the claimant acted on each assignment that this replay passed.
- **Fix:** the claimant starts once settlement has caught up, and stops if that reveals a new era.
- **Cost:** Claims wait for the replay after a start.
- **Test:** `operator_that_lost_its_era_claims_no_vault_during_its_replay`.
