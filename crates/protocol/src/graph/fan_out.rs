//! A tree of zero-value outputs with one leaf per vault index: a claim tree or a reject tree.
//!
//! | Node input | Node outputs |
//! |---|---|
//! | the root, or an output of the parent node | 1,024 outputs and an anchor, all under one key |

use alloc::vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use crate::{Amount, VaultIndex};

pub const FAN_OUT_ARITY: u32 = 1_024;
pub const FAN_OUT_ANCHOR_VOUT: u32 = FAN_OUT_ARITY;
const DEPTH: usize = 3;

/// Every vault index is below this.
pub const VAULT_INDEX_COUNT: u32 = FAN_OUT_ARITY.pow(DEPTH as u32);

/// All txids follow from these two values, so only the branches in use are ever broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FanOutTree {
    pub root: OutPoint,
    pub key: OutputKey,
}

impl FanOutTree {
    /// Returns the nodes from the root down, and the leaf that the last one creates.
    /// Returns `None` if `index` is not below [`VAULT_INDEX_COUNT`].
    pub fn build_branch(&self, index: VaultIndex) -> Option<([Transaction; DEPTH], OutPoint)> {
        if index.0 >= VAULT_INDEX_COUNT {
            return None;
        }
        let outputs = vec![TxOut::to_key(self.key, Amount::ZERO); FAN_OUT_ARITY as usize + 1];
        let mut outpoint = self.root;
        let nodes = core::array::from_fn(|level| {
            let node = Transaction::new(vec![TxIn::new(outpoint, SEQUENCE_FINAL)], outputs.clone());
            let leaves_per_output = FAN_OUT_ARITY.pow((DEPTH - 1 - level) as u32);
            let vout = index.0 / leaves_per_output % FAN_OUT_ARITY;
            outpoint = OutPoint { txid: node.compute_txid(), vout };
            node
        });
        Some((nodes, outpoint))
    }

    #[cfg(feature = "std")]
    pub fn compute_leaf(&self, index: VaultIndex) -> Option<OutPoint> {
        super::leaf_cache::find_leaf(self, index)
    }

    #[cfg(not(feature = "std"))]
    pub fn compute_leaf(&self, index: VaultIndex) -> Option<OutPoint> {
        self.build_branch(index).map(|(_, leaf)| leaf)
    }
}
