//! Single histories. Those about signing are the counterexamples of the Release's model.

mod simulation;
mod world;

use std::convert::Infallible;

use tovana_keys::{ToBitcoin, ToProtocol};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::graph::release::MAX_RELEASE_VAULTS;
use tovana_protocol::{Action, Amount, BaseHeight, Era, Parameters, Vault};

use self::world::{COLLUDER, HONEST, WINDOW_BLOCKS, World, list_indexes};
use super::planner::{Plan, ReleasePlanner};
use super::presence::Availability::{self, Absent, LastinglyAbsent, Ready, Refusing};

fn assign_two_vaults(assignee: Actor) -> (World, Vec<Vault>) {
    let mut world = World::new();
    let vaults = world.vaults[..2].to_vec();
    assert!(world.redeem_vaults(assignee, &vaults));
    world.network.settle_log();
    (world, vaults)
}

fn sign_two_vaults(assignee: Actor) -> (World, Vec<Vault>, bitcoin::Transaction) {
    let (mut world, vaults) = assign_two_vaults(assignee);
    let release = world.authorize_release(assignee, &list_indexes(&vaults)).unwrap();
    let release = world.sign_release(assignee, release);
    (world, vaults, release)
}

/// `availability` is the colluder's.
fn plan_step(
    planner: &mut ReleasePlanner,
    world: &World,
    tip: BaseHeight,
    availability: Availability,
) -> Plan {
    let get_availability =
        |signer: &_| if *signer == COLLUDER.get_address() { availability } else { Ready };
    let find_spend = |vault: &_| Ok::<_, Infallible>(world.find_spend(HONEST, vault));
    let Ok(plan) = planner.plan_step(&world.network.state, tip, get_availability, find_spend);
    plan
}

#[test]
fn signer_refuses_unless_a_claim_on_each_vault_would_be_true() {
    let (mut world, vaults) = assign_two_vaults(COLLUDER);
    let [claimed, owed, foreign, unsettled, free] =
        [0, 1, 2, 3, 4].map(|it| world.vaults[it].clone());
    assert!(world.redeem_vaults(HONEST, std::slice::from_ref(&foreign)));
    world.network.settle_log();
    assert!(world.redeem_vaults(COLLUDER, std::slice::from_ref(&unsettled)));
    assert!(world.confirm_transaction(world.build_claim(COLLUDER, &vaults[0])));
    world.check_holdings();
    assert!(world.authorize_release(COLLUDER, &[owed.index]).is_ok());
    for vault in [claimed, foreign, unsettled, free, owed.clone()] {
        assert!(world.authorize_release(COLLUDER, &[owed.index, vault.index]).is_err());
    }
    for count in [0, MAX_RELEASE_VAULTS + 1] {
        let error = world.authorize_release(COLLUDER, &vec![owed.index; count]).err().unwrap();
        assert_eq!(
            error.to_string(),
            format!("vault_indexes has {count} entries; expected 1 to 256")
        );
    }
}

#[test]
fn release_spends_only_its_vaults_and_their_leaves() {
    let (mut world, vaults, release) = sign_two_vaults(HONEST);
    let leaves = vaults.iter().map(|vault| world.compute_leaf(HONEST, vault));
    let outpoints = release.input.iter().map(|input| input.previous_output.to_protocol());
    assert!(outpoints.eq(vaults.iter().map(|vault| vault.outpoint).chain(leaves)));
    assert!(world.confirm_release(&release));
    world.check_holdings();
    assert_eq!(world.network.get_member(HONEST).assignment_count, 0);
    assert!(world.authorize_release(HONEST, &[vaults[0].index]).is_err());
}

#[test]
fn no_signature_of_a_release_is_valid_in_another_transaction() {
    let (mut world, _, release) = sign_two_vaults(HONEST);
    for input in &release.input {
        let part = bitcoin::Transaction { input: vec![input.clone()], ..release.clone() };
        assert!(!world.confirm_release(&part));
    }
    let mut redirected = release.clone();
    redirected.output[1] = world.build_repay(COLLUDER, &world.vaults[1]).outputs[0].to_bitcoin();
    assert!(!world.confirm_release(&redirected));
    assert!(world.confirm_release(&release));
}

#[test]
fn claim_cannot_confirm_after_the_release() {
    let (mut world, vaults, release) = sign_two_vaults(HONEST);
    assert!(world.confirm_release(&release));
    assert!(!world.confirm_transaction(world.build_claim(HONEST, &vaults[0])));
}

#[test]
fn withheld_release_cannot_confirm_after_its_assignment_was_refunded() {
    let (mut world, vaults, release) = sign_two_vaults(COLLUDER);
    assert!(world.confirm_transaction(world.build_claim(COLLUDER, &vaults[0])));
    assert!(world.confirm_transaction(world.build_reject(COLLUDER, &vaults[0])));
    world.check_holdings();
    assert_eq!(world.network.get_member(COLLUDER).assignment_count, 1);
    assert!(!world.confirm_release(&release));
}

/// Also returns the height at which the vaults would settle without attestations.
fn start_planner() -> (World, Vec<Vault>, ReleasePlanner, BaseHeight) {
    let redeem_height = World::new().network.get_height();
    let ((world, vaults), mut planner) =
        (assign_two_vaults(HONEST), ReleasePlanner::new(HONEST.get_address()));
    for vault in &vaults {
        planner.add_vault(&world.network.state, vault.clone(), redeem_height);
    }
    (world, vaults, planner, redeem_height.add_blocks(WINDOW_BLOCKS))
}

#[test]
fn claim_waits_for_an_absent_signer_only_as_long_as_early_settlement_saved() {
    let (world, vaults, mut planner, claim_height) = start_planner();
    assert_eq!(
        plan_step(&mut planner, &world, BaseHeight(claim_height.0 - 1), Absent),
        Plan::default()
    );
    assert_eq!(plan_step(&mut planner, &world, claim_height, Absent).claims, vaults);
    assert_eq!(plan_step(&mut planner, &world, claim_height, Ready), Plan::default());
}

#[test]
fn claim_on_the_vault_of_a_lastingly_absent_signer_repays_within_4500_blocks_from_era_3_on() {
    for (era, delay_blocks) in [(Era::Two, 720), (Era::Three, 120)] {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 2, 1);
        network.fund_genesis();
        let vault = network.deposit(HONEST, Amount(1_000_000));
        let redeem_height = network.get_height();
        network
            .execute_action(HONEST, Action::Redeem { vault_indexes: vec![vault.index] })
            .unwrap();
        let mut planner = ReleasePlanner::new(HONEST.get_address());
        planner.add_vault(&network.state, vault, redeem_height);
        let mut is_claimed = |age_blocks, availability| {
            let (tip, find_spend) =
                (redeem_height.add_blocks(age_blocks), |_: &_| Ok::<_, Infallible>(None));
            let Ok(plan) = planner.plan_step(&network.state, tip, |_| availability, find_spend);
            !plan.claims.is_empty()
        };
        assert!(!is_claimed(719, Absent) && !is_claimed(delay_blocks - 1, LastinglyAbsent));
        assert!(is_claimed(delay_blocks, LastinglyAbsent));
        let repay_blocks = delay_blocks + network.genesis.get_claim_terms().timeout;
        assert_eq!(repay_blocks <= 4_500 - 60, era == Era::Three, "{repay_blocks}");
    }
}

#[test]
fn claim_does_not_wait_for_a_refusing_signer() {
    let (world, vaults, mut planner, _) = start_planner();
    assert_eq!(plan_step(&mut planner, &world, BaseHeight(0), Refusing).claims, vaults);
}

#[test]
fn failed_session_is_repeated_once_a_block_until_the_claim_is_due() {
    let (world, vaults, mut planner, claim_height) = start_planner();
    for tip in (claim_height.0 - 2..claim_height.0).map(BaseHeight) {
        assert!(plan_step(&mut planner, &world, tip, Ready).proposal.is_some());
        planner.record_fault(&COLLUDER.get_address(), tip);
        assert_eq!(plan_step(&mut planner, &world, tip, Ready), Plan::default());
    }
    assert_eq!(plan_step(&mut planner, &world, claim_height, Ready).claims, vaults);
}

#[test]
fn release_that_loses_a_conflict_is_proposed_again_for_its_other_vaults() {
    let (mut world, vaults, mut planner, tip) = start_planner();
    let proposal = plan_step(&mut planner, &world, tip, Ready).proposal.unwrap();
    planner.set_submitted(&proposal.vault_indexes, true);
    assert!(world.confirm_transaction(world.build_claim(HONEST, &vaults[0])));
    assert_eq!(plan_step(&mut planner, &world, tip, Absent), Plan::default());
    planner.set_submitted(&proposal.vault_indexes, false);
    let Plan { claims, proposal } = plan_step(&mut planner, &world, tip, Ready);
    assert_eq!(claims, vaults[..1]);
    assert_eq!(proposal.unwrap().vault_indexes, [vaults[1].index]);
}
