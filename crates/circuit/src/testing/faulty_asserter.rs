//! A claimant that asserts innocence whatever the verdict.
//!
//! In each stage it keeps the ports that it is bound to, satisfies every gate that it can, and
//! hides the lie in a call. So the challenger has nothing to disprove until the planned stage.
//!
//! If the challenger selects a true call, it asserts true values from there on, and so wins.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_protocol::game::Statement;

use crate::game::GAME;
use crate::stage::{Assignment, Call, Gate, Kind, Node, Stage, Wire};
use crate::strategy::Turn;
use crate::{Asserter, Assertion, CallId, Player, StageId, StrategyError, Trace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Gives a gate the wrong output. In a stage without gates, the lie moves on to a call.
    Gate,
    /// Asserts the true values, which differ from the selected call's.
    Port,
}

#[derive(Clone, Copy, Debug)]
pub struct Lie {
    pub seed: u64,
    /// The stage in which the lie is to surface. The game can end earlier, if the lie makes the
    /// guest trap.
    pub stage: StageId,
    pub fault: Fault,
    /// The index of the first false height, step and instruction. `None` draws one from `seed`.
    pub position: [Option<u64>; 3],
    /// Takes the longest path to `stage`, not a random one.
    pub is_longest: bool,
    /// Inverts this bit of the block: signature, hash, height, transaction count.
    pub forged_bit: Option<usize>,
}

impl Lie {
    /// Plays the most stages that a game can have, down to one wrong gate of a SHA-256 round.
    pub fn deepest(seed: u64) -> Self {
        let stage = StageId::iterate_all().next_back().expect("the game has stages");
        Self { is_longest: true, ..Self::new(seed, stage, Fault::Gate) }
    }

    pub fn random(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stage = StageId::iterate_all().choose(&mut rng).expect("the game has stages");
        Self::new(seed, stage, if rng.random() { Fault::Gate } else { Fault::Port })
    }

    pub fn new(seed: u64, stage: StageId, fault: Fault) -> Self {
        Self { seed, stage, fault, position: [None; 3], is_longest: false, forged_bit: None }
    }
}

pub struct FaultyAsserter<T> {
    player: Player<T>,
    lie: Lie,
}

impl<T: Trace> FaultyAsserter<T> {
    pub fn new(statement: Statement, trace: T, lie: Lie) -> Self {
        Self { player: Player::new(statement, trace), lie }
    }
}

impl<T: Trace> Asserter for FaultyAsserter<T> {
    fn assert_stage(
        &mut self,
        history: &[Assertion],
        call: Option<CallId>,
    ) -> Result<Assertion, StrategyError> {
        if call.is_some()
            && let Ok(assertion) =
                self.player.enter_stage(history, call)?.assert_true_values(history, call)
        {
            return Ok(assertion);
        }
        let turn = self.player.enter_stage(history, call)?;
        let (stage, mut rng) = (turn.id, ChaCha8Rng::seed_from_u64(self.lie.seed));
        rng.set_stream(1 + u64::from(stage.0));
        let values = Forgery { turn, lie: self.lie, rng }.assign_wires()?;
        Ok(Assertion { stage, entry: call, values })
    }
}

struct Forgery<'a> {
    turn: Turn<'a>,
    lie: Lie,
    rng: ChaCha8Rng,
}

impl Forgery<'_> {
    fn assign_wires(mut self) -> Result<Vec<bool>, StrategyError> {
        let Turn { replay, id, stage, inputs, outputs } = &mut self.turn;
        let (stage, public) = (*stage, replay.public.clone());
        let mut advice = replay.compute_advice(stage, inputs)?;
        if let (Kind::Height, Some(bit)) = (stage.kind, self.lie.forged_bit) {
            advice[bit] ^= true;
        }
        replay.prepare_stage(stage, &advice)?;

        let fault = (*id == self.lie.stage).then_some(self.lie.fault);
        let mut assignment = Assignment::new(stage, &public, inputs, &advice);
        if fault != Some(Fault::Port) {
            assignment.write_wires(&stage.outputs, outputs);
        }
        let wrong_gate = self.choose_wrong_gate(fault);
        // The preimage stage compares its call's output, so its lie must move into the advice.
        let has_false_call = fault.is_none() && stage.kind != Kind::Preimage;
        let false_call = self.choose_false_call().filter(|_| has_false_call);

        for node in &stage.order {
            match *node {
                Node::Gate(index) => {
                    let gate = &stage.gates[index];
                    assignment.evaluate_gate(gate);
                    if wrong_gate == Some(index) {
                        gate.output.into_iter().for_each(|wire| flip_wire(&mut assignment, wire));
                    } else if fault.is_none() {
                        repair_gate(stage, &mut assignment, gate);
                    }
                }
                Node::Call(index) => {
                    let call = &stage.calls[index];
                    let inputs = assignment.read_signals(&call.inputs);
                    let outputs = self.forge_outputs(call, &inputs, false_call, index);
                    assignment.write_signals(&call.outputs, &outputs);
                }
            }
        }
        Ok(assignment.into_values())
    }

    fn choose_wrong_gate(&mut self, fault: Option<Fault>) -> Option<usize> {
        let Stage { gates, calls, outputs, .. } = self.turn.stage;
        // A stage without calls already has a wrong gate: the one that drives the false output.
        let has_choice = fault == Some(Fault::Gate) && !calls.is_empty();
        let is_interior = |gate: &Gate| gate.output.is_some_and(|wire| !outputs.contains(&wire));
        (0..gates.len())
            .filter(|&index| has_choice && is_interior(&gates[index]))
            .choose(&mut self.rng)
    }

    /// Returns the true outputs with one bit inverted for `false_call`, and arbitrary ones where
    /// the lie has left the true trace.
    fn forge_outputs(
        &mut self,
        call: &Call,
        inputs: &[bool],
        false_call: Option<usize>,
        index: usize,
    ) -> Vec<bool> {
        let is_off_trace = false_call.is_some_and(|false_call| index > false_call)
            && GAME.get_stage(call.callee).span.is_some();
        let answer = self.turn.replay.answer_call(call, inputs).ok().flatten();
        let mut outputs = match answer {
            Some(outputs) if !is_off_trace => outputs,
            _ => call.outputs.iter().map(|_| self.rng.random()).collect(),
        };
        let wires = (0..outputs.len()).filter(|&port| call.outputs[port].to_wire().is_some());
        if let Some(port) = wires.choose(&mut self.rng).filter(|_| false_call == Some(index)) {
            outputs[port] ^= true;
        }
        outputs
    }

    /// Applies each preference, in order, that leaves a call to choose from.
    fn choose_false_call(&mut self) -> Option<usize> {
        let Turn { replay, stage, id, inputs, .. } = &mut self.turn;
        let mut candidates: Vec<_> = stage.calls.iter().enumerate().collect();
        let mut prefer = |predicate: &mut dyn FnMut(&Call) -> bool| {
            let preferred: Vec<_> =
                candidates.iter().copied().filter(|(_, call)| predicate(call)).collect();
            if !preferred.is_empty() {
                candidates = preferred;
            }
        };
        prefer(&mut |call| can_reach(call.callee, self.lie.stage));
        prefer(&mut |call| {
            GAME.get_stage(call.callee).span.is_some_and(|span| {
                let start = replay.position[span.level as usize] + call.offset;
                let is_last = stage.calls.last().is_some_and(|last| last.offset == call.offset);
                let end = if is_last { u64::MAX } else { start + span.length };
                let target = self.lie.position[span.level as usize];
                target.is_some_and(|target| (start..end).contains(&target))
            })
        });
        if self.lie.is_longest {
            prefer(&mut |call| call.callee.get_path_length() + 1 == id.get_path_length());
        }
        // Most of a trace is padding, in which the digest stays the same. Lie there only rarely.
        let is_bisection = stage.span.is_some_and(|span| span.length > 1);
        if is_bisection && (self.lie.is_longest || !self.rng.random_ratio(1, 64)) {
            let mut start = Some(inputs.clone());
            prefer(&mut |call| {
                let end = replay.answer_call(call, &[]).ok().flatten();
                std::mem::replace(&mut start, end.clone()) != end
            });
        }
        // A wrong value that gates read can make the guest trap, which ends the game early. And
        // the stage's own outputs can be wrong in many bits, which takes many wrong gates.
        if self.lie.is_longest {
            let literals = stage.gates.iter().flat_map(|gate| &gate.wrong_rows).flatten();
            let exposed: BTreeSet<_> =
                literals.map(|literal| literal.wire).chain(stage.outputs.clone()).collect();
            prefer(&mut |call| {
                call.outputs[0].to_wire().is_some_and(|wire| !exposed.contains(&wire))
            });
        }
        candidates.into_iter().map(|(index, _)| index).choose(&mut self.rng)
    }
}

fn can_reach(start: StageId, target: StageId) -> bool {
    let mut reached = BTreeSet::from([start]);
    for stage in StageId::iterate_all() {
        if reached.contains(&stage) {
            reached.extend(stage.iterate_calls().map(CallId::get_callee));
        }
    }
    reached.contains(&target)
}

fn flip_wire(assignment: &mut Assignment, wire: Wire) {
    let value = &mut assignment.values[usize::from(wire)];
    *value = value.map(|value| !value);
}

/// If a false output violates `gate`, moves the lie to advice or a call output that it reads.
fn repair_gate(stage: &Stage, assignment: &mut Assignment, gate: &Gate) {
    let is_free = |wire: &Wire| {
        let is_derived = stage.gates.iter().any(|gate| gate.output == Some(*wire));
        !is_derived && !stage.inputs.contains(wire)
    };
    if gate.output.is_some()
        && let Some(row) = assignment.find_wrong_row(gate)
        && let Some(wire) = row.iter().map(|literal| literal.wire).find(is_free)
    {
        flip_wire(assignment, wire);
    }
}
