//! The routes between replicas.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::{Digest, Segment, SideHeight, merkle};

use crate::store::HeaderRecord;

/// [`CommitQuery`] to `Vec<EncodedCommit>`. Waits up to a second for a new block.
pub const COMMITS_PATH: &str = "/v1/sync/commits";
/// [`SegmentQuery`] to `Vec<ProvedSegment>`, which is empty if the peer lacks the first one.
pub const SEGMENTS_PATH: &str = "/v1/sync/segments";
/// [`EpochQuery`] to `Vec<CommitteeChange>`.
pub const EPOCHS_PATH: &str = "/v1/sync/epochs";
/// [`SnapshotQuery`] to a snapshot file, or to nothing if the peer's is too old.
pub const SNAPSHOT_PATH: &str = "/v1/sync/snapshot";
/// [`VoteQuery`] to a `VoteReport`.
pub const VOTES_PATH: &str = "/v1/sync/votes";
/// [`EpochQuery`] of the last takeover to the encoded operations that it dropped from the log.
pub const CARRYOVER_PATH: &str = "/v1/sync/carryover";

/// A server stops adding commits to a response once it has this size. A follower executes each
/// response as a whole, and a larger one shares more of the state tree (journal/catch-up.md).
pub const TARGET_COMMITS_BYTES: usize = 12 * 1024 * 1024;
/// The same for a response of segments.
pub const TARGET_SEGMENTS_BYTES: usize = 4 * 1024 * 1024;
/// One commit may hold several blocks, if they became final through the last one.
pub const MAX_RESPONSE_BYTES: usize = 256 * 1024 * 1024;

/// The head of the replica that asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitQuery {
    pub height: SideHeight,
    pub segment_count: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EncodedCommit {
    pub record: HeaderRecord,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SegmentQuery {
    pub log_root: Digest,
    pub segment_count: u64,
    pub start: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochQuery {
    pub start: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotQuery {
    pub min_byte_count: u64,
}

pub type ProvedSegment = (Segment, merkle::Proof);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteQuery {
    pub committee_index: u32,
}
