//! A party that holds back each of its moves in a game.

use tovana_chain::Follower;
use tovana_circuit::{Asserter, Assertion, CallId, StrategyError};
use tovana_dispute::Selector;
use tovana_guard::Guard;
use tovana_protocol::BaseHeight;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Each move comes this many blocks after it is first asked for.
    Delay(u32),
    /// Moves come this many blocks apart, so one that is late does not delay the rest.
    Period(u32),
}

pub struct Delayed<T> {
    inner: T,
    follower: Follower,
    pace: Pace,
    release_height: Option<BaseHeight>,
}

impl<T> Delayed<T> {
    pub fn new(guard: &Guard, inner: T, pace: Pace) -> Self {
        Self { inner, follower: guard.base.clone(), pace, release_height: None }
    }

    /// The node asks again after each block for as long as the verdict seems pending.
    fn delay_move<R>(
        &mut self,
        compute: impl FnOnce(&mut T) -> Result<R, StrategyError>,
    ) -> Result<R, StrategyError> {
        let (Pace::Delay(block_count) | Pace::Period(block_count)) = self.pace;
        let tip = self.follower.get_tip_height();
        let release_height = *self.release_height.get_or_insert(tip.add_blocks(block_count));
        if tip < release_height {
            return Err(StrategyError::VerdictPending);
        }
        let result = compute(&mut self.inner)?;
        let is_periodic = matches!(self.pace, Pace::Period(_));
        self.release_height = is_periodic.then(|| release_height.add_blocks(block_count));
        Ok(result)
    }
}

impl<T: Asserter> Asserter for Delayed<T> {
    fn assert_stage(
        &mut self,
        history: &[Assertion],
        call: Option<CallId>,
    ) -> Result<Assertion, StrategyError> {
        self.delay_move(|inner| inner.assert_stage(history, call))
    }
}

impl<T: Selector> Selector for Delayed<T> {
    fn select_call(&mut self, history: &[Assertion]) -> Result<Option<CallId>, StrategyError> {
        self.delay_move(|inner| inner.select_call(history))
    }
}
