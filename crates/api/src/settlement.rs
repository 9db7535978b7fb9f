//! What has settled on the base ledger, and what is about to.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::{BaseHeight, Digest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SettlementStatus {
    /// The last finalized base block that the node's settlement has executed.
    pub height: BaseHeight,
    /// The state digest after that block. Honest nodes at one height have the same.
    pub digest: Digest,
    /// The length of the settled log.
    pub segment_count: u64,
    /// The last base block that the settled ledger has imported.
    pub imported_height: BaseHeight,
    /// Whether settlement imports base blocks by itself. No receipts are issued meanwhile.
    pub is_forced: bool,
    /// Oldest first.
    pub pending_checkpoints: Vec<PendingCheckpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PendingCheckpoint {
    pub index: u64,
    /// The base block that contains the checkpoint.
    pub height: BaseHeight,
    /// The first base height at which it can settle.
    pub window_end: BaseHeight,
    pub segment_count: u64,
    pub log_root: Digest,
    /// Segments that were demanded and are not posted yet. `null` if there was no demand.
    pub missing_segment_count: Option<u64>,
    /// Whether this node holds the checkpoint's data.
    pub is_stored: bool,
}
