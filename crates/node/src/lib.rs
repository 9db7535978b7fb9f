//! Operator and watcher processes: a guard, a replica, and the services that need both.
//!
//! A [`Node`] is a shared [`Context`] and a set of independent [`Service`]s. The protocol logic
//! lives in the pure crates below this one; a service feeds it events, persists, then dispatches.

mod admin;
mod budget;
mod checkpoint;
mod config;
mod context;
pub mod deposit;
mod exits;
mod explorer;
mod fronting;
pub mod genesis;
pub mod key_file;
pub mod membership;
mod node;
pub mod peer_requests;
mod query;
mod services;
mod side_chain;
mod status;

pub use admin::{NodeAdminClient, STATUS_PATH};
pub use config::Config;
pub use context::Context;
pub use node::Node;
pub use status::NodeStatus;
pub use tovana_guard::NodeKind;
pub use tovana_replica::Tuning;

pub type Service = tovana_transport::Service<Context>;
