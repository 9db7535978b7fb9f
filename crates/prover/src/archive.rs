//! The stored base blocks and side segments from which settlement runs.

use std::collections::VecDeque;

use rayon::prelude::*;
use tovana_ledger::{Queries as _, list_cold_read_keys, list_transfer_keys};
use tovana_protocol::base::{FinalizedBlock, Tag, Transaction, TransactionPosition, Txid};
use tovana_protocol::{
    BaseHeight, Digest, MAX_SEGMENT_OPERATIONS, NetworkId, Operation, Segment, merkle,
};
use tovana_settlement::{BlockRecord, LogId, SegmentOutline, Source};
use tovana_state::{Key, Tree};

use crate::{HeightResult, HistoryError, State};

/// Holds only blocks whose finality signature it has verified.
pub trait Archive: Send + Sync {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError>;
    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError>;
    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError>;
    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError>;
    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError>;

    /// Is called after [`HistoryError::MissingSegment`], and may block while the archive fetches
    /// the data. Returns whether it has arrived.
    fn wait_for_segments(&self, _log_root: &Digest) -> bool {
        false
    }

    /// Asks other nodes for the state after `height`, which this node has skipped. It may block for
    /// minutes, and returns only a state with the `expected` result.
    fn fetch_state(&self, _height: BaseHeight, _expected: HeightResult) -> Option<State> {
        None
    }
}

/// What a block hash commits to, down to the txids.
pub struct BlockOutline {
    /// The 80-byte Bitcoin header.
    pub header: Vec<u8>,
    pub txids: Vec<Txid>,
}

pub struct ArchivedSegment {
    pub segment: Segment,
    /// For each action, whether its signature is valid, if this node has already verified them.
    pub signature_verdicts: Option<Vec<bool>>,
}

/// The segments that are read together, in parallel.
const MAX_READ_AHEAD_SEGMENTS: u64 = 64;

/// Reads each segment once for all of its steps.
pub(crate) struct ArchiveSource<'a> {
    archive: &'a dyn Archive,
    network_id: NetworkId,
    /// Consecutive segments, from the current one on.
    segments: VecDeque<LoadedSegment>,
    /// How many more steps the caller will run, which limits the reading ahead.
    pub remaining_step_count: u64,
    /// The accounts of the segments that were read last, for the caller to take.
    pub upcoming_keys: Vec<Key>,
    /// Any version of the ledger. It only starts the reads of the cold records that operations need.
    ledger: Tree,
    last_position: Option<TransactionPosition>,
}

struct LoadedSegment {
    position: (LogId, u64),
    segment: Segment,
    /// For each operation, whether it is or skips an action with a valid signature.
    is_signed: Vec<bool>,
}

impl<'a> ArchiveSource<'a> {
    pub fn new(archive: &'a dyn Archive, ledger: &Tree) -> Self {
        Self {
            archive,
            network_id: ledger.get_config().network_id,
            segments: VecDeque::new(),
            remaining_step_count: 0,
            upcoming_keys: Vec::new(),
            ledger: ledger.clone(),
            last_position: None,
        }
    }

    fn load_segment(&mut self, log: &LogId, index: u64) -> Result<&LoadedSegment, HistoryError> {
        while self.segments.pop_front_if(|loaded| loaded.position != (*log, index)).is_some() {}
        if self.segments.is_empty() {
            let count = self.remaining_step_count / MAX_SEGMENT_OPERATIONS as u64;
            let end = log.segment_count.min(index + count.min(MAX_READ_AHEAD_SEGMENTS));
            let indexes = (index..end.max(index + 1)).into_par_iter();
            let results: Vec<_> = indexes.map(|index| self.read_segment(log, index)).collect();
            let mut results = results.into_iter();
            // The error of a later segment shows again if a step needs that segment.
            let first = results.next().transpose()?;
            self.upcoming_keys.clear();
            for (loaded, keys) in first.into_iter().chain(results.map_while(Result::ok)) {
                self.segments.push_back(loaded);
                self.upcoming_keys.extend(keys);
            }
        }
        Ok(&self.segments[0])
    }

    fn read_segment(
        &self,
        log: &LogId,
        index: u64,
    ) -> Result<(LoadedSegment, Vec<Key>), HistoryError> {
        let ArchivedSegment { segment, signature_verdicts } =
            self.archive.get_segment(log, index)?;
        let encoded = segment.get_operations().iter();
        let operations: Vec<_> = encoded.map(|bytes| Operation::decode(bytes).ok()).collect();
        let verify = |(index, operation): (usize, &Option<Operation>)| match operation {
            Some(Operation::Signed(action)) => match &signature_verdicts {
                Some(verdicts) => verdicts[index],
                None => action.verify_signature(&self.network_id),
            },
            Some(Operation::SkipAction(action)) => action.verify_signature(&self.network_id),
            _ => false,
        };
        // The stored verdicts cover no skipped action.
        let has_skip = operations.iter().any(|it| matches!(it, Some(Operation::SkipAction(_))));
        let is_signed = match signature_verdicts.is_some() && !has_skip {
            true => operations.iter().enumerate().map(verify).collect(),
            false => operations.par_iter().enumerate().map(verify).collect(),
        };
        let decoded = operations.iter().flatten();
        self.ledger.prefetch_cold_records(&list_cold_read_keys(decoded.clone()));
        let keys = list_transfer_keys(decoded);
        Ok((LoadedSegment { position: (*log, index), segment, is_signed }, keys))
    }
}

impl Source for ArchiveSource<'_> {
    type Error = HistoryError;

    fn read_transaction(
        &mut self,
        _: &BlockRecord,
        position: TransactionPosition,
    ) -> Result<Option<Transaction>, HistoryError> {
        let transaction = self.archive.get_transaction(position)?;
        if self.last_position.replace(position) != Some(position)
            && let Some(Tag::Operations(posted)) = Tag::from_transaction(&transaction)
        {
            let posted = posted.iter().take(MAX_SEGMENT_OPERATIONS);
            let operations = Vec::from_iter(posted.filter_map(|it| Operation::decode(it).ok()));
            self.ledger.prefetch_cold_records(&list_cold_read_keys(&operations));
        }
        Ok(Some(transaction))
    }

    fn read_outline(&mut self, log: &LogId, index: u64) -> Result<SegmentOutline, HistoryError> {
        Ok(match &self.load_segment(log, index)?.segment {
            Segment::Import(height) => SegmentOutline::Import(*height),
            Segment::Operations(operations) => {
                SegmentOutline::Operations { count: operations.len() as u32 }
            }
        })
    }

    fn read_operation(
        &mut self,
        log: &LogId,
        segment_index: u64,
        operation_index: u32,
    ) -> Result<(Vec<u8>, Option<bool>), HistoryError> {
        let (current, index) = (self.load_segment(log, segment_index)?, operation_index as usize);
        Ok((current.segment.get_operations()[index].clone(), Some(current.is_signed[index])))
    }
}
