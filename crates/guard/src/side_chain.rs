//! All that the guard takes from the node's replica, which follows whatever a quorum certifies.

use std::ops::Range;

use futures::future::BoxFuture;
use tovana_protocol::{Committee, Digest, Header, Operation, Receipt, Segment, SideHeight, merkle};
use tovana_state::Tree;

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

/// The data of checkpoints. A log is named by its root, because it may be a fork of the head's.
pub trait SegmentSource: Send + Sync {
    /// Whether the log `log_root` is a prefix of the head's.
    fn follows_log(&self, log_root: Digest, segment_count: u64) -> anyhow::Result<bool>;

    /// Returns a segment of the head's log.
    fn get_segment(&self, index: u64) -> anyhow::Result<Option<Segment>>;

    fn has_valid_signatures(&self, index: u64) -> anyhow::Result<bool>;

    fn get_checkpoint_segment(
        &self,
        log_root: Digest,
        segment_count: u64,
        index: u64,
    ) -> anyhow::Result<Option<(Segment, merkle::Proof)>>;

    fn get_segment_digests(
        &self,
        log_root: Digest,
        segment_count: u64,
        range: Range<u64>,
    ) -> anyhow::Result<Option<Vec<Digest>>>;

    /// Durably stores segments that the caller has verified against `log_root`.
    fn insert_checkpoint_segments(
        &self,
        log_root: Digest,
        segments: &[(Segment, merkle::Proof)],
    ) -> anyhow::Result<()>;

    /// Downloads and durably stores the segments in `start..segment_count`.
    fn fetch_segments(
        &self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
        max_byte_count: u64,
    ) -> BoxFuture<'_, anyhow::Result<()>>;
}
