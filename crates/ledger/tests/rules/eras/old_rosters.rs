//! What the members of an earlier roster can do after a new cosigning watcher is seated.

use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::Transaction;
use tovana_protocol::registry::Change;
use tovana_protocol::{Action, Amount, DepositPurpose, Vault};

use super::{ERA, get_code, join_network, start_network};

const AMOUNT: Amount = Amount(70_000);
const ENTRANT: Actor = Watcher(1);
const RECIPIENT: Actor = User(9);

/// Seats the entrant, and mines until `remaining_blocks` of its admission delay are left.
fn seat_entrant(network: &mut TestNetwork, remaining_blocks: u32) {
    join_network(network, ENTRANT).unwrap();
    let seat_height = network.mine_block(Vec::new()).height;
    network.settle_log();
    let delay_blocks = network.config.parameters.get_admission_delay();
    network.mine_until(seat_height.add_blocks(delay_blocks - remaining_blocks));
    assert_eq!(network.state.list_new_watchers().is_empty(), remaining_blocks == 0);
}

fn build_deposit(network: &mut TestNetwork, recipient: Actor) -> (Vault, Transaction) {
    network.build_deposit(recipient.get_address(), AMOUNT, DepositPurpose::Balance)
}

#[test]
fn old_roster_cannot_redirect_a_deposit_that_a_new_watcher_signed() {
    let mut network = start_network(ERA, 4);
    let (old_signers, old_height) = (network.list_seated_actors(), network.get_height());
    let (own_vault, own_deposit) = build_deposit(&mut network, Operator(0));
    network.mine_block(vec![own_deposit]);
    seat_entrant(&mut network, 0);
    let (vault, deposit) = build_deposit(&mut network, RECIPIENT);
    let honest = network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    let with_same_output = Vault { recipient: own_vault.recipient, ..vault };
    let with_same_index = Vault { index: vault.index, ..own_vault };
    for conflicting in [with_same_output, with_same_index] {
        let mut network = network.clone();
        let forged = network.certify_vault(&conflicting, &old_signers, old_height);
        let block = vec![deposit.clone(), network.build_posted(&[forged, honest.clone()])];
        network.mine_block(block);
        assert_eq!(network.get_balance(RECIPIENT), AMOUNT, "the old roster has taken the deposit");
    }
}

#[test]
fn old_roster_registers_vaults_during_the_admission_delay_and_after_a_retirement() {
    let mut network = start_network(ERA, 4);
    let (vault, _) = build_deposit(&mut network, RECIPIENT);
    let registration =
        network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    let register_vault = |it: &TestNetwork| get_code(it.clone().execute_operation(&registration));
    seat_entrant(&mut network, 1);
    assert_eq!(register_vault(&network), Ok(()));
    network.mine_blocks(1);
    assert_eq!(register_vault(&network), Err("certificate_expired"));
    network.mine_renewal(Watcher(0));
    let retirement =
        network.build_registry_change(Change::Retire(ENTRANT.get_address()), &[ENTRANT]);
    network.mine_block(vec![retirement]);
    assert_eq!(register_vault(&network), Ok(()));
}

#[test]
fn old_roster_commits_an_upgrade_only_during_the_admission_delay() {
    let has_committed = [2, 1].map(|remaining_blocks| {
        let mut network = start_network(ERA, 4);
        let commit =
            network.build_commit(network.build_upgrade_terms(), &network.list_seated_actors());
        seat_entrant(&mut network, remaining_blocks);
        network.mine_block(vec![commit]);
        schedule::get_era_start(&network.state).is_some()
    });
    assert_eq!(has_committed, [true, false]);
}

#[test]
fn commit_outlasts_an_outage_while_its_signers_are_a_quorum() {
    let has_committed = [0, 1, 2].map(|replaced_count| {
        let mut network = start_network(ERA, 4);
        let commit =
            network.build_commit(network.build_upgrade_terms(), &network.list_seated_actors());
        for index in 0..replaced_count {
            join_network(&mut network, Operator(4 + index)).unwrap();
            network.execute_action(Operator(index), Action::Leave).unwrap();
            network.mine_blocks(network.config.parameters.epoch_length);
            assert!(network.get_member(Operator(4 + index)).has_seat());
            network.settle_log();
        }
        network.mine_blocks(network.config.parameters.certificate_lifetime + 1);
        network.mine_block(vec![commit]);
        schedule::get_era_start(&network.state).is_some()
    });
    assert_eq!(has_committed, [true, true, false]);
}

/// Watcher 0 colludes with the operators. Watcher 1 is honest, and returns from an absence.
#[test]
#[should_panic(expected = "the old roster has taken the deposit")]
fn roster_with_a_lapsed_lease_cannot_redirect_a_later_deposit() {
    let mut network = TestNetwork::from_era(ERA, Default::default(), 4, 2);
    network.fund_genesis();
    network.mine_blocks(network.config.parameters.cosigner_lease);
    network.mine_renewal(Watcher(0));
    let (mut old_signers, old_height) = (network.list_seated_actors(), network.get_height());
    old_signers.retain(|signer| *signer != Watcher(1));
    network.mine_renewal(Watcher(1));
    let (vault, deposit) = build_deposit(&mut network, RECIPIENT);
    let honest = network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    network.clone().execute_operation(&honest).unwrap();
    let redirected = Vault { recipient: Operator(0).get_address(), ..vault };
    let forged = network.certify_vault(&redirected, &old_signers, old_height);
    let block = vec![deposit, network.build_posted(&[forged, honest])];
    network.mine_block(block);
    assert_eq!(network.get_balance(RECIPIENT), AMOUNT, "the old roster has taken the deposit");
}

/// The same coalition needs no certificate after the return of watcher 1.
#[test]
#[should_panic(expected = "the coalition has taken the vault")]
fn credit_from_a_lapse_cannot_redeem_a_later_vault_and_keep_its_own() {
    let mut network = TestNetwork::from_era(ERA, Default::default(), 4, 2);
    network.fund_genesis();
    network.mine_blocks(network.config.parameters.cosigner_lease);
    network.mine_renewal(Watcher(0));
    let mut coalition = network.list_seated_actors();
    coalition.retain(|signer| *signer != Watcher(1));
    let (own_vault, own_deposit) = build_deposit(&mut network, Operator(0));
    let registration = network.certify_vault(&own_vault, &coalition, network.get_height());
    network.execute_operation(&registration).unwrap();
    network.mine_block(vec![own_deposit]);
    network.mine_renewal(Watcher(1));
    let vault = network.deposit(RECIPIENT, AMOUNT);
    let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
    network.execute_action(Operator(0), redeem).unwrap();
    network.settle_log();
    assert!(crate::claims::mine_claim(&mut network, Operator(0), vault.index));
    let repay = network.build_repay(Operator(0), &vault);
    let own_spend = network.build_spend(&[own_vault.outpoint], Vec::new());
    network.mine_block(vec![repay, own_spend]);
    let lost_amount = network.state.get_totals().lost_vaults;
    assert_eq!(lost_amount, Amount::ZERO, "the coalition has taken the vault");
}
