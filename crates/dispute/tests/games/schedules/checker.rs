//! What must hold after every game. It reads only the chain and the moves that were broadcast.

use std::collections::HashMap;

use tovana_circuit::Evidence;
use tovana_dispute::{
    AssertLabels, FalseClaim, FinalizedChain, Inclusion, Move, MoveKind, Outcome, Transcript,
};
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;

use super::chain::ModelChain;
use crate::support::{Fixture, PARAMETERS, build_ledger};

fn find_connector_spender(chain: &ModelChain, claim: &FalseClaim) -> Option<Inclusion> {
    chain.find_spender(OutPoint { txid: claim.txid, vout: CLAIM_CONNECTOR_VOUT }).unwrap()
}

pub fn are_resolved(chain: &ModelChain, claims: &[FalseClaim]) -> bool {
    // All Repays spend one stand-in vault, so the first one ends the game.
    let is_repaid =
        |claim| find_connector_spender(chain, claim).is_some_and(|it| is_late(claim, it));
    claims.iter().all(|claim| find_connector_spender(chain, claim).is_some())
        || claims.iter().any(is_repaid)
}

fn is_late(claim: &FalseClaim, spender: Inclusion) -> bool {
    spender.height.count_blocks_since(claim.height) >= PARAMETERS.claim_timeout
}

pub fn has_outcome(chain: &ModelChain, fixture: &Fixture) -> bool {
    let challenge = chain.find_spender(fixture.get_statement().channel_root).unwrap();
    challenge.is_some_and(|challenge| Transcript::read_outcome(chain, challenge).unwrap().is_some())
}

pub fn check_cheater_lost(chain: &ModelChain, transcript: &Transcript, claims: &[FalseClaim]) {
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))), "{transcript:?}");
    for claim in claims {
        let spender = find_connector_spender(chain, claim);
        assert!(spender.is_some_and(|it| !is_late(claim, it)), "{claim:?} ends in {spender:?}");
    }
}

/// Also checks that no labels on any fork, or in the mempool, would have allowed a Disprove.
pub fn check_claimant_won(fixture: &Fixture, transcript: &Transcript, moves: &[Move]) {
    assert!(matches!(transcript.outcome, Some(Outcome::Dismissed(_))), "{transcript:?}");
    let mut evidence = Evidence::default();
    for next_move in moves {
        if let MoveKind::Assert(stage) = next_move.kind {
            evidence
                .insert_opening(&fixture.graph.read_assert(stage, &next_move.transaction).unwrap());
        }
    }
    assert_eq!(evidence.find_contradiction(&fixture.get_statement()), None);
}

/// A second Assert or Select of one stage reveals secrets with which the other party wins. Two
/// Disproves may show different contradictions.
pub fn check_no_equivocation(moves: &[Move]) {
    let mut transactions = HashMap::new();
    for Move { kind, transaction, .. } in moves {
        if matches!(kind, MoveKind::Assert(_) | MoveKind::Select(_)) {
            let first = transactions.entry(kind).or_insert(transaction);
            assert!(*first == transaction, "{kind:?} has two versions");
        }
    }
}

/// A Select must not answer labels that a reorg and a crash together could take away.
pub fn check_labels_are_safe(
    fixture: &Fixture,
    chain: &ModelChain,
    stored_labels: &[AssertLabels],
    next_move: &Move,
) {
    if let MoveKind::Select(stage) = next_move.kind {
        let rounds = fixture.graph.read_transcript(chain).unwrap().unwrap().rounds;
        let is_final = rounds.iter().any(|round| round.stage == stage);
        assert!(is_final || stored_labels.iter().any(|labels| labels.stage == stage));
    }
}

/// Checks the model: the real ledger confirms each transaction at the same height.
pub fn check_valid_on_base_ledger(chain: &ModelChain) {
    let mut ledger = build_ledger();
    for block in &chain.get_blocks()[1..] {
        for entry in block {
            ledger.submit_transaction(entry.transaction.as_ref().clone()).unwrap();
        }
        assert_eq!(ledger.mine_block().txdata.len(), 1 + block.len());
    }
}
