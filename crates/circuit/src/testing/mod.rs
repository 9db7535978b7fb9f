//! A lying claimant and a small guest, for tests and scenarios. No honest code path uses them.

mod faulty_asserter;
mod toy;
mod toy_guest;

use tovana_protocol::game::Statement;

pub use self::faulty_asserter::{Fault, FaultyAsserter, Lie};
pub use self::toy::ToyTrace;
use crate::game::GAME;
use crate::stages::unpack_statement;
use crate::{Assertion, CallId, Contradiction};

/// Returns what the labels of `history` would disprove, without building its transactions.
pub fn find_contradiction(statement: &Statement, history: &[Assertion]) -> Option<Contradiction> {
    let stages = history.iter().map(|assertion| assertion.stage);
    let labels = history.iter().flat_map(Assertion::iterate_labels);
    GAME.find_row(&unpack_statement(statement), stages, labels).map(|row| row.0)
}

/// Returns the call of the last of `history` that leads to `position`: the indexes of a height, a
/// step and an instruction. Returns `None` once the game has reached that instruction.
pub fn find_call_at(history: &[Assertion], position: [u64; 3]) -> Option<CallId> {
    let find_range = |call| {
        let call = GAME.get_call(call);
        GAME.get_stage(call.callee).span.map(|span| (span.level as usize, call.offset, span.length))
    };
    let mut remaining = position;
    for (level, offset, _) in history.iter().filter_map(|assertion| find_range(assertion.entry)) {
        remaining[level] = remaining[level].saturating_sub(offset);
    }
    history.last()?.stage.iterate_calls().find(|&call| {
        find_range(Some(call))
            .is_some_and(|(level, offset, length)| remaining[level] < offset + length)
    })
}
