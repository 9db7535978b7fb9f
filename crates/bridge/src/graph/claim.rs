//! Claim needs only the claimant's key, so it is not presigned.

use bitcoin::Transaction;
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::VaultIndex;
use tovana_protocol::base::Txid;
use tovana_protocol::graph::ClaimTree;

use super::build_connector_output;

pub fn compute_claim_txid(tree: &ClaimTree, index: VaultIndex) -> Option<Txid> {
    Some(tree.build_claim(index, tree.compute_leaf(index)?).compute_txid())
}

pub fn sign_claim(tree: &ClaimTree, index: VaultIndex, claim_key: &BaseKey) -> Option<Transaction> {
    let mut claim = tree.build_claim(index, tree.compute_leaf(index)?).to_bitcoin();
    claim_key.sign_input(&mut claim, 0, &[build_connector_output(tree.key)]);
    Some(claim)
}
