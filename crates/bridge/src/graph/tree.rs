//! Signed branches of a claim tree or a reject tree.

use bitcoin::Transaction;
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::VaultIndex;
use tovana_protocol::graph::FanOutTree;

use super::build_connector_output;

/// Returns the signed nodes that lead to the leaf of `index`, from the root down.
pub fn sign_branch(
    tree: &FanOutTree,
    index: VaultIndex,
    key: &BaseKey,
) -> Option<[Transaction; 3]> {
    let (nodes, _) = tree.build_branch(index)?;
    let spent = [build_connector_output(tree.key)];
    Some(nodes.map(|node| {
        let mut node = node.to_bitcoin();
        key.sign_input(&mut node, 0, &spent);
        node
    }))
}
