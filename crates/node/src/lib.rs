//! An operator or watcher: a guard process, and the replica process that it supervises.
//!
//! A [`Node`] is the guard process: a shared [`Context`] and a set of independent [`Service`]s,
//! among them all that spend base coins. A [`ReplicaProcess`] has the side chain and the public
//! port. The protocol logic lives in the pure crates below this one; a service feeds it events,
//! persists, then dispatches.

mod admin;
mod base_query;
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
mod link;
pub mod membership;
mod node;
pub mod peer_requests;
mod query;
mod replica_process;
mod services;
mod status;
pub mod treasury;

pub use admin::{NodeAdminClient, STATUS_PATH};
pub use checkpoint::seal::AwaitedSeal;
pub use config::Config;
pub use context::Context;
pub use link::ReplicaHandle;
pub use link::messages::{ReplicaConfig, ReplicaStatus};
pub use node::Node;
pub use replica_process::{ReplicaProcess, STALE_HEADER, open_replica};
pub use status::NodeStatus;
pub use tovana_guard::NodeKind;
pub use tovana_guard::upgrade::UpgradeStatus;
pub use tovana_replica::Tuning;

pub type Service = tovana_transport::Service<Context>;
