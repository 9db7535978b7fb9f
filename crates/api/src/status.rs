//! What a node reports about its copy of the side chain.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::{BaseHeight, NetworkId, SideHeight};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub network_id: NetworkId,
    /// Whether the node has caught up with its peers.
    pub is_synced: bool,
    /// The last finalized side block.
    pub height: SideHeight,
    pub epoch: u64,
    /// Of the last block that no takeover can drop.
    pub timestamp_ms: u64,
    /// The last imported base block.
    pub base_height: BaseHeight,
    /// The number of operations in the log.
    pub operation_count: u64,
    pub mempool_operation_count: u64,
}

/// What a node has seen of the base ledger. Unlike imports, it advances with no operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BaseStatus {
    pub tip: BaseHeight,
    pub finalized_height: BaseHeight,
    /// Whether the node is behind the base ledger, or cannot reach it.
    #[serde(default)]
    pub is_stale: bool,
    /// The time since `tip` changed, or since the node started.
    #[serde(default)]
    pub tip_age_seconds: u64,
}
