//! A party's side of the base ledger.
//!
//! - [`BaseClient`] makes single requests, which is all that a wallet needs.
//! - [`Follower`] keeps a verified local copy of the chain.
//! - [`Broadcaster`] gets transactions confirmed before their deadlines, from the party's coins.

mod broadcaster;
mod error;
mod follower;
mod task;

pub use broadcaster::{
    Anchor, Broadcast, Broadcaster, BroadcasterStatus, Outcome, Post, PostError, PostHandle,
    SlotForecast,
};
pub use error::StoreError;
pub use follower::{BaseBlock, Confirmation, FinalBlock, Follower, Heights};
pub use task::run_blocking;
pub use tovana_base_client::{
    BaseClient, ClientError, Coin, FeeMarket, FundedTransaction, FundingError, RejectReason,
    Rejection, Spend, fund_transaction, wallet,
};
pub use tovana_keys::key_path::build_script;
pub use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
