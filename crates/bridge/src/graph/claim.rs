//! A Claim and its Paddings need only the claimant's key, so they are not presigned.

use bitcoin::Transaction;
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::base::{self, OutPoint, SEQUENCE_FINAL, TxIn, TxOut, Txid};
use tovana_protocol::graph::padding::iterate_paddings;
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{Amount, VaultIndex};

use super::build_connector_output;

pub const CANCELLATION_ANCHOR_VOUT: u32 = 0;

pub fn compute_claim_txid(tree: &ClaimTree, index: VaultIndex) -> Option<Txid> {
    Some(tree.build_claim(index, tree.compute_leaf(index)?).compute_txid())
}

pub fn sign_claim(tree: &ClaimTree, index: VaultIndex, claim_key: &BaseKey) -> Option<Transaction> {
    Some(sign_sole_input(&tree.build_claim(index, tree.compute_leaf(index)?), claim_key))
}

/// Returns the Paddings of a Claim, parents first.
pub fn sign_paddings(claim_txid: Txid, claim_key: &BaseKey) -> impl Iterator<Item = Transaction> {
    let paddings = iterate_paddings(claim_txid, claim_key.get_output_key());
    paddings.map(|(_, padding)| sign_sole_input(&padding, claim_key))
}

/// Spends the connector of a Claim. The ledger then ends the Claim as it does after a Reject.
pub fn sign_claim_cancellation(claim_txid: Txid, claim_key: &BaseKey) -> Transaction {
    let connector = OutPoint { txid: claim_txid, vout: CLAIM_CONNECTOR_VOUT };
    let anchor = TxOut::to_key(claim_key.get_output_key(), Amount::ZERO);
    let inputs = vec![TxIn::new(connector, SEQUENCE_FINAL)];
    sign_sole_input(&base::Transaction::new(inputs, vec![anchor]), claim_key)
}

fn sign_sole_input(transaction: &base::Transaction, claim_key: &BaseKey) -> Transaction {
    let mut signed = transaction.to_bitcoin();
    claim_key.sign_input(&mut signed, 0, &[build_connector_output(claim_key.get_output_key())]);
    signed
}
