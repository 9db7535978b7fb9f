//! The guard process's side of its link to the replica process.

mod child;
mod handle;
pub(crate) mod log_copy;
pub(crate) mod messages;
pub(crate) mod reconnection;
mod routes;
mod supervisor;

pub use handle::ReplicaHandle;
pub(crate) use supervisor::Supervisor;
