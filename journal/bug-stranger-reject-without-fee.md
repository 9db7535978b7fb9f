# A stranger won its game and bid nothing for its Reject

Found by a model that did not write the code, on real processes.

- **How it showed.** A key with the bond and 5,000,000 for fees won the game. In blocks that were full at 100 a slot its Reject never confirmed, and the false Claim took the vault.
- **Cause.** A node that never held the fee reserve keeps half of its highest balance. That balance included the bond, so the reserve exceeded what the bond had left.
- **Fix.** A funded transaction lowers the highest balance by what it pays out. That also covers a stake and the bonds of channels.
- **Cost.** None known.
- **Tests.** `stranger_bids_for_its_reject_with_what_its_bond_has_left`, and [the search](fee-reserves.md#the-search).
