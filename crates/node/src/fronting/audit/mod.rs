//! Decides which withdrawals of the replica's log are certain to settle.
//!
//! Settlement reaches the replica's state at the end of a pending checkpoint if:
//!
//! 1. the two had the same state at the end of some settled checkpoint;
//! 2. each checkpoint since then has the replica's log, and declares its true size and imports. A
//!    false size makes settlement skip operations, and a false height makes it skip or add imports;
//! 3. the checkpoint settles before forced progress starts, and is not void.
//!
//! The first condition is checked by the roots of the states, and a stored cursor carries it through
//! the second. So a peer's forged snapshot, or a false checkpoint that settled while this node was
//! down, suspends fronting until the two states are equal again.

#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tovana_guard::NodeKind;
use tovana_guard::settlement::list_solo_postable;
use tovana_guard::settlement::log_audit::weigh_postable_segment;
use tovana_guard::side_chain::LogId;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord, Progress};
use tovana_protocol::{BaseHeight, Digest, Genesis, Header, Segment};
use tovana_replica::{AuditCursor, Lineage, StoreError};
use tovana_state::Tree;

use super::samples::Samples;

/// What the guard's settlement tells the replica process after each final base block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SettlementSummary {
    pub progress: Progress,
    ledger_root: Digest,
    /// Those that are pending, oldest first.
    checkpoints: Vec<CheckpointRecord>,
    /// How many of `checkpoints` meet the third condition, even if this node alone posts their data.
    timely_count: usize,
}

impl SettlementSummary {
    pub fn from_stores(records: &Tree, ledger: &Tree, genesis: &Genesis) -> Self {
        let progress = schedule::get_progress(records);
        let parameters = schedule::get_config(records, ledger).parameters;
        let checkpoints: Vec<_> = schedule::list_pending_checkpoints(records).collect();
        // This header adds no data, so the check is about the admitted checkpoints alone.
        let header = Header::from_genesis(genesis);
        let has_margin = schedule::check_receipts_allowed(records, &parameters, &header).is_ok();
        // Anyone can demand data. That only counts once less than `max_availability_delay` is left.
        let is_timely = |checkpoint: &CheckpointRecord| {
            let is_demanded = matches!(checkpoint.availability, Availability::Demanded { .. });
            has_margin
                && !(is_demanded && progress.height >= checkpoint.get_window_end(&parameters))
        };
        let postable = list_solo_postable(records, &parameters, NodeKind::Operator);
        Self {
            progress,
            ledger_root: ledger.compute_root(),
            timely_count: postable.take_while(is_timely).count(),
            checkpoints,
        }
    }
}

/// The replica's log.
pub(super) trait OwnLog {
    fn has_prefix(&self, log: LogId) -> Result<bool, StoreError>;

    fn read_segment(&self, index: u64) -> Result<Option<Segment>, StoreError>;
}

/// The end of the newest checkpoint that meets all three conditions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Coverage {
    pub lineage: Lineage,
    pub log: LogId,
    /// It holds every pending withdrawal with a lower sequence.
    pub withdrawal_count: u64,
    pub imported_height: BaseHeight,
    /// The settled height at which the conditions held.
    pub height: BaseHeight,
}

/// Why the newest pending checkpoint is not covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Suspension {
    #[error("the replica's state is not known to equal the settled ledger")]
    UnknownState,
    #[error("checkpoint {0} is not of the replica's log, or the replica is behind it")]
    OtherLog(u64),
    #[error("checkpoint {0} declares a false size or base height, or its data cannot be posted")]
    FalseCheckpoint(u64),
    #[error("forced progress is near, demanded data is overdue, or one node could not post it all")]
    NotTimely,
}

pub(super) struct Audit {
    pub cursor: Option<AuditCursor>,
    /// The last checkpoint that was found to be false, so that its segments are read only once.
    false_index: Option<u64>,
}

impl Audit {
    pub fn new(cursor: Option<AuditCursor>) -> Self {
        Self { cursor, false_index: None }
    }

    /// Returns the covered part of the log, and the reason if a later checkpoint is not covered.
    pub fn process_summary(
        &mut self,
        summary: &SettlementSummary,
        samples: &Mutex<Samples>,
        log: &impl OwnLog,
    ) -> Result<(Option<Coverage>, Option<Suspension>), StoreError> {
        let Some(first) = summary.checkpoints.first() else { return Ok((None, None)) };
        let Some(mut cursor) = self.find_cursor(summary, first, &samples.lock()) else {
            return Ok((None, Some(Suspension::UnknownState)));
        };
        let (mut imported_height, mut last) = (summary.progress.covered_height, None);
        let mut suspension = None;
        for (offset, checkpoint) in summary.checkpoints.iter().enumerate() {
            if checkpoint.index == cursor.next_index {
                suspension = self.check_checkpoint(checkpoint, imported_height, log)?.err();
                cursor.next_index += u64::from(suspension.is_none());
            }
            suspension =
                suspension.or((offset >= summary.timely_count).then_some(Suspension::NotTimely));
            if suspension.is_some() {
                break;
            }
            imported_height = imported_height.max(checkpoint.imported_height);
            last = Some(checkpoint);
        }
        self.cursor = Some(cursor);
        let Some(last) = last else { return Ok((None, suspension)) };

        // The replica may have rolled back or taken a snapshot since any of this was checked.
        let (origin, withdrawal_count) = {
            let samples = samples.lock();
            (samples.get_origin(), samples.count_withdrawals(last.segment_count))
        };
        match origin {
            Some((lineage, sampled_log))
                if lineage == cursor.lineage
                    && log.has_prefix(sampled_log)?
                    && log.has_prefix(last.into())? =>
            {
                let (log, height) = (last.into(), summary.progress.height);
                let coverage = Coverage { lineage, log, withdrawal_count, imported_height, height };
                Ok((Some(coverage), suspension))
            }
            _ => Ok((None, Some(Suspension::OtherLog(last.index)))),
        }
    }

    /// Returns a cursor at or after `first`, if the first condition holds.
    fn find_cursor(
        &self,
        summary: &SettlementSummary,
        first: &CheckpointRecord,
        samples: &Samples,
    ) -> Option<AuditCursor> {
        let (lineage, _) = samples.get_origin()?;
        if lineage.resumed_at != summary.progress.resumed_at {
            return None;
        }
        let start_count = first.get_segment_range().start;
        let has_equal_state = (start_count == 0 && lineage == Lineage::default())
            || samples.find_tree_root(start_count) == Some(summary.ledger_root);
        (self.cursor.filter(|it| it.lineage == lineage && it.next_index >= first.index))
            .or(has_equal_state.then_some(AuditCursor { lineage, next_index: first.index }))
    }

    /// Checks the second condition. The previous checkpoints import up to `previous_height`.
    fn check_checkpoint(
        &mut self,
        checkpoint: &CheckpointRecord,
        previous_height: BaseHeight,
        log: &impl OwnLog,
    ) -> Result<Result<(), Suspension>, StoreError> {
        let index = checkpoint.index;
        if self.false_index == Some(index) {
            return Ok(Err(Suspension::FalseCheckpoint(index)));
        }
        if !log.has_prefix(checkpoint.into())? {
            return Ok(Err(Suspension::OtherLog(index)));
        }
        let (mut weight, mut height) = (Some(0), previous_height);
        for segment_index in checkpoint.get_segment_range() {
            let Some(segment) = log.read_segment(segment_index)? else {
                return Ok(Err(Suspension::OtherLog(index)));
            };
            weight = weight.and_then(|sum| Some(sum + weigh_postable_segment(&segment)?));
            if segment == Segment::Import(height.next()) {
                height = height.next();
            }
        }
        // A rollback may have replaced the segments while they were read.
        if !log.has_prefix(checkpoint.into())? {
            return Ok(Err(Suspension::OtherLog(index)));
        }
        // After forced progress, settlement may have imported more than the log of a checkpoint.
        let declared =
            (Some(checkpoint.get_data_weight()), checkpoint.imported_height.max(previous_height));
        if declared != (weight, height) {
            self.false_index = Some(index);
            return Ok(Err(Suspension::FalseCheckpoint(index)));
        }
        Ok(Ok(()))
    }
}
