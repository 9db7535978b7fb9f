//! Decides when a state moves its cold records to disk. No result depends on it.

use tovana_protocol::BaseHeight;
use tovana_state::Tree;

use super::History;
use crate::{HistoryError, Position, State};

/// A replay may evict after this many steps.
const STEPS_PER_REPLAY_STRIDE: u64 = 1 << 20;
const MAX_HEIGHTS_PER_REPLAY_STRIDE: usize = 1 << 14;

impl History {
    /// Evicts from the next head, unless its files are ahead of it, as they are after a restart.
    pub(super) fn evict_from_head(&self, state: &mut State) {
        self.record_eviction(state.update_trees(Tree::evict_cold_records));
    }

    /// Makes the snapshots of the next head deltas over the newest files.
    pub(super) fn prepare_snapshot(&self, state: &mut State) {
        self.record_eviction(state.update_trees(|tree| {
            tree.adopt_evictions()?;
            tree.evict_cold_records()?;
            tree.retain_cold_files()
        }));
    }

    /// Prepares the snapshot of a head that descends from a peer's state. Retaining its own files
    /// would keep a copy of all cold records for each such head.
    pub(super) fn prepare_foreign_snapshot(&self, state: &mut State) {
        let head = self.get_head();
        let result = (state.get_trees_mut().into_iter().zip(head.get_trees()))
            .try_for_each(|(tree, previous)| tree.continue_cold_files(previous));
        match result {
            Ok(()) => self.prepare_snapshot(state),
            result => self.record_eviction(result),
        }
    }

    pub(super) fn evict_from_replay(&self, state: &mut State) {
        if let Err(error) = state.update_trees(Tree::evict_replayed_records) {
            tracing::warn!("{}", HistoryError::from_cold_write(error));
        }
    }

    /// Settlement goes on with records that it cannot write, and the next scrub reports that.
    fn record_eviction(&self, result: std::io::Result<()>) {
        *self.last_eviction_error.lock() = result.err().map(Into::into);
    }

    /// Returns the position up to which a replay from `start` to `target` runs without an eviction.
    pub(super) fn find_stride_end(&self, start: BaseHeight, target: Position) -> Position {
        let (mut step_count, mut height_count) = (0, 0);
        let is_last = |height: &BaseHeight| {
            step_count += self.results.get(*height).map_or(0, |result| result.step_count);
            height_count += 1;
            step_count >= STEPS_PER_REPLAY_STRIDE || height_count >= MAX_HEIGHTS_PER_REPLAY_STRIDE
        };
        (start.next().0..target.height.0)
            .map(BaseHeight)
            .find(is_last)
            .map_or(target, Position::at_end)
    }
}
