//! A guilty claimant.

use bitcoin::Transaction;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use tovana_circuit::testing::{Fault, FaultyAsserter, Lie};
use tovana_circuit::{Asserter, Assertion, Player, Selection, StageId, Trace};
use tovana_keys::Keys;
use tovana_protocol::MAX_STAGE_COUNT;

use super::SetupMessages;
use crate::setup::derive_labels;

/// Stops after `round_limit` Asserts, unless a wrong Select has offered it the game.
pub struct Cheater {
    keys: Keys,
    round_limit: usize,
    lie: Lie,
    /// The chance that an Assert has a second witness, which tells another lie.
    equivocation_probability: f64,
    /// The assertions that the challenger has answered.
    history: Vec<Assertion>,
    open_stage: Option<StageId>,
}

impl Cheater {
    pub fn new(keys: Keys, round_limit: usize, random: &mut impl Rng) -> Self {
        let lie = if round_limit == MAX_STAGE_COUNT as usize {
            *[Lie::deepest(random.random()), Lie::random(random.random())].choose(random).unwrap()
        } else {
            Lie::new(random.random(), StageId(random.random_range(0..12)), Fault::Port)
        };
        let equivocation_probability = *[0.0, 0.1, 0.7].choose(random).unwrap();
        Self {
            keys,
            round_limit,
            lie,
            equivocation_probability,
            history: Vec::new(),
            open_stage: None,
        }
    }

    /// Returns the Asserts and the Dismiss of the first stage, or of the one that a Select in
    /// `honest_transactions` leads to. `find_assert` returns a stage's confirmed Assert.
    pub fn take_transactions<'a, T: Trace>(
        &mut self,
        channel @ SetupMessages { graph, offer, .. }: SetupMessages,
        build_trace: impl Fn() -> T,
        mut honest_transactions: impl Iterator<Item = &'a Transaction>,
        find_assert: impl FnOnce(StageId) -> Option<Transaction>,
        random: &mut impl Rng,
    ) -> Option<Vec<Transaction>> {
        if self.history.len() >= self.round_limit {
            return None;
        }
        let Some(stage) = self.open_stage else {
            return Some(self.sign_stage(channel, build_trace, None, random));
        };
        let selection = honest_transactions.find_map(|it| graph.read_select(stage, it).ok())?;
        self.history.push(graph.read_assert(stage, &find_assert(stage)?).unwrap().assertion);
        if self.history.len() == self.round_limit {
            let mut player = Player::new(offer.terms.statement, build_trace());
            if player.select_call(&self.history).unwrap() == Some(selection.call) {
                return None;
            }
            (self.round_limit, self.equivocation_probability) = (usize::MAX, 0.0);
        }
        Some(self.sign_stage(channel, build_trace, Some(selection), random))
    }

    fn sign_stage<T: Trace>(
        &mut self,
        SetupMessages { graph, offer, confirmation, .. }: SetupMessages,
        build_trace: impl Fn() -> T,
        selection: Option<Selection>,
        random: &mut impl Rng,
    ) -> Vec<Transaction> {
        let call = selection.map(|selection| selection.call);
        let stage = call.map_or(StageId::FIRST, |call| call.get_callee());
        self.open_stage = Some(stage);
        let other_lie = Lie { seed: random.random(), ..self.lie };
        let other_lie = random.random_bool(self.equivocation_probability).then_some(other_lie);
        let (labels, key) = (derive_labels(&self.keys, offer), &self.keys.claim);
        let asserts = other_lie.into_iter().chain([self.lie]).map(|lie| {
            let mut faulty_asserter =
                FaultyAsserter::new(offer.terms.statement, build_trace(), lie);
            let assertion = faulty_asserter.assert_stage(&self.history, call).unwrap();
            graph.sign_assert(&labels, &assertion, selection.as_ref(), key)
        });
        let signatures = &confirmation.dismiss_signatures[usize::from(stage.0)];
        asserts.chain([graph.sign_dismiss(stage, signatures, key)]).collect()
    }
}
