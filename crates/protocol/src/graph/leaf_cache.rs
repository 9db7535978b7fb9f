//! The txids of last-level tree nodes. Computing one hashes 130 kB, which costs more than the
//! signature or the Claim that needs it. The guest has no such cache.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use super::{FAN_OUT_ARITY, FanOutTree};
use crate::VaultIndex;
use crate::base::{OutPoint, Txid};

/// About 2 MB. A node uses one entry per claimant and per channel at a time.
const MAX_CACHED_NODES: usize = 16_384;

/// By tree and node index.
static NODE_TXIDS: RwLock<BTreeMap<(FanOutTree, u32), Txid>> = RwLock::new(BTreeMap::new());

pub(super) fn find_leaf(tree: &FanOutTree, index: VaultIndex) -> Option<OutPoint> {
    let node = (*tree, index.0 / FAN_OUT_ARITY);
    if let Some(&txid) = NODE_TXIDS.read().unwrap_or_else(PoisonError::into_inner).get(&node) {
        return Some(OutPoint { txid, vout: index.0 % FAN_OUT_ARITY });
    }
    let (_, leaf) = tree.build_branch(index)?;
    let mut txids = NODE_TXIDS.write().unwrap_or_else(PoisonError::into_inner);
    if txids.len() >= MAX_CACHED_NODES {
        txids.clear();
    }
    txids.insert(node, leaf.txid);
    Some(leaf)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::OutputKey;
    use crate::graph::VAULT_INDEX_COUNT;

    #[test]
    fn a_cached_leaf_equals_a_computed_one() {
        for (vout, key) in [(0, 1), (0, 2), (1, 1)] {
            let root = OutPoint { txid: Txid([7; 32]), vout };
            let tree = FanOutTree { root, key: OutputKey([key; 32]) };
            let indexes = [0, 1, 1_023, 1_024, VAULT_INDEX_COUNT - 1, VAULT_INDEX_COUNT, 1];
            for index in indexes.map(VaultIndex) {
                assert_eq!(find_leaf(&tree, index), tree.build_branch(index).map(|(_, leaf)| leaf));
            }
        }
    }
}
