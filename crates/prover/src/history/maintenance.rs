//! Background work, which keeps moves and restarts quick. No result depends on it.

use parking_lot::Mutex;
use tovana_protocol::BaseHeight;

use super::{History, MAX_CONCURRENT_REPLAYS};
use crate::snapshots::{Kind, SnapshotId};
use crate::{HistoryError, Position, State};

/// A disputed state is saved if it is this fraction of the snapshot interval past any snapshot.
const DISPUTED_INTERVAL_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct Maintenance {
    /// The highest height of a verdict that a game has read.
    verdict_height: Mutex<Option<BaseHeight>>,
    /// Oldest first.
    unsaved_disputed_states: Mutex<Vec<State>>,
    /// Every height up to this state's has a result.
    last_recomputed_state: Mutex<Option<State>>,
    last_scrubbed_snapshot: Mutex<Option<SnapshotId>>,
}

impl History {
    /// Saves what the running games would have to replay after a restart. Calls must not overlap.
    pub fn save_move_cache(&self) -> Result<(), HistoryError> {
        let head = self.get_head();
        self.answers.save_entries(head.get_height())?;
        let verdict_height = *self.maintenance.verdict_height.lock();
        let positions = self.snapshots.list_ids().into_iter().map(|(position, _)| position);
        if positions.rev().find(Position::is_end).map(|end| end.height) < verdict_height {
            self.save_head(&head, Kind::Verdict)?;
        }
        let states = std::mem::take(&mut *self.maintenance.unsaved_disputed_states.lock());
        Ok(states.into_iter().try_for_each(|state| self.snapshots.save(&state, Kind::Disputed))?)
    }

    /// Deletes the states of all but the last few games, which then replay more.
    pub fn shrink_move_cache(&self) -> Result<(), HistoryError> {
        Ok(self.snapshots.retain_last_saved(Kind::Disputed, MAX_CONCURRENT_REPLAYS)?)
    }

    /// Executes the first height whose result was lost, and returns it. Call it after opening,
    /// until it returns `None`.
    pub fn recompute_next_result(&self) -> Result<Option<BaseHeight>, HistoryError> {
        let mut last_state = self.maintenance.last_recomputed_state.lock();
        let start = last_state.as_ref().map_or(0, |state| state.get_height().0);
        let mut heights = (start..=self.get_head().get_height().0).map(BaseHeight);
        let height = heights.find(|height| self.results.get(*height).is_none());
        let previous = last_state.clone().filter(|state| Some(state.get_height().next()) == height);
        *last_state = height.map(|height| self.execute_height(height, previous)).transpose()?;
        if let Some(state) = &*last_state {
            self.results.insert(state);
        }
        Ok(height)
    }

    /// Verifies the files of results and the next snapshot in turn, and replaces any that is bad.
    pub fn scrub_files(&self) -> Result<(), HistoryError> {
        self.results.scrub_pages()?;
        let mut last_id = self.maintenance.last_scrubbed_snapshot.lock();
        let mut ids = self.snapshots.list_ids().into_iter().rev().peekable();
        let newest_id = ids.peek().copied();
        *last_id = ids.find(|id| Some(*id) < *last_id).or(newest_id);
        if let Some(id @ (position, kind)) = *last_id
            && position <= self.get_head().get_position()
            && self.snapshots.load(id, &self.get_head().settlement.ledger).is_none()
            // Thinning may have removed it meanwhile.
            && self.snapshots.list_ids().contains(&id)
        {
            self.snapshots.save(&self.replay_to(position)?, kind)?;
        }
        if let Some(error) = self.last_eviction_error.lock().clone() {
            return Err(HistoryError::ColdWrite(error));
        }
        self.last_save_result.lock().clone().map_err(HistoryError::from)
    }

    pub(crate) fn retain_verdict(&self, height: BaseHeight) {
        let mut verdict_height = self.maintenance.verdict_height.lock();
        *verdict_height = Some(height).max(*verdict_height);
    }

    /// A stage's steps begin at a state that the previous stage replayed, which is the nearest one
    /// to `first_target` in memory. Every later replay of that game can start there.
    pub(crate) fn retain_nearest_state(&self, first_target: Position) {
        self.find_in_memory(first_target).into_iter().for_each(|state| self.retain_state(state));
    }

    /// Has [`Self::save_move_cache`] save `state`, unless a snapshot is near it.
    pub(crate) fn retain_state(&self, state: State) {
        let position = state.get_position();
        let positions = self.snapshots.list_ids().into_iter().map(|(position, _)| position);
        let saved = positions.rev().find(|saved| *saved <= position);
        let step_count =
            self.count_steps(saved.unwrap_or(Position::at_end(BaseHeight(0))), position);
        if step_count > self.get_snapshot_interval(&state) / DISPUTED_INTERVAL_DIVISOR {
            let mut states = self.maintenance.unsaved_disputed_states.lock();
            states.retain(|unsaved| unsaved.get_position() != position);
            let _oldest = (states.len() == MAX_CONCURRENT_REPLAYS).then(|| states.remove(0));
            states.push(state);
        }
    }

    /// A height whose result is lost counts as empty.
    fn count_steps(&self, start: Position, end: Position) -> u64 {
        let get_count = |height| self.results.get(height).map_or(0, |result| result.step_count);
        let clamp_count = |position: Position| position.step_count.min(get_count(position.height));
        let heights = (start.height.0..end.height.0).map(BaseHeight);
        (heights.map(get_count).sum::<u64>() + clamp_count(end)).saturating_sub(clamp_count(start))
    }
}
