//! Connects the dishonest parties to the miner, which chooses what confirms and when.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tovana_bridge::{Reject, sign_branch, sign_claim};
use tovana_dispute::testing::{Cheater, FrivolousChallenger};
use tovana_dispute::{FalseClaim, FinalizedChain};
use tovana_protocol::{BaseHeight, VaultIndex};
use tovana_simulation::{Coverage, Random};

use super::chain::{Entry, ModelChain};
use super::miner::Miner;
use crate::support::{Fixture, compute_urgency, get_claim_tree, get_claimant_keys, sign_repay};

pub trait Adversary {
    fn react_to_chain(
        &mut self,
        chain: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        coverage: &Coverage,
    );
}

/// Mines false Claims at height 1, and offers the Repay of each.
pub fn file_claims(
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
        let claim = FalseClaim {
            txid,
            vault_index,
            height,
            urgency: compute_urgency(height),
            reject_signature,
        };
        miner.submit_hostile(sign_repay(&claim));
        claim
    };
    indexes.into_iter().map(file_claim).collect()
}

impl Adversary for Cheater {
    fn react_to_chain(
        &mut self,
        chain: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        coverage: &Coverage,
    ) {
        let fixture @ Fixture { graph, trace, .. } = Fixture::get_guilty();
        let find_assert = |stage| {
            let rounds =
                graph.read_transcript(chain).unwrap().map(|it| it.rounds).unwrap_or_default();
            let round = rounds.iter().find(|round| round.stage == stage);
            let final_assert = round.map(|round| chain.get_transaction(round.assert.txid).unwrap());
            let mut entries = chain.list_unfinalized_entries().map(|(_, entry)| entry);
            let entry = entries.find(|entry| graph.find_asserted_stage(entry.txid) == Some(stage));
            let assert = final_assert.or(entry.map(|entry| (*entry.transaction).clone()))?;
            coverage.record_case_if(round.is_none(), "Select before finality");
            Some(assert)
        };
        let honest = miner.list_honest_entries().map(|entry| &*entry.transaction);
        let transactions = self.take_transactions(
            fixture.get_messages(),
            || trace.clone(),
            honest,
            find_assert,
            random,
        );
        transactions.into_iter().flatten().for_each(|it| miner.submit_hostile(it));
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
        let honest = miner.list_honest_entries().map(|entry| &*entry.transaction);
        let selects =
            self.take_transactions(Fixture::get_innocent().get_messages(), honest, random);
        selects.into_iter().for_each(|select| miner.submit_hostile(select));
    }
}
