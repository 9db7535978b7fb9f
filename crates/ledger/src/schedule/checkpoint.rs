//! Admitting, settling and voiding checkpoints.

use core::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Checkpoint, OutputKey};
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{Address, BaseHeight, Digest, Header, Parameters, SideHeight, Signature};
use tovana_state::{ReadStore, Store};

use super::meter::Meter;
use super::records::{RecordKey, Schedule};
use super::{BlockContext, MAX_POST_BYTES, MAX_POST_SEGMENTS, ScheduleError};

/// Each segment also counts for its share of a post, so that small segments are not underweighted.
pub const SEGMENT_WEIGHT: u64 = (MAX_POST_BYTES / MAX_POST_SEGMENTS) as u64;
/// If settlement is not metered, a larger checkpoint carries over to the next base height.
pub const MAX_SEGMENTS_PER_HEIGHT: u64 = 1 << 16;
/// Bounds the work of one demand and of one voiding.
const MAX_PENDING_CHECKPOINTS: u64 = 4_096;

/// The side chain as of one certified header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub log: Accumulator,
    /// The base block space, in bytes, that posting the whole log would take.
    pub weight: u64,
    pub side_height: SideHeight,
    pub next_committee: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Availability {
    NotDemanded,
    /// `missing_count` segments have yet to be posted.
    Demanded {
        missing_count: u64,
    },
    Posted,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointRecord {
    pub index: u64,
    /// The base block that contains the checkpoint.
    pub height: BaseHeight,
    /// The end of the previous checkpoint.
    pub start: LogPosition,
    pub segment_count: u64,
    pub log_root: Digest,
    pub weight: u64,
    /// The last base block that the header says it imports.
    pub imported_height: BaseHeight,
    pub poster_key: OutputKey,
    pub availability: Availability,
}

pub(super) enum Status {
    Waiting,
    Due,
    Void,
}

impl CheckpointRecord {
    pub fn get_segment_range(&self) -> Range<u64> {
        self.start.log.get_leaf_count()..self.segment_count
    }

    /// The base block space that the checkpoint's data takes, if its header is truthful.
    pub fn get_data_weight(&self) -> u64 {
        self.weight - self.start.weight
    }

    /// The first height at which the checkpoint needs no attestations, and cannot be demanded.
    pub fn get_window_end(&self, parameters: &Parameters) -> BaseHeight {
        self.height.add_blocks(parameters.availability_window)
    }

    /// The last height at which demanded data can be posted.
    pub fn get_posting_deadline(&self, parameters: &Parameters) -> BaseHeight {
        self.get_window_end(parameters).add_blocks(parameters.max_availability_delay)
    }

    /// The checkpoints below index `early_end` do not wait for the end of their window.
    pub(super) fn get_status(
        &self,
        parameters: &Parameters,
        height: BaseHeight,
        early_end: u64,
    ) -> Status {
        match self.availability {
            Availability::Demanded { .. } if height > self.get_posting_deadline(parameters) => {
                Status::Void
            }
            Availability::Demanded { .. } => Status::Waiting,
            _ if height >= self.get_window_end(parameters) || self.index < early_end => Status::Due,
            _ => Status::Waiting,
        }
    }

    /// A metered schedule also returns void checkpoints.
    pub(super) fn load(store: &impl ReadStore, index: u64) -> Option<Self> {
        store.get(&RecordKey::Checkpoint(index).to_key())
    }

    pub(super) fn save(&self, store: &mut impl Store) {
        store.put(RecordKey::Checkpoint(self.index).to_key(), self);
    }
}

/// Returns the [`LogPosition::weight`] that `header` declares.
pub fn weigh_log(header: &Header) -> u64 {
    header.byte_count.saturating_add(header.segment_count.saturating_mul(SEGMENT_WEIGHT))
}

pub(super) fn admit(
    store: &mut impl Store,
    block: &BlockContext,
    checkpoint: &Checkpoint,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let mut schedule = Schedule::load(store);
    let end = schedule.check_checkpoint(store, block, checkpoint)?;
    let certified = &checkpoint.certified_header;
    let last_index = schedule.checkpoints.to_range().next_back();
    let previous = last_index
        .filter(|_| schedule.rules.admits_racing_checkpoints())
        .and_then(|index| CheckpointRecord::load(store, index));
    // With no check of the prefix, anyone could otherwise replay a long fork that was abandoned.
    if previous.as_ref().is_some_and(|it| it.imported_height > certified.header.base_height) {
        return Err(ScheduleError::NotAnExtension {
            segment_count: certified.header.segment_count,
        });
    }
    certified.verify_with(block.network_id, &checkpoint.committee, verify_signature)?;

    // The checkpoints of one block share a window, so a longer one replaces the previous one.
    let replaced = previous.filter(|previous| previous.height == block.height);
    let (index, start) = match &replaced {
        Some(replaced) => (replaced.index, replaced.start.clone()),
        None => (schedule.checkpoints.end, schedule.admitted),
    };
    let record = CheckpointRecord {
        index,
        height: block.height,
        segment_count: certified.header.segment_count,
        log_root: certified.header.log_root,
        weight: end.weight,
        imported_height: certified.header.base_height,
        poster_key: checkpoint.poster_key,
        availability: Availability::NotDemanded,
        start,
    };
    record.save(store);
    schedule.admitted = end;
    schedule.checkpoints.end = index + 1;
    schedule.last_checkpoint_height = block.height;
    schedule.observe_resumption(record.imported_height);
    schedule.save(store);
    if let Some(mut meter) = Meter::load(store) {
        meter.charge_checkpoint(&schedule, store, block.parameters, &record, replaced.as_ref());
        meter.save(store);
    }
    Ok(())
}

impl Schedule {
    /// Checks everything but the votes, and returns where the checkpoint ends.
    fn check_checkpoint(
        &self,
        store: &impl ReadStore,
        block: &BlockContext,
        checkpoint: &Checkpoint,
    ) -> Result<LogPosition, ScheduleError> {
        if self.last_checkpoint_height == block.height && !self.rules.admits_racing_checkpoints() {
            return Err(ScheduleError::SecondCheckpoint(block.height));
        }
        if self.checkpoints.end - self.checkpoints.start >= MAX_PENDING_CHECKPOINTS {
            return Err(ScheduleError::TooManyCheckpoints(MAX_PENDING_CHECKPOINTS));
        }
        self.check_header(store, block, &self.admitted, checkpoint)
    }

    /// Checks that the header of `checkpoint` can follow `start`, and returns where it ends.
    pub(super) fn check_header(
        &self,
        store: &impl ReadStore,
        block: &BlockContext,
        start: &LogPosition,
        checkpoint: &Checkpoint,
    ) -> Result<LogPosition, ScheduleError> {
        let header = &checkpoint.certified_header.header;
        Self::check_committee(store, block, start, checkpoint)?;
        if header.base_height >= block.height {
            return Err(ScheduleError::FutureImport(header.base_height));
        }
        let (segment_count, weight) = (header.segment_count, weigh_log(header));
        // A poster cannot know which checkpoint will precede its own. So era 2 checks the prefix
        // with the data: a log with another prefix cannot be posted, and a demand voids it.
        let admits_races = self.rules.admits_racing_checkpoints();
        let prefix = if admits_races { &Accumulator::default() } else { &start.log };
        let log = (checkpoint.extension.apply(prefix, segment_count))
            .filter(|log| log.compute_root() == header.log_root)
            .filter(|_| segment_count > start.log.get_leaf_count() && weight > start.weight)
            .ok_or(ScheduleError::NotAnExtension { segment_count })?;
        let byte_count = weight - self.settled_weight;
        let limit = block.parameters.get_max_unsettled_bytes();
        if byte_count > limit {
            return Err(ScheduleError::TooMuchUnsettledData { byte_count, limit });
        }
        let (side_height, next_committee) = (header.height, header.next_committee);
        Ok(LogPosition { log, weight, side_height, next_committee })
    }

    /// Settles or voids the oldest pending checkpoint if it is due. At most one settles at a
    /// height, which is also the rate at which they are admitted.
    pub(super) fn advance_first_checkpoint(
        &mut self,
        store: &mut impl Store,
        parameters: &Parameters,
    ) {
        let Some(checkpoint) = CheckpointRecord::load(store, self.checkpoints.start) else {
            return;
        };
        let reachable_count = self.progress.segment_count + MAX_SEGMENTS_PER_HEIGHT;
        match checkpoint.get_status(parameters, self.progress.height, 0) {
            Status::Waiting => {}
            Status::Due if reachable_count < checkpoint.segment_count => {
                self.progress.segment_count = reachable_count;
            }
            Status::Due => self.settle_checkpoint(store, &checkpoint),
            Status::Void => {
                self.admitted = checkpoint.start;
                self.remove_checkpoints(store, self.checkpoints.end);
            }
        }
    }

    pub(super) fn settle_checkpoint(
        &mut self,
        store: &mut impl Store,
        checkpoint: &CheckpointRecord,
    ) {
        self.progress.segment_count = checkpoint.segment_count;
        self.progress.covered_height = self.progress.covered_height.max(checkpoint.imported_height);
        self.settled_weight = checkpoint.weight;
        self.remove_checkpoints(store, checkpoint.index + 1);
    }

    fn remove_checkpoints(&mut self, store: &mut impl Store, end_index: u64) {
        for index in self.checkpoints.start..end_index {
            store.remove(&RecordKey::Checkpoint(index).to_key());
        }
        self.checkpoints.start = end_index;
    }
}
