//! The one strategy. The claimant evaluates the selected stage, and the challenger selects the
//! first call whose true output differs from the asserted one.
//!
//! A move is a pure function of the statement, the finalized chain and the finalized assertions.
//! So a restarted party repeats its move, and never equivocates.

use tovana_protocol::game::{GUILTY, Statement};
use tovana_protocol::{BaseHeight, Digest};

use crate::game::GAME;
use crate::replay::Replay;
use crate::stage::{Stage, read_wires};
use crate::trace::GameTrace;
use crate::{Assertion, CallId, MAX_HEIGHT_COUNT, StageId, Trace, TraceError};

#[derive(Debug, thiserror::Error)]
pub enum StrategyError {
    /// Retry once settlement has executed the height of the Challenge.
    #[error("settlement has not yet recorded the channel's verdict")]
    VerdictPending,
    #[error("the verdict is guilty, so the statement is false")]
    Guilty,
    #[error("the verdict at height {0} is {MAX_HEIGHT_COUNT} or more blocks after start_height")]
    Expired(BaseHeight),
    #[error("the statement has program_root {expected}, but the guest image has {actual}")]
    WrongProgram { expected: Digest, actual: Digest },
    #[error("the assertions do not form a path of selected calls from the first stage")]
    InvalidHistory,
    #[error("the selected call is false, so the guest differs from native settlement")]
    FalseAssertion,
    #[error("no preimage of digest {0} is known")]
    MissingPreimage(Digest),
    #[error("step {step_index} of height {height} gives {actual:?} in the guest, not {expected:?}")]
    GuestDiverged {
        height: BaseHeight,
        step_index: u64,
        expected: Option<Digest>,
        actual: Option<Digest>,
    },
    #[error(transparent)]
    Trap(#[from] tovana_vm::Trap),
    #[error(transparent)]
    Trace(#[from] TraceError),
}

/// The claimant's side of a game.
pub trait Asserter {
    /// Answers `call`, which the challenger selected from the last of `history`, the finalized
    /// assertions in order. For the first stage, `history` is empty and `call` is `None`.
    fn assert_stage(
        &mut self,
        history: &[Assertion],
        call: Option<CallId>,
    ) -> Result<Assertion, StrategyError>;
}

/// An honest party, on either side.
pub struct Player<T> {
    statement: Statement,
    trace: T,
}

/// A stage that the game has entered, with the port values that its call requires.
pub(crate) struct Turn<'a> {
    pub replay: Replay<'a>,
    pub id: StageId,
    pub stage: &'static Stage,
    pub inputs: Vec<bool>,
    pub outputs: Vec<bool>,
}

impl<T: Trace> Player<T> {
    pub fn new(statement: Statement, trace: T) -> Self {
        Self { statement, trace }
    }

    /// Returns the first false call of the last of `history`, the finalized assertions in order.
    ///
    /// Returns `None` if that assertion has a contradiction, which the challenger disproves
    /// instead, or if it is true.
    pub fn select_call(&mut self, history: &[Assertion]) -> Result<Option<CallId>, StrategyError> {
        let (last, earlier) = history.split_last().ok_or(StrategyError::InvalidHistory)?;
        let Turn { mut replay, id, stage, .. } = self.enter_stage(earlier, last.entry)?;
        check_stage(last, id)?;
        if GAME.check_last_assertion(&replay.public, history).is_some() {
            return Ok(None);
        }
        replay.prepare_stage(stage, &read_wires(&last.values, &stage.advice))?;
        for (call_id, call) in id.iterate_calls().zip(&stage.calls) {
            let inputs = last.read_signals(&replay.public, &call.inputs);
            let outputs = last.read_signals(&replay.public, &call.outputs);
            if replay.answer_call(call, &inputs)? != Some(outputs) {
                return Ok(Some(call_id));
            }
        }
        Ok(None)
    }

    /// Follows the selections in `history`, and then `entry`.
    pub(crate) fn enter_stage(
        &mut self,
        history: &[Assertion],
        entry: Option<CallId>,
    ) -> Result<Turn<'_>, StrategyError> {
        let mut replay = Replay::new(GameTrace::new(&mut self.trace, &self.statement)?);
        let mut entries = history.iter().map(|assertion| assertion.entry).chain([entry]);
        if entries.next() != Some(None) {
            return Err(StrategyError::InvalidHistory);
        }
        let mut id = StageId::FIRST;
        for (caller, entry) in history.iter().zip(entries) {
            check_stage(caller, id)?;
            let call = id.iterate_calls().find(|&call| Some(call) == entry);
            let call = call.ok_or(StrategyError::InvalidHistory)?;
            replay.follow_call(caller, call)?;
            id = call.get_callee();
        }

        let call = GAME.get_call(entry);
        let statement = Assertion { stage: id, entry: None, values: Vec::new() };
        let [inputs, outputs] = [&call.inputs, &call.outputs]
            .map(|ports| history.last().unwrap_or(&statement).read_signals(&replay.public, ports));
        Ok(Turn { replay, id, stage: GAME.get_stage(id), inputs, outputs })
    }
}

impl<T: Trace> Asserter for Player<T> {
    /// Never returns an assertion that could be disproved.
    fn assert_stage(
        &mut self,
        history: &[Assertion],
        call: Option<CallId>,
    ) -> Result<Assertion, StrategyError> {
        let start_height = self.statement.start_height;
        let turn = self.enter_stage(history, call)?;
        let GameTrace { last_height, terminal_digest, .. } = turn.replay.game_trace;
        if terminal_digest == GUILTY {
            return Err(StrategyError::Guilty);
        }
        if last_height.count_blocks_since(start_height) >= MAX_HEIGHT_COUNT {
            return Err(StrategyError::Expired(last_height));
        }
        turn.assert_true_values(history, call)
    }
}

impl Turn<'_> {
    /// Fails unless `call` is true.
    pub fn assert_true_values(
        self,
        history: &[Assertion],
        call: Option<CallId>,
    ) -> Result<Assertion, StrategyError> {
        let Self { mut replay, id, stage, inputs, .. } = self;
        let advice = replay.compute_advice(stage, &inputs)?;
        replay.prepare_stage(stage, &advice)?;
        let values = replay.evaluate_stage(stage, &inputs, &advice)?;
        let assertion = Assertion { stage: id, entry: call, values };

        let last_two: Vec<_> = history.last().into_iter().chain([&assertion]).cloned().collect();
        match GAME.check_last_assertion(&replay.public, &last_two) {
            None => Ok(assertion),
            Some(_) => Err(StrategyError::FalseAssertion),
        }
    }
}

fn check_stage(assertion: &Assertion, expected: StageId) -> Result<(), StrategyError> {
    (assertion.stage == expected).then_some(()).ok_or(StrategyError::InvalidHistory)
}
