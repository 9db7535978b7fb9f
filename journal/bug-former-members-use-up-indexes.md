# Former members could use up the vault indexes

Found by a model that did not write the code, by reading.

- **Showed:** sixteen former or queued members could reserve indexes as fast as their limit grows, and so stop deposits.
- **Cause:** each member that the ledger had ever known got an allowance.
- **Fix (era 2):** a reservation needs a seat in the head or the settled ledger. A coordinator with no seat already got no permit.
- **Test:** `only_a_seated_member_reserves_vault_indexes`.
