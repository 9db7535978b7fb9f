//! What settlement decides, and that the ledger decides the same.

use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Event, Queries};
use tovana_protocol::game::{Verdict, compute_verdict_key};
use tovana_protocol::{Action, Amount, Segment, VaultIndex, encode};
use tovana_prover::Archive;
use tovana_settlement::{Records, Settlement};
use tovana_state::Tree;

use crate::fixture::Fixture;
use crate::scenarios::*;

fn settle_chain(network: &TestNetwork) -> Settlement<Tree> {
    let fixture = Fixture::new(network);
    fixture.settle_to(fixture.tip).settlement
}

/// Mines a Claim, and returns the verdict on which the ledger and settlement agree.
fn judge_claim(network: &mut TestNetwork, claimant: Actor, index: VaultIndex) -> bool {
    network.mine_block(vec![network.build_claim(claimant, index)]);
    let ledger_verdict = network.take_events().into_iter().rev().find_map(|event| match event {
        Event::ClaimJudged { is_true, .. } => Some(is_true),
        _ => None,
    });
    let claim_root = claimant.build_member().claim_root;
    assert_eq!(settle_chain(network).records.get_claim_verdict(&claim_root, index), ledger_verdict);
    ledger_verdict.unwrap()
}

#[test]
fn settled_ledger_equals_the_ledger_at_its_checkpoint() {
    let mut network = start_funded_network();
    run_bridge_scenario(&mut network);
    run_availability_scenario(&mut network);
    let expected = network.state.compute_root();
    network.settle_log();
    assert_eq!(settle_chain(&network).ledger.compute_root(), expected);
}

#[test]
fn claim_is_true_from_the_height_at_which_its_assignment_settles() {
    for (delay, expected) in [(WINDOW - 1, false), (WINDOW, true), (WINDOW + 1, true)] {
        let mut network = start_funded_network();
        let vault = redeem_new_vault(&mut network, HONEST);
        network.post_checkpoint();
        network.mine_until(network.get_height().add_blocks(delay - 1));
        assert_eq!(judge_claim(&mut network, HONEST, vault.index), expected, "delay {delay}");
    }
}

#[test]
fn claim_against_a_void_checkpoint_is_false() {
    let mut network = start_funded_network();
    let vault = redeem_new_vault(&mut network, CHEATER);
    network.post_checkpoint();
    mine_demand(&mut network);
    network.mine_until(network.get_height().add_blocks(3 * WINDOW));
    assert!(!judge_claim(&mut network, CHEATER, vault.index));
}

#[test]
fn certified_overdraft_does_not_back_a_claim() {
    let mut network = start_funded_network();
    let vault = network.deposit(Actor::User(0), Amount(1_000_000));
    let redeem = network.sign_action(CHEATER, Action::Redeem { vault_indexes: vec![vault.index] });
    network.quorum.append_segment(Segment::Operations(vec![encode(&redeem)]));
    network.settle_log();
    assert!(!judge_claim(&mut network, CHEATER, vault.index));
}

#[test]
fn posted_operation_executes_by_forced_progress_and_backs_a_claim() {
    let mut network = start_funded_network();
    let vault = network.deposit(HONEST, Amount(1_000_000));
    let redeem = network.sign_action(HONEST, Action::Redeem { vault_indexes: vec![vault.index] });
    network.settle_log();
    let posted = network.build_posted(&[redeem]);
    let height = network.mine_block(vec![posted]).height;
    network.mine_until(height.add_blocks(INCLUSION_TIMEOUT - 1));
    assert_eq!(settle_chain(&network).ledger.list_assigned_vaults().count(), 0);

    network.mine_block(vec![network.build_claim(HONEST, vault.index)]);
    let claim_root = HONEST.build_member().claim_root;
    assert_eq!(
        settle_chain(&network).records.get_claim_verdict(&claim_root, vault.index),
        Some(true)
    );
    // The settled ledger imports the Claim one height later, and must judge it the same way.
    network.mine_block(Vec::new());
    assert!(settle_chain(&network).ledger.list_open_claims().map(|claim| claim.is_true).eq([true]));
}

#[test]
fn challenge_records_guilt_so_far_and_ends_the_game() {
    let mut network = start_funded_network();
    let claim_root = CHEATER.build_member().claim_root;
    let [early, late] = [(); 2].map(|()| network.build_challenge(WATCHER, CHEATER));
    let keys =
        [&early, &late].map(|it| compute_verdict_key(&it.inputs[0].previous_output, &claim_root));
    network.mine_block(vec![early, network.build_claim(CHEATER, VaultIndex(9)), late]);

    let fixture = Fixture::new(&network);
    let (state, any_block) =
        (fixture.settle_to(fixture.tip), fixture.archive.get_finality(fixture.tip).unwrap());
    for (key, verdict) in keys.iter().zip([Verdict::Innocent, Verdict::Guilty]) {
        assert_eq!(
            fixture.run_guest(&state, Some(&any_block), key).0,
            Some(verdict.to_terminal_digest())
        );
    }
}
