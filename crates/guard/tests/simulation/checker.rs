//! Checks the watcher's promises against the chain and the moves that it broadcast.

use std::collections::HashMap;

use tovana_broadcaster::Class;
use tovana_dispute::graph::challenge;
use tovana_dispute::{FinalizedChain, Inclusion, MoveKind, Outcome, Transcript};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::Tag;
use tovana_simulation::Coverage;

use crate::adversary::{Adversary, Targets};
use crate::network::{Network, WATCHER_INDEX};
use crate::watcher::Watcher;

/// A move is bid above the market even when nobody else pays.
const FEE_ALLOWANCE_PER_MOVE: u64 = 50_000;
/// For each claimant: three tree nodes, and a fee child for each.
const REJECT_TREE_SLOT_COUNT: usize = 6;

#[derive(Default)]
pub struct Checker {
    checked_height: BaseHeight,
    /// The Challenge of each game with no outcome, and whether its claimant is the watcher.
    open_games: Vec<(Inclusion, bool)>,
}

impl Checker {
    pub fn is_resolved(&self, network: &Network, targets: &Targets) -> bool {
        let is_void =
            |connector: &_| network.get_view().find_spender(*connector).unwrap().is_some();
        self.open_games.is_empty() && targets.connectors.iter().all(is_void)
    }

    pub fn check_blocks(&mut self, network: &Network, targets: &Targets, coverage: &Coverage) {
        let chain = network.get_view();

        for vault in &targets.vaults {
            assert!(!network.is_spent(vault.outpoint), "a vault is lost: index {}", vault.index);
        }
        let heights =
            std::mem::replace(&mut self.checked_height, chain.height).0 + 1..=chain.height.0;
        for (inclusion, tag) in chain.scan_tags(heights, challenge::count_outputs()).unwrap() {
            if let Tag::Challenge { claim_root, .. } = tag {
                let watcher_root = network.genesis.members[WATCHER_INDEX].claim_root;
                self.open_games.push((inclusion, claim_root == watcher_root));
            }
        }
        self.open_games.retain(|&(challenge, is_defence)| {
            let Some(outcome) = Transcript::read_outcome(&chain, challenge).unwrap() else {
                return true;
            };
            let Transcript { rounds, disprove, .. } = Transcript::read(&chain, challenge).unwrap();
            assert!(
                matches!(outcome, Outcome::Dismissed(_)) == is_defence,
                "a game is lost: {outcome:?} after {:?}",
                rounds.last()
            );
            coverage.record_case(if is_defence { "Dismiss" } else { "Forfeit" });
            coverage.record_case_if(disprove.is_some(), "Disprove");
            coverage.record_case_if(rounds.len() >= 20, "20 or more rounds");
            false
        });
    }

    pub fn check_end(&self, network: &Network, watcher: &Watcher, adversary: &Adversary) {
        let mut transactions = HashMap::new();
        for (channel, next_move) in &watcher.moves {
            if let kind @ (MoveKind::Assert(_) | MoveKind::Select(_)) = next_move.kind {
                let first = transactions.entry((channel, kind)).or_insert(&next_move.transaction);
                assert!(
                    **first == next_move.transaction,
                    "a game is lost: {kind:?} has two versions"
                );
            }
        }

        let (chain, broadcaster) = (&network.chain, &watcher.broadcaster);
        let (own_fees, block_fees) =
            (broadcaster.sum_fees(chain, |_| true), adversary.get_block_fees());
        assert!(
            own_fees <= block_fees + FEE_ALLOWANCE_PER_MOVE * watcher.moves.len() as u64,
            "fees are unbounded: the watcher paid {own_fees}, and whole blocks cost {block_fees}"
        );

        let flood_connectors = adversary.get_targets().flood_connectors.iter();
        let reject_count = flood_connectors.filter(|it| network.is_spent(**it)).count();
        assert!(reject_count == 0, "fees are unbounded: {reject_count} Rejects protect no vault");

        let is_reject = |txid: &_| broadcaster.sent.get(txid) == Some(&Class::Reject);
        let slot_count = chain.list_transactions().filter(|(txid, _)| is_reject(txid)).count();
        let claim_count = adversary.get_targets().connectors.len();
        assert!(
            slot_count <= 2 * claim_count + REJECT_TREE_SLOT_COUNT * network.list_operators().len(),
            "fees are unbounded: Rejects took {slot_count} slots for {claim_count} Claims on vaults"
        );
    }
}
