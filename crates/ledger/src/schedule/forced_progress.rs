//! Forced progress: settlement imports base blocks by itself when no settled checkpoint does.
//!
//! From era 3 on, it also needs a seal. The idle deadline counts as that of an operation that
//! was posted `inclusion_timeout` before it.
//!
//! A header's `base_height` is only the quorum's statement. So settlement also imports up to that
//! height once the checkpoint has settled, which does nothing if the statement was true.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::{BaseHeight, Parameters};
use tovana_state::{ReadStore, Store};

use super::records::{RecordKey, Schedule};

pub const MAX_FORCED_IMPORTS_PER_HEIGHT: u32 = 64;
/// A block with no posted operation is forced after this many inclusion timeouts. That bounds the
/// backlog in front of an operation that is posted later.
const IDLE_TIMEOUT_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Mode {
    #[default]
    Normal,
    /// Imports follow the base tip.
    Forced { since: BaseHeight },
    /// A quorum is back. Imports continue up to the block that holds its resumption.
    Resuming { until: BaseHeight },
}

/// Whether an operation on the base ledger has started `inclusion_timeout`.
pub fn has_posted_operation(store: &impl ReadStore) -> bool {
    !Schedule::load(store).posted_heights.to_range().is_empty()
}

/// Returns the height from which forced progress is due unless a checkpoint settles first, whether
/// or not it is sealed.
pub fn get_inclusion_deadline(store: &impl ReadStore, parameters: &Parameters) -> BaseHeight {
    Schedule::load(store).get_inclusion_deadline(store, parameters)
}

pub(super) fn record_posted_operation(store: &mut impl Store, height: BaseHeight) {
    let mut schedule = Schedule::load(store);
    if schedule.last_posted_height < height {
        store.put(RecordKey::PostedHeight(schedule.posted_heights.end).to_key(), &height);
        schedule.posted_heights.end += 1;
        schedule.last_posted_height = height;
        schedule.save(store);
    }
}

impl Schedule {
    pub(super) fn remove_covered_heights(&mut self, store: &mut impl Store) {
        while self
            .get_oldest_posted_height(store)
            .is_some_and(|posted| posted <= self.progress.covered_height)
        {
            store.remove(&RecordKey::PostedHeight(self.posted_heights.start).to_key());
            self.posted_heights.start += 1;
        }
    }

    /// Starts forced progress if it is due, and returns the last block that this height may force.
    pub(super) fn advance_forced_progress(
        &mut self,
        store: &impl ReadStore,
        parameters: &Parameters,
    ) -> BaseHeight {
        let is_due = self.progress.height >= self.get_inclusion_deadline(store, parameters)
            && self.find_unsealed_height(store, parameters).is_none();
        let progress = &mut self.progress;
        // A quorum can make a resumption outlast the deadline of an operation that follows it.
        if !matches!(progress.mode, Mode::Forced { .. }) && is_due {
            progress.mode = Mode::Forced { since: progress.height };
        }
        progress.covered_height = progress.covered_height.max(match progress.mode {
            Mode::Normal => BaseHeight(0),
            Mode::Forced { .. } => BaseHeight(progress.height.0 - 1),
            Mode::Resuming { until } => until,
        });
        let reachable_height = progress.forced_height.add_blocks(MAX_FORCED_IMPORTS_PER_HEIGHT);
        progress.covered_height.min(reachable_height)
    }

    /// Ends forced progress if the imports have reached a resumption.
    pub(super) fn complete_resumption(&mut self) {
        let progress = &mut self.progress;
        if matches!(progress.mode, Mode::Resuming { until } if progress.forced_height >= until) {
            progress.mode = Mode::Normal;
            progress.resumed_at = Some(progress.height);
        }
    }

    /// A checkpoint is a resumption if its quorum has seen forced progress begin.
    pub(super) fn observe_resumption(&mut self, imported_height: BaseHeight) {
        if matches!(self.progress.mode, Mode::Forced { since } if imported_height >= since) {
            self.progress.mode = Mode::Resuming { until: self.progress.height };
        }
    }

    pub(super) fn get_inclusion_deadline(
        &self,
        store: &impl ReadStore,
        parameters: &Parameters,
    ) -> BaseHeight {
        let timeout = parameters.inclusion_timeout;
        let idle_deadline = self.progress.covered_height.add_blocks(IDLE_TIMEOUT_FACTOR * timeout);
        self.get_oldest_posted_height(store)
            .map_or(idle_deadline, |posted| idle_deadline.min(posted.add_blocks(timeout)))
    }

    fn get_oldest_posted_height(&self, store: &impl ReadStore) -> Option<BaseHeight> {
        store.get(&RecordKey::PostedHeight(self.posted_heights.start).to_key())
    }
}
