//! Serves settlement from the base follower's blocks and the replica's segments.

use std::sync::Arc;

use parking_lot::Mutex;
use tovana_chain::{FinalBlock, Follower, ToProtocol};
use tovana_protocol::base::{FinalizedBlock, Transaction, TransactionPosition};
use tovana_protocol::{BaseHeight, merkle};
use tovana_prover::{Archive, ArchivedSegment, BlockOutline, HistoryError};
use tovana_settlement::LogId;

use crate::side_chain::SegmentSource;

pub(super) struct NodeArchive {
    base: Follower,
    segments: Arc<dyn SegmentSource>,
    /// The last log that was found to be a prefix of the replica's, which it then stays.
    followed_log: Mutex<Option<LogId>>,
}

impl NodeArchive {
    pub fn new(base: Follower, segments: Arc<dyn SegmentSource>) -> Self {
        Self { base, segments, followed_log: Mutex::default() }
    }

    fn read_block(&self, height: BaseHeight) -> Result<FinalBlock, HistoryError> {
        let block = self.base.get_finalized_block(height).map_err(HistoryError::from_archive)?;
        block.ok_or(HistoryError::MissingBlock(height))
    }

    fn read_segment(&self, log: &LogId, index: u64) -> anyhow::Result<Option<ArchivedSegment>> {
        if index < log.segment_count && self.follows_log(log)? {
            let has_valid_signatures = self.segments.has_valid_signatures(index)?;
            let stored = self.segments.get_segment(index)?;
            return Ok(stored.map(|segment| ArchivedSegment { segment, has_valid_signatures }));
        }
        let stored = self.segments.get_checkpoint_segment(log.root, log.segment_count, index)?;
        Ok(stored.map(|(segment, _)| ArchivedSegment { segment, has_valid_signatures: false }))
    }

    /// The replica's answer takes a Merkle proof, which costs more than reading a segment.
    fn follows_log(&self, log: &LogId) -> anyhow::Result<bool> {
        if *self.followed_log.lock() == Some(*log) {
            return Ok(true);
        }
        let is_followed = self.segments.follows_log(log.root, log.segment_count)?;
        if is_followed {
            *self.followed_log.lock() = Some(*log);
        }
        Ok(is_followed)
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
        let segment = self.read_segment(log, index).map_err(HistoryError::from_archive)?;
        segment.ok_or(HistoryError::MissingSegment { log_root: log.root, index })
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        let stored = self.segments.get_checkpoint_segment(log.root, log.segment_count, index);
        let proof = stored.map_err(HistoryError::from_archive)?.map(|(_, proof)| proof);
        proof.ok_or(HistoryError::MissingSegment { log_root: log.root, index })
    }
}
