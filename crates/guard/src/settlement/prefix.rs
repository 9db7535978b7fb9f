//! Decides which prefix of a demanded checkpoint this node names and posts. It performs no I/O.
//!
//! If the checkpoint becomes void, its longest posted prefix settles in its place. So a block that
//! no honest node holds keeps no earlier receipt from settling.

use tovana_ledger::schedule::{self, Availability, CheckpointRecord};
use tovana_protocol::Parameters;
use tovana_state::ReadStore;

use super::{Duty, get_round_blocks};

/// What a node knows besides the schedule.
#[derive(Clone, Copy)]
pub struct PrefixPlanner {
    pub duty: Duty,
    /// The length of the longest log for which the node has signed custody.
    pub custody_count: u64,
    /// Whether a quorum is extending the node's log, and so will checkpoint it again after a void.
    pub has_live_quorum: bool,
}

/// Which of the node's two processes have the data of a checkpoint.
#[derive(Clone, Copy)]
pub struct DataStatus {
    /// Whether the guard has stored it.
    pub is_stored: bool,
    /// If false, the guard may treat the checkpoint as a fork, and post none of it.
    pub is_in_replica: bool,
}

impl PrefixPlanner {
    /// Returns the greatest length of the prefix to post for `checkpoint`, if one is needed.
    ///
    /// The log in custody comes first, because only that is known to be small enough for one node
    /// to post. Any later blocks may have receipts under the custody of others.
    pub fn select_max_count(
        &self,
        records: &impl ReadStore,
        parameters: &Parameters,
        checkpoint: &CheckpointRecord,
        DataStatus { is_stored, is_in_replica }: DataStatus,
    ) -> Option<u64> {
        let is_demanded = matches!(checkpoint.availability, Availability::Demanded { .. });
        if !is_demanded || !self.is_on_duty(records, parameters, checkpoint) {
            return None;
        }
        let (posted_count, max_count) =
            (count_posted_segments(records, checkpoint), checkpoint.segment_count - 1);
        // Only the data in custody is measured, so a longer checkpoint may take any time to post.
        let is_postable =
            is_stored && is_in_replica && checkpoint.segment_count <= self.custody_count;
        let custody_count = self.custody_count.min(max_count);
        if !is_postable && custody_count > posted_count {
            return Some(custody_count);
        }
        (!is_stored && !self.has_live_quorum && posted_count < max_count).then_some(max_count)
    }

    /// A watcher starts at once, because it may then be away until the void. Operators take turns
    /// once the data is overdue.
    fn is_on_duty(
        &self,
        records: &impl ReadStore,
        parameters: &Parameters,
        checkpoint: &CheckpointRecord,
    ) -> bool {
        let height = schedule::get_progress(records).height;
        let late_blocks = height.0.checked_sub(checkpoint.get_window_end(parameters).0);
        let is_own_turn = late_blocks.is_some_and(|late_blocks| {
            self.duty.is_on_duty(checkpoint.index, late_blocks / get_round_blocks(parameters))
        });
        !self.duty.has_rank() || (is_own_turn && !self.has_live_quorum)
    }
}

/// Returns the length of the log that settles if `checkpoint` becomes void now.
pub fn count_posted_segments(records: &impl ReadStore, checkpoint: &CheckpointRecord) -> u64 {
    schedule::get_longest_posted_prefix(records, checkpoint.index)
        .map_or(checkpoint.get_segment_range().start, |prefix| prefix.segment_count)
}
