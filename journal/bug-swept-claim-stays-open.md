# A Claim on a swept vault stayed open in the explorer

- **Found by:** A model that did not write the code, for 7 of 7 Claims in two upgrades.
- **How it showed:** `/v1/base-transactions/{txid}` said `open` for good, while `/v1/claims` omitted the Claim.
- **Cause:** The route looked only at the claim connector, which a sweep does not spend.
- **Fix:** It answers `closed` if the vault is swept. That is a new value of `claim.state`.
- **Test:** `check_old_claims`, in the `upgrade` scenario.
