//! The base ledger as the side ledger sees it: only data that a txid commits to.
//!
//! The `bitcoin` crate links a C library, which the guest cannot build, so this module has its own
//! transaction type. It serializes to the same bytes as a Bitcoin transaction without witnesses.

mod checkpoint;
mod finality;
mod identifiers;
mod seal;
mod statement;
mod tag;
mod takeover;
mod transaction;

pub use checkpoint::{
    Attestation, Checkpoint, DemandGrant, PostedSegments, Prefix, PrefixSegments, WatcherDemand,
};
pub use finality::FinalizedBlock;
pub(crate) use identifiers::start_tagged_hash;
pub use identifiers::{BlockHash, OutPoint, OutputKey, TransactionPosition, Txid, hash_twice};
pub use seal::Seal;
pub(crate) use statement::limit_signed_height;
pub use statement::{ChannelBond, LeaseRenewal};
pub use tag::Tag;
pub use takeover::Takeover;
pub use transaction::{SEQUENCE_FINAL, Transaction, TxIn, TxOut};

/// Transaction slots in a block, besides the coinbase.
pub const MAX_BLOCK_TRANSACTIONS: usize = 300;
/// The most slots of a block that one node's game moves and Rejects take.
pub const MAX_DISPUTE_SLOTS: u64 = 270;
pub const MAX_TRANSACTION_BYTES: usize = 400_000;
