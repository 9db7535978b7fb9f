//! Claim: a claimant's public statement that it is owed a vault.
//!
//! | Input | Outputs |
//! |---|---|
//! | claim tree leaf | claim connector, anchor (both under the claim key), tag |

use alloc::vec;

use super::FanOutTree;
use crate::base::{OutPoint, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut};
use crate::{Amount, VaultIndex};

pub const CLAIM_CONNECTOR_VOUT: u32 = 0;
/// From era 3 on, the first Padding spends it. A fee child on it would make the Repay invalid.
pub const CLAIM_ANCHOR_VOUT: u32 = 1;

pub type ClaimTree = FanOutTree;

impl ClaimTree {
    /// `leaf` is [`FanOutTree::compute_leaf`] of `vault_index`.
    pub fn build_claim(&self, vault_index: VaultIndex, leaf: OutPoint) -> Transaction {
        let keyed_output = TxOut::to_key(self.key, Amount::ZERO);
        let tag = Tag::Claim { claim_root: self.root, vault_index }.to_output();
        Transaction::new(
            vec![TxIn::new(leaf, SEQUENCE_FINAL)],
            vec![keyed_output.clone(), keyed_output, tag],
        )
    }

    /// Returns the tree and vault index of a real Claim, and `None` for any other transaction.
    ///
    /// A confirmed Claim descends from the root that it names, and only the root's owner can have
    /// spent that. So no registry is needed to attribute it.
    pub fn authenticate_claim(transaction: &Transaction) -> Option<(Self, VaultIndex)> {
        let Tag::Claim { claim_root, vault_index } = Tag::from_transaction(transaction)? else {
            return None;
        };
        let tree = Self { root: claim_root, key: transaction.outputs.first()?.get_key()? };
        let expected = tree.build_claim(vault_index, tree.compute_leaf(vault_index)?);
        (*transaction == expected).then_some((tree, vault_index))
    }
}
