//! The guard process's side of its link to the replica process.

mod handle;
pub(crate) mod messages;
mod routes;
mod supervisor;

pub use handle::ReplicaHandle;
pub(crate) use supervisor::Supervisor;
