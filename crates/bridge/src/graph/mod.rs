//! Signs the transactions whose templates are in [`tovana_protocol::graph`], and Reject.
//!
//! Functions return `None` only for a vault index that no tree has a leaf for.

mod claim;
mod reject;
mod release;
mod repay;
mod tree;

pub use claim::{
    CANCELLATION_ANCHOR_VOUT, compute_claim_txid, sign_claim, sign_claim_cancellation,
    sign_paddings,
};
pub use reject::{REJECT_ANCHOR_VOUT, Reject};
pub use release::Release;
pub(crate) use repay::Repay;
pub use repay::sign_repay;
use tovana_keys::ToBitcoin;
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, TxOut};
pub use tree::sign_branch;

/// Returns a tree node's output or a connector, all of which have no value.
fn build_connector_output(key: OutputKey) -> bitcoin::TxOut {
    TxOut::to_key(key, Amount::ZERO).to_bitcoin()
}
