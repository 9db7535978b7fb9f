//! Serves settlement from the base follower's blocks and the stored data of checkpoints.

use std::sync::Arc;
use std::time::Duration;

use tovana_chain::{FinalBlock, Follower, ToProtocol};
use tovana_protocol::base::{FinalizedBlock, Transaction, TransactionPosition};
use tovana_protocol::{BaseHeight, Digest, merkle};
use tovana_prover::{Archive, ArchivedSegment, BlockOutline, HeightResult, HistoryError, State};
use tovana_settlement::LogId;

use super::CheckpointData;
use super::joining::SnapshotClient;

/// After this, a replay that lacks segments fails, while their download goes on.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct NodeArchive {
    base: Follower,
    data: Arc<CheckpointData>,
    snapshots: Arc<SnapshotClient>,
}

impl NodeArchive {
    pub fn new(base: Follower, data: Arc<CheckpointData>, snapshots: Arc<SnapshotClient>) -> Self {
        Self { base, data, snapshots }
    }

    fn read_block(&self, height: BaseHeight) -> Result<FinalBlock, HistoryError> {
        let block = self.base.get_finalized_block(height).map_err(HistoryError::from_archive)?;
        block.ok_or(HistoryError::MissingBlock(height))
    }
}

impl Archive for NodeArchive {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError> {
        Ok(self.read_block(height)?.finality)
    }

    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError> {
        let block = self.read_block(height)?;
        Ok(BlockOutline {
            header: bitcoin::consensus::serialize(&block.block.header),
            txids: block.txids.iter().map(ToProtocol::to_protocol).collect(),
        })
    }

    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError> {
        let transaction = self.base.get_finalized_transaction(position);
        transaction
            .map_err(HistoryError::from_archive)?
            .ok_or(HistoryError::MissingBlock(position.height))
    }

    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError> {
        let segment = self.data.get_segment(log, index);
        segment.ok_or(HistoryError::MissingSegment { log_root: log.root, index })
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        let proof = self.data.prove_segment(log, index);
        proof.ok_or(HistoryError::MissingSegment { log_root: log.root, index })
    }

    fn wait_for_segments(&self, log_root: &Digest) -> bool {
        self.data.wait_for_request(log_root, DOWNLOAD_TIMEOUT)
    }

    fn fetch_state(&self, height: BaseHeight, expected: HeightResult) -> Option<State> {
        let result = self.snapshots.fetch_disputed_state(height, expected);
        result.inspect_err(|error| tracing::warn!("{error:#}")).ok()
    }
}
