//! The public HTTP API of Tovana nodes, and an SDK that trusts none of them.
//!
//! A [`Client`] reaches a [`Network`] through any of its nodes, and verifies what they say. A
//! [`Wallet`] adds one user's keys.

pub mod api;
mod base_ledger;
mod body;
mod client;
mod directory;
mod error;
mod network;
mod node;
mod payments;
mod poll;
mod queries;
mod submission;
mod task_counter;
mod verifier;
mod wallet;

pub use body::{BodyError, read_body};
pub use client::{Client, DEFAULT_TIMEOUT};
pub use error::{ClientError, NodeError};
pub use network::{Devnet, Network, NetworkError, NodeEntry};
pub use node::{NodeClient, PathParameters};
pub use payments::Payment;
pub use submission::{Inclusion, Resolution, Submission};
pub use verifier::{OfflineReceipt, VerificationError, Verifier};
pub use wallet::{
    DepositProgress, PayrollEntry, PendingDeposit, PendingWithdrawal, SpareConnector, Wallet,
    WithdrawalProgress,
};
