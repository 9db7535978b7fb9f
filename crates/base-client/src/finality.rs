//! The signature that stands in for proof of work.

use bitcoin::BlockHash;
use bitcoin::secp256k1::schnorr::Signature;
use serde::{Deserialize, Serialize};

/// A block with 6 confirmations, under the node's BIP 340 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalityRecord {
    pub height: u32,
    pub hash: BlockHash,
    pub transaction_count: u32,
    pub signature: Signature,
}
