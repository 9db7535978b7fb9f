//! Operator and watcher processes.
//!
//! A [`Node`] is a shared [`Context`] and a set of independent [`Service`]s. The protocol logic
//! lives in the pure crates below this one; a service feeds it events, persists, then dispatches.

mod admin;
mod blocking;
mod config;
mod context;
pub mod dispute;
mod explorer;
pub mod genesis;
pub mod key_file;
mod lease;
mod ledgers;
pub mod membership;
mod metrics;
mod mirror;
mod node;
pub mod payout;
pub mod peer;
pub mod presign;
mod query;
pub mod repayment;
mod service;
mod services;
pub mod settlement;
mod status;

pub use admin::STATUS_PATH;
pub use config::{Config, NodeKind};
pub use context::{Context, Shared};
pub use metrics::Metrics;
pub use node::Node;
pub use service::Service;
pub use status::NodeStatus;
pub use tovana_replica::Tuning;
