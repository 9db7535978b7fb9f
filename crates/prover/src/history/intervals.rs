//! Executes consecutive heights apart from the head, so that many such intervals can run at once.
//!
//! An interval may start from any state, even a false one. It has an effect only once the history
//! has reached one of its states by itself, after which the rest is this node's own execution.

use tovana_protocol::BaseHeight;

use super::History;
use crate::snapshots::Kind;
use crate::{HeightResult, HistoryError, Position, State, run_on_own_threads};

pub struct Interval {
    start_height: BaseHeight,
    /// From `start_height` on.
    results: Vec<HeightResult>,
    state: State,
}

impl Interval {
    /// `state` must be at the end of a height.
    pub fn new(state: State) -> Self {
        let results = vec![HeightResult::from_state(&state)];
        Self { start_height: state.get_height(), results, state }
    }

    pub fn get_state(&self) -> &State {
        &self.state
    }

    pub(super) fn into_state(self) -> State {
        self.state
    }

    /// Returns `None` unless the interval has passed through `state`, and goes beyond it.
    pub(super) fn list_results_after(
        &self,
        state: &State,
    ) -> Option<Vec<(BaseHeight, HeightResult)>> {
        let offset = state.get_height().0.checked_sub(self.start_height.0)? as usize;
        let (common, rest) = self.results.get(offset..)?.split_first()?;
        let heights = (state.get_height().next().0..).map(BaseHeight);
        (common.digest == state.compute_digest() && !rest.is_empty())
            .then(|| heights.zip(rest.iter().copied()).collect())
    }
}

impl History {
    /// Executes the next height of `interval`. An error leaves it unchanged.
    pub fn extend_interval(&self, interval: &mut Interval) -> Result<(), HistoryError> {
        let target = Position::at_end(interval.state.get_height().next());
        interval.state = self.replay_state(interval.state.clone(), target)?;
        interval.results.push(HeightResult::from_state(&interval.state));
        Ok(())
    }

    /// Moves the [verified state](Self::load_verified_state) to the end of `interval`. Returns
    /// `false`, and changes nothing, unless the interval continues that state.
    pub fn append_interval(&self, interval: Interval) -> Result<bool, HistoryError> {
        if self.get_adopted_height().is_some() {
            return self.verify_interval(interval);
        }
        let mut unsaved_step_count = self.unsaved_step_count.lock();
        let Some(results) = interval.list_results_after(&self.get_head()) else { return Ok(false) };
        for (height, result) in results {
            self.results.insert_result(height, result);
        }
        let mut state = interval.state;
        self.prepare_foreign_snapshot(&mut state);
        *self.last_save_result.lock() = self.save_head(&state, Kind::Archived);
        *unsaved_step_count = 0;
        self.replace_head(state);
        Ok(true)
    }

    /// Returns the state after `height` for another node. It takes no thread, lock or cache entry
    /// that a move needs, and asks no peer.
    pub fn export_state(&self, height: BaseHeight) -> Result<State, HistoryError> {
        self.check_settled(height)?;
        let (head, target) = (self.get_head(), Position::at_end(height));
        if head.get_height() == height {
            return Ok(head);
        } else if self.find_remote_start(target).is_some() {
            return Err(HistoryError::SkippedHeight(height));
        }
        run_on_own_threads(1, || {
            let stored = self.snapshots.load_newest(&head.settlement.ledger, |it| it <= target);
            self.replay_state(stored.map_or_else(|| (self.load_genesis)(), Ok)?, target)
        })
    }

    /// Returns the results of `heights`, or `None` if one is lost or not settled. It executes nothing.
    pub fn list_results(&self, heights: std::ops::Range<u32>) -> Option<Vec<HeightResult>> {
        let head_height = self.get_head().get_height();
        let get_result = |height| self.results.get(height).filter(|_| height <= head_height);
        heights.map(BaseHeight).map(get_result).collect()
    }

    /// Takes results that this node has computed before, from height `start` on.
    pub fn restore_results(&self, start: BaseHeight, results: &[HeightResult]) {
        for (height, result) in (start.0..).map(BaseHeight).zip(results) {
            if self.results.get(height).is_none() {
                self.results.insert_result(height, *result);
            }
        }
    }
}
