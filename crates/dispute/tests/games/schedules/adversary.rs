//! Dishonest parties. Each gives the miner every transaction that it can sign, in several versions,
//! as soon as the mempool shows it the secrets. The miner chooses which confirm, and when.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tovana_bridge::{Reject, sign_branch, sign_claim};
use tovana_circuit::testing::{Fault, Lie};
use tovana_circuit::{Assertion, CallId, Selection, StageId};
use tovana_dispute::Selector;
use tovana_dispute::testing::LongestPath;
use tovana_dispute::{FalseClaim, FinalizedChain};
use tovana_protocol::{BaseHeight, MAX_STAGE_COUNT, VaultIndex};
use tovana_simulation::{Coverage, Random};

use super::chain::{Entry, ModelChain};
use super::miner::Miner;
use crate::support::{Fixture, get_claim_tree, get_claimant_keys, sign_repay};

pub trait Adversary {
    fn react_to_chain(
        &mut self,
        chain: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        coverage: &Coverage,
    );
}

/// A guilty claimant that stops after `round_limit` Asserts.
pub struct Cheater {
    round_limit: usize,
    lie: Lie,
    /// The chance that an Assert has a second witness, which tells another lie.
    equivocation_probability: f64,
    /// The assertions that the watcher has answered.
    history: Vec<Assertion>,
    open_stage: Option<StageId>,
}

impl Cheater {
    pub fn new(round_limit: usize, random: &mut Random) -> Self {
        let lie = if round_limit == MAX_STAGE_COUNT as usize {
            *[Lie::deepest(random.random()), Lie::random(random.random())].choose(random).unwrap()
        } else {
            Lie::new(random.random(), StageId(random.random_range(0..12)), Fault::Port)
        };
        let equivocation_probability = *[0.0, 0.1, 0.7].choose(random).unwrap();
        Self { round_limit, lie, equivocation_probability, history: Vec::new(), open_stage: None }
    }

    /// Mines false Claims at height 1, and offers the Repay of each.
    pub fn file_claims(
        &self,
        chain: &mut ModelChain,
        miner: &mut Miner,
        random: &mut Random,
    ) -> Vec<FalseClaim> {
        let (tree, key) = (get_claim_tree(), get_claimant_keys().claim);
        let reject_tree = Fixture::get_guilty().graph.build_reject_tree();
        chain.start_block();
        let claim_count = random.random_range(1..=3);
        let indexes = (0..2_000).map(VaultIndex).sample(random, claim_count);
        let file_claim = |vault_index| {
            let claim = Entry::new(sign_claim(&tree, vault_index, &key).unwrap());
            let (txid, height) = (claim.txid, BaseHeight(chain.get_tip_height()));
            let branch = sign_branch(&tree, vault_index, &key).unwrap().map(Entry::new);
            for entry in branch.into_iter().chain([claim]) {
                if chain.is_valid(&entry) {
                    chain.append_entry(entry);
                }
            }
            let reject = Reject::new(&tree, &reject_tree, vault_index);
            let reject_signature = reject.map(|reject| reject.presign(&key));
            let claim = FalseClaim { txid, vault_index, height, reject_signature };
            miner.submit_hostile(sign_repay(&claim));
            claim
        };
        indexes.into_iter().map(file_claim).collect()
    }

    fn offer_stage(
        &mut self,
        selection: Option<Selection>,
        miner: &mut Miner,
        random: &mut Random,
    ) {
        let fixture = Fixture::get_guilty();
        let stage = selection.map_or(StageId::FIRST, |selection| selection.call.get_callee());
        let other_lie = Lie { seed: random.random(), ..self.lie };
        let other_lie = random.random_bool(self.equivocation_probability).then_some(other_lie);
        for lie in other_lie.into_iter().chain([self.lie]) {
            miner.submit_hostile(fixture.sign_false_assert(lie, &self.history, selection.as_ref()));
        }
        let signatures = &fixture.confirmation.dismiss_signatures[usize::from(stage.0)];
        let claim_key = get_claimant_keys().claim;
        miner.submit_hostile(fixture.graph.sign_dismiss(stage, signatures, &claim_key));
        self.open_stage = Some(stage);
    }
}

impl Adversary for Cheater {
    fn react_to_chain(
        &mut self,
        chain: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        coverage: &Coverage,
    ) {
        let graph = &Fixture::get_guilty().graph;
        let Some(stage) = self.open_stage else {
            if self.round_limit > 0 {
                self.offer_stage(None, miner, random);
            }
            return;
        };
        let read_selection = |entry: &Entry| graph.read_select(stage, &entry.transaction).ok();
        let selection = miner.list_honest_entries().find_map(read_selection);
        if selection.is_none() || self.history.len() + 1 >= self.round_limit {
            return;
        }
        let rounds = graph.read_transcript(chain).unwrap().map(|it| it.rounds).unwrap_or_default();
        let round = rounds.iter().find(|round| round.stage == stage);
        let final_assert = round.map(|round| chain.get_transaction(round.assert.txid).unwrap());
        let mut entries = chain.list_unfinalized_entries().map(|(_, entry)| entry);
        let entry = entries.find(|entry| graph.find_asserted_stage(entry.txid) == Some(stage));
        let Some(assert) = final_assert.or(entry.map(|entry| (*entry.transaction).clone())) else {
            return;
        };
        self.history.push(graph.read_assert(stage, &assert).unwrap().assertion);
        coverage.record_case_if(round.is_none(), "Select before finality");
        let is_open = round.is_none_or(|round| round.select.is_none());
        coverage.record_case_if(is_open, "Assert offered before its Select is final");
        self.offer_stage(selection, miner, random);
    }
}

/// Challenges an innocent claimant, and stops after `round_limit` Selects.
pub struct FrivolousChallenger {
    round_limit: usize,
    /// The assertions that it has answered.
    history: Vec<Assertion>,
}

impl FrivolousChallenger {
    pub fn start(round_limit: usize, miner: &mut Miner) -> Self {
        let Fixture { graph, seed, acceptance, .. } = Fixture::get_innocent();
        miner.submit_hostile(graph.sign_challenge(&seed.derive_key()));
        miner.submit_hostile(graph.sign_forfeit(&acceptance.forfeit_signature, &seed.derive_key()));
        Self { round_limit, history: Vec::new() }
    }

    fn choose_call(&self, random: &mut Random) -> Option<CallId> {
        if self.round_limit < MAX_STAGE_COUNT as usize {
            return self.history.last()?.stage.iterate_calls().choose(random);
        }
        LongestPath { seed: random.random_range(0..1_000) }.select_call(&self.history).ok()?
    }
}

impl Adversary for FrivolousChallenger {
    fn react_to_chain(
        &mut self,
        _: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        _: &Coverage,
    ) {
        let fixture @ Fixture { graph, seed, acceptance, .. } = Fixture::get_innocent();
        let is_new =
            |stage: &StageId| self.history.last().is_none_or(|last| last.stage.0 < stage.0);
        let read_assertion = |entry: &Entry| {
            let stage = graph.find_asserted_stage(entry.txid).filter(is_new)?;
            Some(graph.read_assert(stage, &entry.transaction).unwrap().assertion)
        };
        let assertion = miner.list_honest_entries().find_map(read_assertion);
        let Some(assertion) = assertion.filter(|_| self.history.len() < self.round_limit) else {
            return;
        };
        let signature = acceptance.get_select_signature(assertion.stage);
        self.history.push(assertion);
        let selections = seed.derive_selections(&fixture.get_statement());
        for _ in 0..2 {
            if let Some((call, signature)) = self.choose_call(random).zip(signature) {
                let selection = selections.reveal_call(call);
                miner.submit_hostile(graph.sign_select(&selection, signature, &seed.derive_key()));
            }
        }
    }
}
