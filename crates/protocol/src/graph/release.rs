//! Release (era 2): all signers pay assigned vaults directly to their assignee.
//!
//! | Inputs | Outputs |
//! |---|---|
//! | the vaults; then the assignee's claim tree leaf for each | each vault's amount to the payout key; anchor under the claim key |
//!
//! It spends the leaves so that it excludes the Claims. An assignment ends only by a spend of the
//! vault or after a Claim, so a signed Release is either still owed or can never confirm.

use alloc::vec::Vec;

use crate::base::{SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use crate::{Amount, Member, Vault};

/// Each takes two of the 1,000 inputs that a base transaction may have.
pub const MAX_RELEASE_VAULTS: usize = 256;

/// Returns `None` for a vault index that has no leaf.
pub fn build_release(vaults: &[Vault], assignee: &Member) -> Option<Transaction> {
    let tree = assignee.get_claim_tree();
    let outpoints = (vaults.iter().map(|vault| Some(vault.outpoint)))
        .chain(vaults.iter().map(|vault| tree.compute_leaf(vault.index)));
    let inputs: Option<Vec<_>> =
        outpoints.map(|outpoint| Some(TxIn::new(outpoint?, SEQUENCE_FINAL))).collect();
    let payments = vaults.iter().map(|vault| build_payment(vault, assignee));
    let anchor = TxOut::to_key(assignee.claim_key, Amount::ZERO);
    Some(Transaction::new(inputs?, payments.chain([anchor]).collect()))
}

/// Returns the output that a Release has at the index of the input that spends `vault`.
pub fn build_payment(vault: &Vault, assignee: &Member) -> TxOut {
    TxOut::to_key(assignee.payout_key, vault.amount)
}
