//! An SDK for the public HTTP API of Tovana nodes, which trusts none of them.
//!
//! A [`Client`] reaches a [`Network`] through any of its nodes, and verifies what they say. A
//! [`Wallet`] adds one user's keys.

mod account;
mod base_ledger;
mod client;
mod custody;
mod directory;
mod era;
mod error;
mod new_watchers;
mod node;
mod payments;
mod poll;
mod queries;
mod registry;
mod statement;
mod submission;
mod takeovers;
mod task_counter;
#[cfg(test)]
mod testing;
mod verifier;
mod wallet;
mod watcher_accounts;
mod watchers;

pub use account::AccountRead;
pub use base_ledger::BaseBalance;
pub use client::{Client, DEFAULT_TIMEOUT, MAX_REGISTRY_AGE, REGISTRY_READ_TIMEOUT};
pub use error::{ClientError, NodeError};
pub use node::{NodeClient, PathParameters};
pub use payments::Payment;
pub use queries::SentAction;
pub use registry::RegistrySnapshot;
#[cfg(not(target_family = "wasm"))]
pub use statement::open_statement_file;
pub use statement::{Statement, StatementCsv, StatementFilter, format_time};
pub use submission::{Inclusion, Resolution, Submission};
pub use takeovers::Takeovers;
#[cfg(not(target_family = "wasm"))]
pub use tovana_api::NetworkError;
pub use tovana_api::{self as api, BodyError, Currency, Devnet, Network, NodeEntry, read_body};
pub use tovana_base_client::Coin;
pub use verifier::{OfflineReceipt, VerificationError, Verifier};
pub use wallet::{
    Conflict, DepositProgress, IdempotencyKey, PendingDeposit, Posting, RandomizedSigner,
    TransferQuote, Wallet, WithdrawalProgress, generate_sequence,
};
pub use watcher_accounts::WatcherAccount;
pub use watchers::UnsafeVault;
