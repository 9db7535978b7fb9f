# A deposit was lost after an upgrade and lost disks

Found by a model that did not write the code, on real processes.

- **How it showed.** A deposit was in the mempool across an upgrade. The members then lost their disks in turn. It
  confirmed, and was never credited.
- **Cause.** Only each participant's own decision held the signed sweeps. No ledger lists the new vault of an
  unconfirmed sweep, so its graph was not recovered either.
- **Fix.** A signer of the commit that lacks the sweep of an unspent connector fails the `sweeps` duty, and fetches it
  from peers with the graphs of both vaults. It accepts a sweep only if every signature is valid, and it has certified
  the new vaults.
- **Cost.** One more peer route. A restored node is not ready until some peer serves the sweeps.
- **Test.** `late_deposit_is_swept_after_every_member_has_lost_its_disk`.
