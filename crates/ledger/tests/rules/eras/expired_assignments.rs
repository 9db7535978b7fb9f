//! Vaults that their assignee leaves unspent.

use tovana_ledger::testkit::Actor::{self, Operator, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{MemberStatus, Queries, VaultStatus};
use tovana_protocol::{Action, Amount, BaseHeight, Parameters, Vault};

use super::vaults::{LEAVER, release_stake, retire_leaver};
use super::{ERA, get_code, start_with_parameters};
use crate::claims::{assign_vault, mine_claim};

const ASSIGNEES: [Actor; 3] = [Operator(1), Operator(2), Operator(3)];

fn start_network() -> TestNetwork {
    let parameters = Parameters {
        max_availability_delay: 13,
        inclusion_timeout: 400,
        certificate_lifetime: 401,
        challenge_window: 13,
        select_timeout: 7,
        game_timeout: 481,
        claim_timeout: 0,
        ..Parameters::default()
    };
    start_with_parameters(ERA, 5, parameters)
}

/// Returns the height at which an assignment that is made now expires.
fn compute_expiry_height(network: &TestNetwork) -> BaseHeight {
    let parameters = &network.config.parameters;
    network.get_height().add_blocks(parameters.inclusion_timeout + 2 * parameters.claim_timeout)
}

/// Forced progress is under way, so the Redeem has settled by the next block.
fn post_redeem(network: &mut TestNetwork, claimant: Actor, vault: &Vault) {
    let funding = Action::Transfer { recipient: claimant.get_address(), amount: vault.amount };
    network.execute_action(Actor::User(0), funding).unwrap();
    let redeem = network.sign_action(claimant, Action::Redeem { vault_indexes: vec![vault.index] });
    let posted = network.build_posted(&[redeem]);
    network.mine_block(vec![posted]);
    assert_eq!(get_status(network, vault).get_assignee(), Some(claimant.get_address()));
}

fn get_status(network: &TestNetwork, vault: &Vault) -> VaultStatus {
    network.state.get_vault(vault.index).unwrap().status
}

/// Returns a network in which two assignments of the vault have expired, and one in which the
/// third assignee has then redeemed it.
fn build_contested_vault() -> (Vault, [TestNetwork; 2]) {
    let mut network = start_network();
    let vault = assign_vault(&mut network, ASSIGNEES[0]);
    network.settle_log();
    network.mine_until(compute_expiry_height(&network));
    post_redeem(&mut network, ASSIGNEES[1], &vault);
    network.mine_until(compute_expiry_height(&network));
    let mut reassigned = network.clone();
    post_redeem(&mut reassigned, ASSIGNEES[2], &vault);
    (vault, [network, reassigned])
}

/// Returns how many times each assignee was credited the vault's amount since `start`.
fn count_refunds(start: &TestNetwork, end: &TestNetwork, vault: &Vault) -> [u64; 3] {
    ASSIGNEES.map(|it| (end.get_balance(it).0 - start.get_balance(it).0) / vault.amount.0)
}

#[test]
fn unclaimed_vault_locks_stakes_until_another_signer_has_moved_it() {
    for assignee in [ASSIGNEES[0], LEAVER] {
        let mut network = start_network();
        let vault = assign_vault(&mut network, assignee);
        let expiry_height = compute_expiry_height(&network);
        retire_leaver(&mut network);
        network.mine_until(BaseHeight(expiry_height.0 - 1));
        assert_eq!(get_status(&network, &vault).get_assignee(), Some(assignee.get_address()));
        network.mine_blocks(1);
        assert!(!release_stake(&mut network), "the leaver's false Claim would be free");

        // A second Redeem would replace the settled assignment that its Claim may rely on.
        let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
        assert_eq!(get_code(network.execute_action(assignee, redeem)), Err("already_claimed"));
        post_redeem(&mut network, Watcher(0), &vault);
        assert!(mine_claim(&mut network, Watcher(0), vault.index));
        network.mine_block(vec![network.build_repay(Watcher(0), &vault)]);
        assert!(release_stake(&mut network));
    }
}

#[test]
fn vault_pays_any_one_of_its_assignees_and_the_others_are_refunded() {
    let (vault, networks) = build_contested_vault();
    for (start, assignee_count) in networks.iter().zip([2, 3]) {
        let cases = (0..assignee_count).flat_map(|index| [(index, false), (index, true)]);
        for (payee_index, is_release) in cases {
            let (mut network, payee) = (start.clone(), ASSIGNEES[payee_index]);
            let spend = if is_release {
                network.build_release(payee, std::slice::from_ref(&vault))
            } else {
                assert!(mine_claim(&mut network, payee, vault.index));
                network.build_repay(payee, &vault)
            };
            network.mine_block(vec![spend]);
            let repaid = VaultStatus::Repaid { claimant: payee.get_address() };
            assert_eq!(get_status(&network, &vault), repaid);

            // Another assignee's Claim was under way. It stays true, and its Reject refunds nothing.
            let other = ASSIGNEES[(payee_index + 1) % assignee_count];
            assert!(mine_claim(&mut network, other, vault.index));
            let reject = network.build_reject(other, vault.index);
            network.mine_block(vec![reject]);
            let expected = [0, 1, 2].map(|it| u64::from(it < assignee_count && it != payee_index));
            assert_eq!(count_refunds(start, &network, &vault), expected);
            assert_eq!(network.state.get_totals().assigned_vaults, Amount::ZERO);
            for record in network.state.list_members() {
                assert_eq!((record.status, record.assignment_count), (MemberStatus::Seated, 0));
            }
        }
    }
}

#[test]
fn reject_sweep_and_theft_refund_an_expired_assignment_once() {
    let (vault, [_, start]) = build_contested_vault();
    let mut network = start.clone();
    assert!(mine_claim(&mut network, ASSIGNEES[1], vault.index));
    let reject = network.build_reject(ASSIGNEES[1], vault.index);
    network.mine_block(vec![reject]);
    assert_eq!(count_refunds(&start, &network, &vault), [0, 1, 0]);
    assert_eq!(get_status(&network, &vault), get_status(&start, &vault));

    let mut swept = network.clone();
    assert!(mine_claim(&mut swept, ASSIGNEES[0], vault.index));
    let commit = swept.mine_commit();
    swept.mine_sweeps(&commit);
    assert_eq!(swept.state.list_open_claims().count(), 0);
    let theft = network.build_spend(&[vault.outpoint], Vec::new());
    network.mine_block(vec![theft]);
    for (network, expected) in [(swept, VaultStatus::Swept), (network, VaultStatus::Lost)] {
        assert_eq!(get_status(&network, &vault), expected);
        assert_eq!(count_refunds(&start, &network, &vault), [1; 3]);
        assert_eq!(network.state.get_totals().assigned_vaults, Amount::ZERO);
    }
}
