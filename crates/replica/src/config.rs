//! What a node supplies to start a replica.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tovana_archive::Archive;
use tovana_ledger::schedule::LogPosition;
use tovana_protocol::{BaseHeight, Digest, Genesis, SecretKey, Segment};
use tovana_state::Tree;
use tovana_transport::peer::Peer;

use crate::Interceptor;

/// Returns settlement's ledger state after a base height.
pub type SettledLedger = Arc<dyn Fn(BaseHeight) -> BoxFuture<'static, Tree> + Send + Sync>;

/// Returns at least the first of a range of segments, which ends the settled log with a given root.
pub type SettledSegments =
    Arc<dyn Fn(Digest, Range<u64>) -> BoxFuture<'static, Vec<Segment>> + Send + Sync>;

/// The state of the node's own settlement after a base block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettledState {
    pub height: BaseHeight,
    pub ledger_root: Digest,
    pub position: LogPosition,
}

/// Builds the state that `write_genesis_state` produces. It may block. Its argument is an empty
/// tree with the node's cold store, for a test that reads a larger state from a snapshot.
pub type GenesisLoader = Arc<dyn Fn(&Tree) -> std::io::Result<Tree> + Send + Sync>;

pub struct Config {
    pub genesis: Arc<Genesis>,
    /// Called only if there is no usable snapshot on disk.
    pub load_genesis_state: GenesisLoader,
    pub data_directory: PathBuf,
    /// Takes the settled log and its index, once they have left the local window.
    pub archive: Archive,
    /// Signs custody statements. Its address is the entry of `peers`, if any, that is this node.
    pub identity_key: SecretKey,
    /// Operators and candidates for a seat.
    pub peers: watch::Receiver<Vec<Peer>>,
    /// `None` for a node that never votes.
    pub consensus: Option<ConsensusConfig>,
    pub tuning: Tuning,
}

/// The node votes in every epoch whose committee lists `key`, and follows in the others.
#[derive(Clone)]
pub struct ConsensusConfig {
    pub key: SecretKey,
    pub listen_address: SocketAddr,
    pub interceptor: Option<Arc<dyn Interceptor>>,
}

/// Local policy. Operators may differ in any of it without a risk to safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The least time between two blocks. A leader waits longer while the voters are slow.
    pub block_interval_ms: u64,
    /// The time after which a leader proposes an empty block.
    pub idle_interval_ms: u64,
    /// The time that a proposal may take to arrive, on top of `idle_interval_ms`.
    pub proposal_timeout_ms: u64,
    /// The time for which a leader may leave waiting operations out of its blocks.
    pub operation_timeout_ms: u64,
    /// The most operations in a block that this node proposes, or votes for.
    pub max_block_operations: usize,
    /// A block of this size goes out in erasure-coded shards, which adds a network hop.
    pub min_coded_block_bytes: usize,
    /// While the log grows this fast, operators spread their operations to all others in advance,
    /// and proposals only name them. See journal/batch-spreading.md.
    pub min_spread_bytes_per_second: u64,
    /// The most operations from this node's own clients that wait for a block.
    pub max_pending_operations: usize,
    /// Threads of the consensus runtime.
    pub consensus_threads: NonZeroUsize,
    /// The least number of operations between two snapshots.
    pub snapshot_interval_operations: u64,
}

impl Tuning {
    /// Refuses the values with which an operator could order no operation.
    pub fn validate(&self) -> Result<(), String> {
        for (name, value) in [
            ("max_block_operations", self.max_block_operations),
            ("max_pending_operations", self.max_pending_operations),
        ] {
            if value == 0 {
                return Err(format!("tuning.{name} is 0; expected at least 1"));
            }
        }
        let leader_timeout_ms = self.idle_interval_ms.saturating_add(self.proposal_timeout_ms);
        let interval_ms = self.block_interval_ms;
        if interval_ms >= leader_timeout_ms {
            return Err(format!(
                "tuning.block_interval_ms is {interval_ms}; expected less than idle_interval_ms + \
                 proposal_timeout_ms, which is {leader_timeout_ms}"
            ));
        }
        Ok(())
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_interval_ms: 30,
            idle_interval_ms: 300,
            proposal_timeout_ms: 500,
            operation_timeout_ms: 450,
            max_block_operations: 16_384,
            min_coded_block_bytes: 96 * 1024,
            min_spread_bytes_per_second: 1_500_000,
            max_pending_operations: 131_072,
            consensus_threads: NonZeroUsize::new(2).expect("2 is not zero"),
            snapshot_interval_operations: 1_000_000,
        }
    }
}
