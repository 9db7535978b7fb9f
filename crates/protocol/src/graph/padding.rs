//! Padding (era 3): one of the transactions that follow a Claim before its timeout starts.
//!
//! | Input | Outputs |
//! |---|---|
//! | the link of the Claim, or of the previous Padding | anchor, link (both under the claim key) |
//!
//! A Claim with its Paddings takes more block slots than its Reject can. So false Claims cannot
//! be completed faster than they are rejected, and the timeout need not cover a backlog.

use alloc::vec;

use super::CLAIM_ANCHOR_VOUT;
use crate::Amount;
use crate::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Transaction, TxIn, TxOut, Txid};

/// A Reject takes at most 6 slots with its tree nodes and their fee children, in 90% of a block.
/// With a sixteenth to spare, that is the time in which 7.1 transactions fill whole blocks.
pub const PADDING_COUNT: u8 = 7;

pub const ANCHOR_VOUT: u32 = 0;

/// Returns the output of a Claim or a Padding that the next transaction of the chain spends.
pub fn get_link(txid: Txid) -> OutPoint {
    OutPoint { txid, vout: CLAIM_ANCHOR_VOUT }
}

/// `parent_txid` is that of the Claim, or of the previous Padding.
pub fn build_padding(parent_txid: Txid, claim_key: OutputKey) -> Transaction {
    Transaction::new(
        vec![TxIn::new(get_link(parent_txid), SEQUENCE_FINAL)],
        vec![TxOut::to_key(claim_key, Amount::ZERO); 2],
    )
}

/// Returns each Padding of a Claim with its txid, parents first.
pub fn iterate_paddings(
    claim_txid: Txid,
    claim_key: OutputKey,
) -> impl Iterator<Item = (Txid, Transaction)> {
    (0..PADDING_COUNT).scan(claim_txid, move |txid, _| {
        let padding = build_padding(*txid, claim_key);
        *txid = padding.compute_txid();
        Some((*txid, padding))
    })
}
