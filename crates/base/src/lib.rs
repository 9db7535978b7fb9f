//! The simulated base ledger: a slow, neutral chain of Bitcoin transactions.
//!
//! Its scripts check only signatures, hash locks and timelocks. Block space is sold by the
//! transaction slot, and a signature at 6 confirmations stands in for proof of work. It knows
//! nothing about the bridge.
//!
//! [`Ledger`] is the chain and mempool with no I/O. [`BaseNode`] adds storage, a block clock, the
//! public HTTP routes and the admin port.

mod admin;
mod finality;
mod ledger;
mod node;
mod script;

pub use admin::{AdminClient, AdminError, Congestion, Phase, Schedule, Trigger};
pub use finality::FinalityKey;
pub use ledger::{Ledger, Reorg, ReorgError, build_genesis_block};
pub use node::{BaseConfig, BaseNode, NodeError};
pub use script::{sign_key_spend, verify_scripts};
pub use tovana_base_client::{
    BLOCK_SLOT_COUNT, FeeBand, FeeMarket, FinalityRecord, MAX_INPUT_COUNT,
    MAX_PACKAGE_TRANSACTIONS, MAX_REORG_DEPTH, MAX_TRANSACTION_BYTES, RejectReason, Rejection,
    stream,
};
