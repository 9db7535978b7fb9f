//! What a wallet needs of the base ledger, without the simulator or a database: its limits and wire
//! types, an HTTP client, and coin selection.

#[cfg(feature = "client")]
mod client;
mod fee_market;
mod finality;
#[cfg(feature = "client")]
mod history;
mod rejection;
pub mod stream;
#[cfg(feature = "client")]
pub mod wallet;

#[cfg(feature = "client")]
pub use client::{BaseClient, BlockStream, ClientError, CoinSummary, Spend};
pub use fee_market::{FeeBand, FeeMarket};
pub use finality::FinalityRecord;
#[cfg(feature = "client")]
pub use history::{HistoryEntry, ScriptHistory};
pub use rejection::{RejectReason, Rejection};
#[cfg(feature = "client")]
pub use wallet::{Coin, FundedTransaction, FundingError, fund_transaction};

/// Transaction slots in a block, besides the coinbase.
pub const BLOCK_SLOT_COUNT: usize = 300;
/// The limit for one transaction, witnesses included.
pub const MAX_TRANSACTION_BYTES: usize = 400_000;
/// `bitcoinconsensus` hashes the whole transaction once per input, so this bounds its time.
pub const MAX_INPUT_COUNT: usize = 1_000;
/// The limit for a package, and for a mempool transaction together with its unconfirmed ancestors.
pub const MAX_PACKAGE_TRANSACTIONS: usize = 128;
/// A block below this many others has 6 confirmations, and is final.
pub const MAX_REORG_DEPTH: u32 = 5;
/// The response header of each `GET` with the tip's height just before the query. It saves a client
/// the round trip of reading the tip first. Esplora and older base ledgers do not send it.
pub const TIP_HEIGHT_HEADER: &str = "tovana-tip-height";
