//! Atomic writes to the log.

use std::sync::Arc;

use fjall::{OwnedWriteBatch, PersistMode};
use tovana_api::CommitteeChange;
use tovana_protocol::{encode, merkle};

use super::log::{GAP_KEY, HEAD_KEY, build_node_key, build_takeover_key};
use super::operation_offset::{OPERATION_OFFSET_KEY, OperationOffset};
use super::{Gap, HeaderRecord, Log, TakeoverStart};
use crate::StoreError;
use crate::segment::{CheckedSegment, HashedSegment};

/// Receipts and the index read these without the disk, and without hashing them again.
const CACHED_SEGMENTS: usize = 320;

/// A certified header, and the segments between the previous one and it.
pub struct Commit {
    pub record: HeaderRecord,
    pub segments: Vec<Arc<CheckedSegment>>,
}

/// Survives a crash of the process once it is written, and a power loss after [`Log::sync`].
pub struct LogBatch<'a> {
    log: &'a Log,
    batch: OwnedWriteBatch,
    segments: Vec<(u64, Arc<HashedSegment>)>,
    segment_count: Option<u64>,
    gap: Option<Option<Gap>>,
    operation_offset: Option<Option<OperationOffset>>,
}

impl<'a> LogBatch<'a> {
    pub fn new(log: &'a Log) -> Self {
        let batch = log.database.batch().durability(Some(PersistMode::Buffer));
        Self {
            log,
            batch,
            segments: Vec::new(),
            segment_count: None,
            gap: None,
            operation_offset: None,
        }
    }

    /// Inserts `commits` after the segments that `accumulator` covers.
    pub fn insert_commits(&mut self, mut accumulator: merkle::Accumulator, commits: &[Commit]) {
        for Commit { record, segments } in commits.iter().filter(|it| !it.segments.is_empty()) {
            self.insert_segments(&mut accumulator, segments);
            self.insert_header(record);
        }
    }

    /// Appends `segments` to `accumulator`. No reader reaches those beyond the head.
    pub fn insert_segments(
        &mut self,
        accumulator: &mut merkle::Accumulator,
        segments: &[Arc<CheckedSegment>],
    ) {
        let (log, batch) = (self.log, &mut self.batch);
        for segment in segments {
            let (index, hashed) = (accumulator.get_leaf_count(), &segment.hashed);
            batch.insert(&log.segments, index.to_be_bytes(), encode(&hashed.segment));
            if segment.operations.contains(&None) {
                batch.insert(&log.metadata, index.to_be_bytes(), []);
            }
            for (level, node) in (0..).zip(accumulator.list_completed_subtrees(hashed.digest)) {
                batch.insert(&log.nodes, build_node_key(level, index >> level), node.0);
            }
            accumulator.append(hashed.digest);
            self.segments.push((index, Arc::clone(hashed)));
        }
    }

    /// `record` must be the first with its segment count.
    pub fn insert_header(&mut self, record: &HeaderRecord) {
        let segment_count = record.certified.header.segment_count;
        self.batch.insert(&self.log.headers, segment_count.to_be_bytes(), encode(record));
    }

    pub fn insert_takeover(&mut self, epoch: u64, start: &TakeoverStart) {
        self.batch.insert(&self.log.metadata, build_takeover_key(epoch), encode(start));
    }

    /// Stores what the proofs of later segments need from the ones that `accumulator` covers.
    pub fn insert_peaks(&mut self, accumulator: &merkle::Accumulator) {
        for (level, peak) in accumulator.list_peaks().into_iter().flatten() {
            let index = (accumulator.get_leaf_count() >> level) - 1;
            self.batch.insert(&self.log.nodes, build_node_key(level, index), peak.0);
        }
    }

    pub fn insert_committee_change(&mut self, change: &CommitteeChange) {
        let epoch = change.certified_header.header.epoch;
        self.batch.insert(&self.log.epochs, epoch.to_be_bytes(), encode(change));
    }

    pub fn set_head(&mut self, record: &HeaderRecord) {
        self.batch.insert(&self.log.metadata, HEAD_KEY, encode(record));
        self.segment_count = Some(record.certified.header.segment_count);
    }

    pub fn set_gap(&mut self, gap: Option<Gap>) {
        match &gap {
            Some(gap) => self.batch.insert(&self.log.metadata, GAP_KEY, encode(gap)),
            None => self.batch.remove(&self.log.metadata, GAP_KEY),
        }
        self.gap = Some(gap);
    }

    pub fn set_operation_offset(&mut self, offset: Option<OperationOffset>) {
        match &offset {
            Some(offset) => {
                self.batch.insert(&self.log.metadata, OPERATION_OFFSET_KEY, encode(offset))
            }
            None => self.batch.remove(&self.log.metadata, OPERATION_OFFSET_KEY),
        }
        self.operation_offset = Some(offset);
    }

    pub fn write(self) -> Result<(), StoreError> {
        self.log.continuity.commit_batch(self.batch)?;
        if let Some(offset) = self.operation_offset {
            *self.log.operation_offset.write() = offset;
        }
        if self.segment_count.is_some() {
            let mut recent = self.log.recent_segments.write();
            recent.extend(self.segments);
            let excess = recent.len().saturating_sub(CACHED_SEGMENTS);
            recent.drain(..excess);
        }
        self.log.extent.send_modify(|extent| {
            extent.segment_count = self.segment_count.unwrap_or(extent.segment_count);
            if let Some(gap) = self.gap {
                extent.gap = gap;
            }
        });
        Ok(())
    }
}
