//! Compares what certified headers state about a log with the log's own segments.
//!
//! A node's plan to settle its log rests on the stated roots and sizes. If all are true, the plan
//! works. If one is false, a quorum has certified it, which proves that quorum faulty.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule::{self, MAX_POST_BYTES, MAX_POST_OPERATIONS, SEGMENT_WEIGHT};
use tovana_protocol::{Header, Segment};
use tovana_settlement::LogId;
use tovana_state::ReadStore;

/// A log with the weight that a certified header states for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEnd {
    pub log: LogId,
    pub weight: u64,
}

/// The segments between two certified headers. It may have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogIncrement {
    pub start: LogEnd,
    pub end: LogEnd,
}

impl From<&Header> for LogEnd {
    fn from(header: &Header) -> Self {
        let log = LogId { root: header.log_root, segment_count: header.segment_count };
        Self { log, weight: schedule::weigh_log(header) }
    }
}

impl LogIncrement {
    pub fn get_segment_range(&self) -> Range<u64> {
        self.start.log.segment_count..self.end.log.segment_count
    }

    /// `weight` is the sum of [`weigh_postable_segment`] over the increment's segments.
    pub fn has_weight(&self, weight: Option<u64>) -> bool {
        weight.and_then(|weight| self.start.weight.checked_add(weight)) == Some(self.end.weight)
    }
}

/// Returns `None` if no post can hold `segment`, or if its operations are so short that they fill a
/// post before its bytes do. Honest operators vote for neither, because such operations fail.
pub fn weigh_postable_segment(segment: &Segment) -> Option<u64> {
    let byte_count = segment.count_bytes();
    let min_byte_count = segment.get_operations().len() * (MAX_POST_BYTES / MAX_POST_OPERATIONS);
    (segment.check_limits().is_ok() && byte_count >= min_byte_count)
        .then_some(SEGMENT_WEIGHT + byte_count as u64)
}

/// Lists the increments from the settled log, through each pending checkpoint that is no longer
/// than `custody`, to `custody`. A longer checkpoint does not matter, because a prefix replaces it.
pub fn list_increments(records: &impl ReadStore, custody: LogEnd) -> Vec<LogIncrement> {
    let settled = schedule::get_settled_position(records);
    let log =
        LogId { root: settled.log.compute_root(), segment_count: settled.log.get_leaf_count() };
    let pending = schedule::list_pending_checkpoints(records)
        .take_while(|checkpoint| checkpoint.segment_count <= custody.log.segment_count)
        .map(|checkpoint| LogEnd { log: LogId::from(&checkpoint), weight: checkpoint.weight });
    let mut start = LogEnd { log, weight: settled.weight };
    (pending.chain([custody]))
        .map(|end| LogIncrement { start: std::mem::replace(&mut start, end), end })
        .collect()
}
