//! Challengers of an innocent claimant.

use bitcoin::Transaction;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};
use tovana_circuit::{Assertion, CallId, StageId, StrategyError};
use tovana_keys::ToProtocol;
use tovana_protocol::MAX_STAGE_COUNT;

use super::SetupMessages;
use crate::Selector;
use crate::setup::ChannelSeed;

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

/// Stops after `round_limit` Selects.
pub struct FrivolousChallenger {
    round_limit: usize,
    seed: ChannelSeed,
    /// The assertions that it has answered.
    history: Vec<Assertion>,
}

impl FrivolousChallenger {
    pub fn new(round_limit: usize, seed: ChannelSeed) -> Self {
        Self { round_limit, seed, history: Vec::new() }
    }

    pub fn sign_challenge_and_forfeit(&self, channel: SetupMessages) -> [Transaction; 2] {
        let (SetupMessages { graph, acceptance, .. }, key) = (channel, self.seed.derive_key());
        [graph.sign_challenge(&key), graph.sign_forfeit(&acceptance.forfeit_signature, &key)]
    }

    /// Answers a new Assert in `honest_transactions` with two Selects.
    pub fn take_transactions<'a>(
        &mut self,
        SetupMessages { graph, acceptance, offer, .. }: SetupMessages,
        mut honest_transactions: impl Iterator<Item = &'a Transaction>,
        random: &mut impl Rng,
    ) -> Vec<Transaction> {
        let is_new = |stage: &StageId| self.history.last().is_none_or(|last| last.stage < *stage);
        let assertion = honest_transactions.find_map(|transaction| {
            let txid = transaction.compute_txid().to_protocol();
            let stage = graph.find_asserted_stage(txid).filter(is_new)?;
            Some(graph.read_assert(stage, transaction).unwrap().assertion)
        });
        let Some(assertion) = assertion.filter(|_| self.history.len() < self.round_limit) else {
            return Vec::new();
        };
        let signature = acceptance.get_select_signature(assertion.stage);
        self.history.push(assertion);
        let selections = self.seed.derive_selections(&offer.terms.statement);
        let sign_select = |_| {
            let selection = selections.reveal_call(self.choose_call(random)?);
            Some(graph.sign_select(&selection, signature?, &self.seed.derive_key()))
        };
        (0..2).filter_map(sign_select).collect()
    }

    fn choose_call(&self, random: &mut impl Rng) -> Option<CallId> {
        if self.round_limit < MAX_STAGE_COUNT as usize {
            return self.history.last()?.stage.iterate_calls().choose(random);
        }
        LongestPath { seed: random.random_range(0..1_000) }.select_call(&self.history).ok()?
    }
}
