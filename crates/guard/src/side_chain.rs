//! All that the guard takes from the node's replica, which follows whatever a quorum certifies.

use futures::future::BoxFuture;
use tovana_protocol::{Committee, Header, Operation, Receipt, SideHeight};
pub use tovana_settlement::LogId;
use tovana_state::Tree;

use crate::settlement::ProvedSegment;

/// The newest block of the quorum's log. It may be on a fork that never settles.
///
/// Do not hold one across a long wait: it keeps every node of the state that later blocks replace.
pub struct Head {
    pub header: Header,
    pub ledger: Tree,
    pub committee: Committee,
}

#[derive(Debug, thiserror::Error)]
pub enum ExecuteError {
    /// The operation fails on the head ledger.
    #[error(transparent)]
    Refused(anyhow::Error),
    /// The operation may still take effect.
    #[error(transparent)]
    Unresolved(anyhow::Error),
}

pub trait SideChain: Send + Sync {
    fn get_head(&self) -> Head;

    /// Whether a live quorum is extending the head.
    fn is_synced(&self) -> bool;

    fn wait_until_synced(&self) -> BoxFuture<'_, ()>;

    /// Completes once the head's height differs from `height`.
    fn wait_for_change(&self, height: SideHeight) -> BoxFuture<'_, ()>;

    fn execute(&self, operation: Operation) -> BoxFuture<'_, Result<Receipt, ExecuteError>>;
}

/// The first source of the data of checkpoints.
pub trait SegmentSource: Send + Sync {
    /// Returns a few megabytes of `log` from segment `start` on, or nothing.
    fn read_segments(&self, log: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>>;
}
