//! A party's side of the base ledger.
//!
//! - [`BaseClient`] makes single requests, which is all that a wallet needs.
//! - [`Follower`] keeps a verified local copy of the chain.

mod database;
mod error;
mod follower;
mod task;

pub use database::{is_corruption, is_damaged_file, remove_directory, rotate_full_memtable};
pub use error::StoreError;
pub use follower::{BaseBlock, Confirmation, FinalBlock, Follower, HALT_EVIDENCE_FILE, Heights};
pub use task::{run_blocking, spawn_critical_task};
pub use tovana_base_client::{
    BaseClient, ClientError, Coin, FeeMarket, FundedTransaction, FundingError, RejectReason,
    Rejection, ScriptHistory, Spend, fund_transaction, wallet,
};
pub use tovana_keys::key_path::build_script;
pub use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
