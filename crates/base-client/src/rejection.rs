//! Why the base ledger refuses a transaction.

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::{MAX_INPUT_COUNT, MAX_PACKAGE_TRANSACTIONS, MAX_TRANSACTION_BYTES};

/// `txid` is the first offending transaction of the package. After [`RejectReason::ReplacementFee`]
/// the package is on standby, and may still confirm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("transaction {txid} is rejected: {reason}")]
pub struct Rejection {
    pub txid: Txid,
    pub reason: RejectReason,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "code", rename_all = "snake_case")]
pub enum RejectReason {
    #[error("it has {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("it has 64 bytes without witnesses, like an inner Merkle node")]
    MerkleNodeSize,
    #[error("it has {input_count} inputs; expected 1 to {MAX_INPUT_COUNT}")]
    InputCount { input_count: usize },
    #[error("it has no output")]
    NoOutput,
    #[error("output {vout} is not taproot, OP_RETURN or pay-to-anchor")]
    UnsupportedOutput { vout: usize },
    #[error("its outputs exceed its inputs, or either sum overflows")]
    Overspend,
    #[error("input {outpoint} appears twice in it, or elsewhere in its package")]
    DuplicateInput { outpoint: OutPoint },
    #[error("input {outpoint} is not a known, spendable output")]
    MissingInput { outpoint: OutPoint },
    #[error("input {outpoint} is already spent by confirmed transaction {spender}")]
    SpentInput { outpoint: OutPoint, spender: Txid },
    #[error("its locktime {lock_time} is not reached in the next block")]
    LockTime { lock_time: u32 },
    #[error("the relative timelock of input {input_index} is not reached in the next block")]
    RelativeLockTime { input_index: usize },
    #[error("input {input_index} does not satisfy its script")]
    Script { input_index: usize },
    #[error("the script of input {input_index} is not Miniscript: {detail}")]
    NotMiniscript { input_index: usize, detail: String },
    #[error("it has {count} transactions in its package; the limit is {MAX_PACKAGE_TRANSACTIONS}")]
    PackageTooLarge { count: usize },
    #[error("it pays {fee_rate} a slot, but {conflict} conflicts with it and pays {conflict_rate}")]
    ReplacementFee { fee_rate: u64, conflict: Txid, conflict_rate: u64 },
    #[error("the mempool is full of transactions that pay more a slot")]
    MempoolFull,
}

impl RejectReason {
    /// Whether the transaction is invalid on every chain and with every mempool.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::TooLarge { .. }
            | Self::MerkleNodeSize
            | Self::InputCount { .. }
            | Self::NoOutput
            | Self::UnsupportedOutput { .. }
            | Self::Overspend
            | Self::Script { .. }
            | Self::NotMiniscript { .. } => true,
            Self::DuplicateInput { .. }
            | Self::MissingInput { .. }
            | Self::SpentInput { .. }
            | Self::LockTime { .. }
            | Self::RelativeLockTime { .. }
            | Self::PackageTooLarge { .. }
            | Self::ReplacementFee { .. }
            | Self::MempoolFull => false,
        }
    }

    pub fn for_txid(self, txid: Txid) -> Rejection {
        Rejection { txid, reason: self }
    }
}
