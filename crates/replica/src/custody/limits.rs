//! When a watcher may take custody of a longer log, in an era with the seal.
//!
//! A watcher withholds its seal until the log in its custody has settled, and exits wait for that
//! seal. So it takes only a log that it can settle alone before the inclusion deadline.

use tovana_ledger::schedule;
use tovana_protocol::{BaseHeight, Parameters};
use tovana_state::ReadStore;

/// Why a watcher leaves a log to the custody of the operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CustodyLimit {
    /// One withheld checkpoint and one absence of the watcher could outlast the inclusion deadline.
    Deadline,
    /// The watcher could not post the unsettled data within `max_availability_delay`.
    UnsettledData,
    /// A checkpoint or a prefix ends with its committee, so each change that no checkpoint has yet
    /// would let a quorum add one more void.
    CommitteeChange,
}

/// Checks a log of `weight` against the schedule in `store`. `height` is the last final base block,
/// and `epoch_start` is the segment count at which the log's last committee took office.
///
/// The caller must also check that every pending checkpoint is a prefix of that log. Otherwise a
/// quorum could extend the log until the void, faster than the watcher posts it as a prefix.
pub fn check_custody_limits(
    store: &impl ReadStore,
    parameters: &Parameters,
    height: BaseHeight,
    weight: u64,
    epoch_start: u64,
) -> Result<(), CustodyLimit> {
    let deadline = schedule::get_inclusion_deadline(store, parameters);
    if deadline.count_blocks_since(height) < count_margin_blocks(parameters) {
        return Err(CustodyLimit::Deadline);
    }
    let unsettled_bytes = weight.saturating_sub(schedule::get_settled_position(store).weight);
    if unsettled_bytes > parameters.get_max_solo_posted_bytes() {
        return Err(CustodyLimit::UnsettledData);
    }
    if schedule::get_admitted_position(store).log.get_leaf_count() < epoch_start {
        return Err(CustodyLimit::CommitteeChange);
    }
    Ok(())
}

/// Covers an absence, a checkpoint that becomes void, and the seal: 1,740 blocks by default. With
/// shorter windows, it still leaves an ordinary checkpoint the time to settle.
fn count_margin_blocks(parameters: &Parameters) -> u32 {
    let &Parameters { availability_window, max_availability_delay, .. } = parameters;
    let void_blocks = availability_window + max_availability_delay;
    (void_blocks + parameters.get_seal_margin())
        .min(parameters.inclusion_timeout.saturating_sub(availability_window / 4 * 5))
}
