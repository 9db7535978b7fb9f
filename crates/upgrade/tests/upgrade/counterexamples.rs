//! The traces by which the model of eras refutes simpler designs, and others of their kind.
//!
//! Those about withdrawals and posted operations need no participant. They are in the ledger's
//! `tests/rules/eras/upgrade.rs`.

use tovana_bridge::presign::Reservation;
use tovana_keys::{Keys, ToProtocol as _};
use tovana_ledger::testkit::Actor;
use tovana_ledger::{MemberStatus, Queries, VaultStatus, schedule};
use tovana_protocol::base::TxOut;
use tovana_protocol::registry::Change;
use tovana_protocol::{Amount, Era, Member, Vault};
use tovana_upgrade::{
    Coin, Consent, Inventory, MAX_SWEEPS, OldVault, Participant, Plan, SignedSweep, UpgradeError,
    get_abort_height,
};

use crate::attempt::{Coordinator, Step, collect_inventory};
use crate::world::{AMOUNT, Deposit, HONEST_INDEX, World};

const CLAIMANT: Actor = Actor::Operator(1);

/// Returns a world with a settled free vault that the claimant can redeem.
fn create_world() -> (World, Vault) {
    let mut world = World::new(Era::One);
    let vault = world.fund_claimant(CLAIMANT);
    world.wait_for_settlement();
    (world, vault)
}

fn run_attempt(world: &mut World, step: Step) -> Coordinator {
    let mut coordinator = Coordinator::new(world).unwrap();
    coordinator.run_until(world, step).unwrap();
    coordinator
}

fn broadcast_commit(world: &mut World, delay_blocks: u32) {
    let commit = run_attempt(world, Step::Finished).get_commit(world).unwrap();
    world.broadcast_after(delay_blocks, commit);
}

fn assign_vault(world: &mut World, vault: &Vault) {
    assert!(world.redeem_vault(CLAIMANT, vault));
    world.wait_for_settlement();
}

fn count_abort_blocks(world: &World) -> u32 {
    let height = world.get_height();
    get_abort_height(&world.get_parameters(), height).count_blocks_since(height)
}

fn propose_altered_plan(world: &mut World, alter: impl FnOnce(&mut Plan)) -> UpgradeError {
    world.mine_blocks(1);
    let mut coordinator = run_attempt(world, Step::Join);
    alter(coordinator.plan.as_mut().unwrap());
    coordinator.run_until(world, Step::Authorize).unwrap_err()
}

fn get_status(world: &World, vault: &Vault) -> VaultStatus {
    world.network.state.get_vault(vault.index).unwrap().status
}

#[test]
fn assigned_or_unfunded_vault_shares_no_sweep() {
    let merge_last_sweep = |plan: &mut Plan| {
        let isolated = plan.sweeps.pop().unwrap();
        plan.sweeps[0].extend(isolated);
    };
    let (mut world, vault) = create_world();
    assign_vault(&mut world, &vault);
    assert_eq!(
        propose_altered_plan(&mut world, merge_last_sweep),
        UpgradeError::SharedSweep(vault.index)
    );

    let (mut world, _) = create_world();
    let index = world.certify_deposit().vault.index;
    assert_eq!(
        propose_altered_plan(&mut world, merge_last_sweep),
        UpgradeError::SharedSweep(index)
    );
}

#[test]
fn unregistered_vault_needs_a_sweep_to_its_own_recipient() {
    let (mut world, _) = create_world();
    let expected = UpgradeError::MissingSweep(world.certify_deposit().vault.index);
    assert_eq!(propose_altered_plan(&mut world, |plan| drop(plan.sweeps.pop())), expected);
    let redirect = |plan: &mut Plan| {
        plan.sweeps.last_mut().unwrap()[0].vault.recipient = CLAIMANT.get_address()
    };
    assert_eq!(propose_altered_plan(&mut world, redirect), expected);
}

#[test]
fn no_sweep_spends_the_connector_of_another() {
    let (mut world, _) = create_world();
    let error = propose_altered_plan(&mut world, |plan| {
        let mut connector = plan.sweeps[0].clone();
        (connector[0].vault.amount, connector[0].vault.outpoint.vout) = (Amount::ZERO, 1);
        plan.sweeps.push(connector);
    });
    assert_eq!(error, UpgradeError::InvalidRequest("the amount of a vault is out of range"));
}

#[test]
fn second_attempt_cannot_repeat_the_commit_of_the_first() {
    let (mut world, _) = create_world();
    let first_terms = run_attempt(&mut world, Step::Insert).plan.unwrap().terms;
    let error = propose_altered_plan(&mut world, |plan| plan.terms = first_terms);
    assert!(matches!(error, UpgradeError::UsedIndex { .. }), "{error}");
}

#[test]
fn commit_that_settlement_could_ignore_gets_no_sweep() {
    let (mut world, _) = create_world();
    let mut coordinator = run_attempt(&mut world, Step::Prepare);
    coordinator.signatures[1].0[0] ^= 1;
    let expected = UpgradeError::InvalidRequest("settlement would ignore the commit");
    assert_eq!(coordinator.call_next_node(&mut world), Err(expected));

    let roster_height = coordinator.plan.unwrap().terms.roster_height;
    world.mine_blocks(100);
    let error = propose_altered_plan(&mut world, |plan| plan.terms.roster_height = roster_height);
    assert_eq!(error, UpgradeError::ExpiringRoster(roster_height));
}

#[test]
fn commit_is_signed_only_with_every_graph_and_every_valid_sweep() {
    type Fault = fn(&mut Coordinator);
    let faults: [(Step, Fault); 3] = [
        (Step::Authorize, |coordinator| _ = coordinator.new_vaults.remove(0)),
        (Step::Authorize, |coordinator| _ = coordinator.sweeps.remove(0)),
        (Step::Insert, |coordinator| coordinator.sweep_signatures[0][0].0[0] ^= 1),
    ];
    let errors = faults.map(|(step, inject_fault)| {
        let (mut world, _) = create_world();
        let mut coordinator = run_attempt(&mut world, step);
        inject_fault(&mut coordinator);
        coordinator.run_until(&mut world, Step::Finished).unwrap_err()
    });
    use UpgradeError::{UnknownSweep, UnsignedSweep};
    assert_eq!(errors, [UnknownSweep(0), UnsignedSweep(0), UnsignedSweep(0)]);
}

#[test]
fn failed_write_of_the_decision_gives_no_signature() {
    let (mut world, _) = create_world();
    run_attempt(&mut world, Step::SignCommit);
    let (tip, error) = (world.get_height(), UpgradeError::InvalidRequest("the disk is full"));
    let result = world.call_node(HONEST_INDEX, |node, view| {
        node.participant.sign_commit(view, tip, |_| Err(error.clone()))
    });
    assert_eq!(result, Err(error));
    world.check_invariants();
}

#[test]
fn false_claim_before_the_decision_stops_the_attempt() {
    let (mut world, vault) = create_world();
    let mut coordinator = run_attempt(&mut world, Step::SignCommit);
    world.claim_vault(CLAIMANT, &vault);
    world.mine_blocks(1);
    let expected = UpgradeError::FalseClaimant(CLAIMANT.get_address());
    assert_eq!(coordinator.call_next_node(&mut world), Err(expected.clone()));
    assert_eq!(Coordinator::new(&mut world).err(), Some(expected));
}

#[test]
fn sweeps_overtake_false_claims_that_follow_the_decision() {
    let (mut world, vault) = create_world();
    let (late, parameters) = (world.certify_deposit(), world.get_parameters());
    world.network.execute_operation(&late.registration).unwrap();
    world.honest_delay_blocks = parameters.challenge_window;
    let delay_blocks = count_abort_blocks(&world) + parameters.challenge_window;
    broadcast_commit(&mut world, delay_blocks);
    world.claim_vault(CLAIMANT, &vault);
    world.claim_vault(CLAIMANT, &late.vault);
    world.broadcast_after(parameters.certificate_lifetime, late.transaction);
    world.check_invariants();
    assert_eq!([&vault, &late.vault].map(|it| get_status(&world, it)), [VaultStatus::Swept; 2]);
}

#[test]
fn withheld_commit_is_aborted_before_a_later_claim_is_repaid() {
    let (mut world, vault) = create_world();
    let delay_blocks = world.get_parameters().claim_timeout;
    broadcast_commit(&mut world, delay_blocks);
    assign_vault(&mut world, &vault);
    world.claim_vault(CLAIMANT, &vault);
    world.check_invariants();
    let expected = VaultStatus::Repaid { claimant: CLAIMANT.get_address() };
    assert_eq!((world.find_commit(), get_status(&world, &vault)), (None, expected));
}

#[test]
fn vault_that_is_assigned_during_the_attempt_is_swept_and_its_claimant_refunded() {
    let (mut world, vault) = create_world();
    let mut coordinator = run_attempt(&mut world, Step::SignCommit);
    assign_vault(&mut world, &vault);
    world.claim_vault(CLAIMANT, &vault);
    coordinator.run_until(&mut world, Step::Finished).unwrap();
    world.broadcast_after(0, coordinator.get_commit(&world).unwrap());
    world.check_invariants();
    assert_eq!(
        (get_status(&world, &vault), world.network.get_balance(CLAIMANT)),
        (VaultStatus::Swept, AMOUNT)
    );
}

#[test]
fn commit_is_not_signed_after_the_timeout() {
    let (mut world, _) = create_world();
    let mut coordinator = run_attempt(&mut world, Step::SignCommit);
    world.mine_blocks(count_abort_blocks(&world));
    assert_eq!(coordinator.call_next_node(&mut world), Err(UpgradeError::WrongStep));
    assert!(!world.is_paused());
}

#[test]
fn member_signs_no_vault_or_release_until_its_abort_is_final_even_after_a_crash() {
    let (mut world, _) = create_world();
    world.honest_delay_blocks = 10;
    run_attempt(&mut world, Step::Finished);
    for _ in 0..=count_abort_blocks(&world) + world.honest_delay_blocks {
        world.restart_node(HONEST_INDEX);
        assert!(world.is_paused());
        world.mine_blocks(1);
    }
    assert!(!world.is_paused());
}

#[test]
fn member_that_crashes_after_the_decision_still_sweeps() {
    let (mut world, vault) = create_world();
    broadcast_commit(&mut world, 0);
    world.restart_node(HONEST_INDEX);
    world.check_invariants();
    assert_eq!(get_status(&world, &vault), VaultStatus::Swept);
}

#[test]
fn deposit_that_is_funded_two_eras_late_is_credited_once() {
    let (mut world, _) = create_world();
    let late = world.certify_deposit();
    world.network.execute_operation(&late.registration).unwrap();
    for _ in 0..2 {
        broadcast_commit(&mut world, 0);
        world.wait_for_settlement();
    }
    world.broadcast_after(0, late.transaction);
    world.check_invariants();
    assert_eq!(world.network.state.get_account(&late.vault.recipient).balance, AMOUNT);
}

fn spend_deposit_input(world: &mut World, deposit: &Deposit) {
    let input = deposit.transaction.inputs[0].previous_output;
    let conflict = world.network.build_spend(&[input], vec![TxOut::to_anchor()]);
    world.broadcast_after(0, conflict);
    world.wait_for_settlement();
}

fn has_sweep_for(plan: &Plan, deposit: &Deposit) -> bool {
    plan.sweeps.iter().flatten().any(|old| old.vault.recipient == deposit.vault.recipient)
}

#[test]
fn deposit_that_is_revoked_two_eras_late_needs_no_further_sweep() {
    let (mut world, _) = create_world();
    let abandoned = world.certify_deposit();
    for _ in 0..2 {
        broadcast_commit(&mut world, 0);
        world.wait_for_settlement();
    }
    spend_deposit_input(&mut world, &abandoned);
    let plan = run_attempt(&mut world, Step::Finished).plan.unwrap();
    assert!(!has_sweep_for(&plan, &abandoned), "the plan sweeps a vault that nobody can fund");
}

#[test]
fn member_without_its_graph_omits_a_registered_vault_only_for_a_conflicted_deposit() {
    let (mut world, _) = create_world();
    let [abandoned, fundable] = [(); 2].map(|()| world.certify_deposit());
    for deposit in [&abandoned, &fundable] {
        world.network.execute_operation(&deposit.registration).unwrap();
    }
    spend_deposit_input(&mut world, &abandoned);
    let error = propose_altered_plan(&mut world, |plan| {
        plan.sweeps.retain(|sweep| sweep[0].vault != fundable.vault);
        plan.unfundable_deposits.push(fundable.transaction.encode());
    });
    assert_eq!(error, UpgradeError::MissingSweep(fundable.vault.index));

    world.mine_blocks(1);
    let mut coordinator = Coordinator::new(&mut world).unwrap();
    coordinator.graphless_index = Some(1);
    coordinator.run_until(&mut world, Step::Finished).unwrap();
    let plan = coordinator.plan.unwrap();
    assert!(!has_sweep_for(&plan, &abandoned), "the plan needs the signers of an unfundable vault");
}

#[test]
fn coordinator_without_its_graph_omits_the_vault_of_a_conflicted_deposit() {
    let (mut world, _) = create_world();
    let abandoned = world.certify_deposit();
    world.network.execute_operation(&abandoned.registration).unwrap();
    spend_deposit_input(&mut world, &abandoned);
    let proposals = std::mem::take(&mut world.proposals);
    let mut coordinator = Coordinator::new(&mut world).unwrap();
    world.proposals = proposals;
    coordinator.run_until(&mut world, Step::Finished).unwrap();
    let has_sweep = has_sweep_for(&coordinator.plan.unwrap(), &abandoned);
    assert!(!has_sweep, "the coordinator needs the signers of an unfundable vault");
}

#[test]
fn false_proof_of_a_conflict_removes_no_vault() {
    let (mut world, _) = create_world();
    let fundable = world.certify_deposit();
    let mut inventory = collect_inventory(&mut world).unwrap();
    let proofs = [vec![0xff; 9], fundable.transaction.encode()];
    world.call_node(0, |_, view| inventory.insert_conflict_proofs(view, &proofs));
    inventory.remove_unfundable_vaults();
    assert!(inventory.isolated_vaults.contains_key(&fundable.vault.outpoint));
}

#[test]
fn newcomer_joins_no_plan_whose_roster_precedes_its_seat() {
    let (mut world, _) = create_world();
    let (newcomer, coin_key) = (Actor::Watcher(1), Keys::from_seed([9; 32]).payout);
    let stake = world.get_parameters().watcher_stake;
    world.fund_account(newcomer, stake);
    let join = world.network.build_join(newcomer, &world.network.list_seated_actors());
    world.network.execute_action(newcomer, join).unwrap();

    let mut plan = run_attempt(&mut world, Step::Join).plan.unwrap();
    let (coin, start_height) = (world.create_coin(), world.get_height());
    plan.coins
        .insert(newcomer.get_address(), Coin { outpoint: coin, key: coin_key.get_output_key() });
    let consent = Consent { era_parameters: plan.terms.era_parameters, coin };
    let mut participant =
        Participant::new(world.get_parameters(), newcomer.derive_key(), coin_key, None);
    participant.pause_signing(consent, start_height, Inventory::default()).unwrap();
    for is_settled in [false, true] {
        let record = world.settlement.ledger.get_member(&newcomer.get_address());
        assert_eq!(record.is_some_and(|it| it.has_seat()), is_settled);
        let result = world.call_node(0, |_, view| participant.join_plan(view, plan.clone()));
        let reason = "signers lacks this member, which has not left";
        assert_eq!(result, Err(UpgradeError::InvalidRequest(reason)));
        world.wait_for_settlement();
    }
}

#[test]
fn attempt_cannot_be_dated_in_the_previous_era() {
    let (mut world, _) = create_world();
    broadcast_commit(&mut world, 0);
    world.wait_for_settlement();
    let mut coordinator = Coordinator::new(&mut world).unwrap();
    coordinator.start_height = schedule::get_era_start(&world.settlement.records).unwrap().height;
    let expected = UpgradeError::InvalidRequest("the height of the pause is in an earlier era");
    assert_eq!(coordinator.run_until(&mut world, Step::Finished), Err(expected));
}

/// Returns a plan with a sweep of a deposit that no member has certified.
fn plan_unknown_vault(world: &mut World, index_offset: u32) -> Coordinator {
    let next_index = world.next_index;
    world.next_index.0 += index_offset;
    let (vault, mut proposal) = (world.certify_deposit().vault, world.proposals.pop().unwrap());
    world.next_index = next_index;
    let mut coordinator = run_attempt(world, Step::Join);
    let plan = coordinator.plan.as_mut().unwrap();
    plan.old_deposits.insert(vault.outpoint.txid, proposal.deposits.remove(0));
    plan.sweeps
        .push(vec![OldVault { vault, signer_set: Member::hash_signer_set(&proposal.signers) }]);
    coordinator
}

#[test]
fn no_sweep_redirects_an_unknown_deposit_or_spends_one_of_the_new_era() {
    for (index_offset, is_redirected) in [(0, true), (1_000, true), (1_000, false)] {
        let (mut world, _) = create_world();
        let mut coordinator = plan_unknown_vault(&mut world, index_offset);
        let vault = &mut coordinator.plan.as_mut().unwrap().sweeps.last_mut().unwrap()[0].vault;
        if is_redirected {
            vault.recipient = CLAIMANT.get_address();
        }
        let expected = UpgradeError::UnknownVault(vault.index);
        assert_eq!(coordinator.call_next_node(&mut world), Err(expected));
    }
}

#[test]
fn deposit_that_only_other_members_certified_is_swept_to_its_recipient() {
    let (mut world, _) = create_world();
    let mut coordinator = plan_unknown_vault(&mut world, 0);
    coordinator.run_until(&mut world, Step::Finished).unwrap();
    world.broadcast_after(0, coordinator.get_commit(&world).unwrap());
    world.broadcast_after(10, world.deposits[0].transaction.clone());
    world.check_invariants();
}

#[test]
fn sweep_credits_a_funded_deposit_whose_certificate_expired_unregistered() {
    for era in Era::ALL {
        let mut world = World::new(era);
        let deposit = world.certify_deposit();
        world.broadcast_after(0, deposit.transaction);
        world.mine_blocks(world.get_parameters().certificate_lifetime + 1);
        world.wait_for_settlement();
        broadcast_commit(&mut world, 0);
        world.check_invariants();
    }
}

/// Omitting the sweeps of expired certificates would leave this vault uncredited, or credited
/// under the old channels.
#[test]
fn registered_vault_is_swept_if_it_is_funded_with_the_commit_after_its_certificate_expired() {
    for is_funded_first in [true, false] {
        let (mut world, _) = create_world();
        let late = world.certify_deposit();
        world.network.execute_operation(&late.registration).unwrap();
        world.mine_blocks(world.get_parameters().certificate_lifetime);
        world.wait_for_settlement();
        broadcast_commit(&mut world, is_funded_first.into());
        world.broadcast_after(0, late.transaction);
        world.check_invariants();
    }
}

#[test]
#[should_panic(expected = "SweepCount")]
fn unfunded_vaults_do_not_block_the_upgrade() {
    let (mut world, _) = create_world();
    for _ in 0..=MAX_SWEEPS {
        let registration = world.certify_deposit().registration;
        world.network.execute_operation(&registration).unwrap();
    }
    world.mine_blocks(world.get_parameters().certificate_lifetime);
    world.wait_for_settlement();
    broadcast_commit(&mut world, 0);
    world.broadcast_after(0, world.deposits[0].transaction.clone());
    world.check_invariants();
}

#[test]
fn unfunded_vaults_of_all_coordinators_fit_in_one_renewal() {
    // Returns whether the upgrade has an obstacle, and whether deposits must pause.
    let assess_inventory = |world: &mut World| {
        let (inventory, ledger) = (collect_inventory(world).unwrap(), &world.settlement.ledger);
        (inventory.check_sweep_count(ledger).is_err(), inventory.needs_deposit_pause(ledger))
    };
    let [mut era_1, mut world] = [Era::One, Era::NEWEST].map(|era| {
        let mut world = World::new(era);
        (0..40 * 256).for_each(|_| drop(world.certify_deposit()));
        world
    });
    assert_eq!(assess_inventory(&mut era_1), (true, false), "a pause revokes nothing in era 1");
    assert_eq!(assess_inventory(&mut world), (false, true));

    let unfunded = world.deposits[1..].iter();
    let permits: Vec<_> = unfunded.map(|it| it.transaction.inputs[0].previous_output).collect();
    for permits in permits.chunks(256) {
        let revocation = world.network.build_spend(permits, vec![TxOut::to_anchor()]);
        world.broadcast_after(0, revocation);
    }
    world.broadcast_after(0, world.deposits[0].transaction.clone());
    world.mine_blocks(1);
    assert_eq!(assess_inventory(&mut world), (false, false));
    broadcast_commit(&mut world, 0);
    world.check_invariants();
    assert!(world.find_commit().is_some());
}

/// Confirms a commit just before the aborts, once its roster is older than `certificate_lifetime`.
/// Returns its sweeps, which a faulty participant has kept.
fn confirm_withheld_commit(world: &mut World) -> Vec<SignedSweep> {
    let delay_blocks = world.get_parameters().certificate_lifetime;
    world.honest_delay_blocks = delay_blocks;
    broadcast_commit(world, delay_blocks);
    let decision = world.nodes[HONEST_INDEX].read_decision().unwrap();
    world.mine_blocks(delay_blocks + 1);
    assert!(world.is_confirmed(decision.commit_txid));
    world.honest_delay_blocks = 0;
    decision.sweeps.clone()
}

fn check_sweeps_slash_nobody(world: &mut World, sweeps: &[SignedSweep]) {
    for sweep in sweeps {
        world.broadcast_after(0, sweep.to_transaction().unwrap().to_protocol());
    }
    world.mine_blocks(world.get_parameters().certificate_lifetime + 5);
    let status = world.network.get_member(CLAIMANT).status;
    assert_ne!(status, MemberStatus::Slashed, "an honest signer is slashed");
    world.check_invariants();
}

#[test]
fn withheld_commit_slashes_nobody_if_every_abort_is_later_than_its_roster() {
    let mut world = World::new(Era::NEWEST);
    let sweeps = confirm_withheld_commit(&mut world);
    check_sweeps_slash_nobody(&mut world, &sweeps);
}

#[test]
#[should_panic(expected = "an honest signer is slashed")]
fn sweeps_of_an_ignored_commit_slash_nobody_in_era_1() {
    let (mut world, _) = create_world();
    let sweeps = confirm_withheld_commit(&mut world);
    check_sweeps_slash_nobody(&mut world, &sweeps);
}

#[test]
fn members_resume_after_an_ignored_commit_and_the_next_upgrade_voids_its_sweeps() {
    let (mut world, _) = create_world();
    let sweeps = confirm_withheld_commit(&mut world);
    assert_eq!((world.find_commit(), world.is_paused()), (None, false));
    broadcast_commit(&mut world, 0);
    world.mine_blocks(2);
    check_sweeps_slash_nobody(&mut world, &sweeps);
}

/// `fd3505e` answered any valid reservation with Rejects, and stored nothing until the next round.
#[test]
#[should_panic(expected = "an old channel can have a Reject")]
fn new_vaults_are_above_every_index_that_a_watcher_could_propose_in_era_1() {
    let (mut world, _) = create_world();
    let (height, key) = (world.get_height(), Actor::Watcher(0).derive_key());
    let index = run_attempt(&mut world, Step::Finished).new_vaults[0].index;
    let network_id = &world.network.config.network_id;
    let reservation = Reservation::sign(network_id, &key, key.get_address(), index, 1);
    assert!(
        !reservation.verify(network_id, height),
        "an old channel can have a Reject for vault {index}"
    );
}

#[test]
fn no_member_joins_a_plan_that_an_admitted_watcher_could_void_before_the_abort() {
    let (mut world, entrant) = (World::new(Era::NEWEST), Actor::Watcher(1));
    let change = Change::Admit(entrant.get_address());
    let admission = world.network.build_registry_change(change, &[Actor::Watcher(0), entrant]);
    world.broadcast_after(0, admission);
    world.mine_blocks(2);
    run_attempt(&mut world, Step::Authorize);
    world.mine_blocks(2 * world.get_parameters().select_timeout);
    let error = propose_altered_plan(&mut world, |_| {});
    assert!(matches!(error, UpgradeError::ExpiringRoster(_)), "{error}");
}
