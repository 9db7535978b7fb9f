//! A malicious challenger, for tests and scenarios.

use tovana_circuit::{Assertion, CallId, StageId, StrategyError};

use crate::Selector;

/// Selects only calls that lead through the most stages. `seed` varies the choice among them.
pub struct LongestPath {
    pub seed: usize,
}

impl Selector for LongestPath {
    /// At the last stage it has no call, and reports a pending verdict so that its party waits.
    fn select_call(&mut self, history: &[Assertion]) -> Result<Option<CallId>, StrategyError> {
        let calls = history.last().map(|it| list_longest_calls(it.stage)).unwrap_or_default();
        let index = (self.seed * history.len()).checked_rem(calls.len());
        Ok(Some(calls[index.ok_or(StrategyError::VerdictPending)?]))
    }
}

fn list_longest_calls(stage: StageId) -> Vec<CallId> {
    let path_length = stage.get_path_length() - 1;
    stage
        .iterate_calls()
        .filter(|call| call.get_callee().get_path_length() == path_length)
        .collect()
}
