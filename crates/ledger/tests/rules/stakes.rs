//! A leaver's stake, and the rollover of the vaults that it signed.

use tovana_ledger::testkit::Actor::{Operator, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{Ledger, Queries, write_genesis_state};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Action, Amount, Era, Vault, VaultIndex};
use tovana_state::Tree;

use crate::assert_refused;
use crate::claims::{assign_vault, mine_claim};
use crate::membership::{finish_epoch, fund_and_join, start_network};

#[test]
fn stake_is_released_only_after_the_delay_and_the_claims() {
    let mut network = start_network(5);
    let (leaver, parameters) = (Operator(0), network.config.parameters.clone());
    let vault = assign_vault(&mut network, leaver);
    network.settle_log();
    let release = |network: &mut TestNetwork| network.execute_action(leaver, Action::ReleaseStake);
    assert_refused(release(&mut network), "wrong_status");
    network.execute_action(leaver, Action::Leave).unwrap();
    finish_epoch(&mut network);
    network.mine_until(network.get_height().add_blocks(parameters.certificate_lifetime - 1));
    assert_refused(release(&mut network), "stake_locked");
    assert!(mine_claim(&mut network, leaver, vault.index));
    assert_refused(release(&mut network), "claims_unresolved");
    network.mine_block(vec![network.build_repay(leaver, &vault)]);
    release(&mut network).unwrap();
    assert_eq!(network.get_balance(leaver).0, parameters.operator_stake.0 / 2);
    assert_refused(release(&mut network), "nothing_to_release");

    // The retained half still answers for a false claim.
    assert!(!mine_claim(&mut network, leaver, VaultIndex(0)));
    assert_eq!(network.state.get_totals().reserve.0, parameters.operator_stake.0 / 2);
}

#[test]
fn rollover_pays_its_fee_and_unlocks_the_leavers() {
    let mut network = TestNetwork::start(Era::One);
    let (survivor, parameters) = (Watcher(0), network.config.parameters.clone());
    let old_vaults: Vec<_> = network.state.list_free_vaults().collect();
    for index in 0..2 {
        assert!(!network.state.needs_rollover(&old_vaults[0].signer_set));
        fund_and_join(&mut network, Operator(4 + index));
        network.execute_action(Operator(index), Action::Leave).unwrap();
        finish_epoch(&mut network);
    }
    assert!(network.state.needs_rollover(&old_vaults[0].signer_set));
    let release_height = network.get_height().add_blocks(parameters.certificate_lifetime);

    let leaver = Operator(0).get_address();
    let listed: Vec<_> = (network.state.list_free_vaults())
        .filter(|record| network.state.get_signers(&record.signer_set).contains(&leaver))
        .map(|record| record.vault)
        .collect();
    for vault in &listed {
        network.deposit(survivor, vault.amount);
        network
            .execute_action(survivor, Action::Redeem { vault_indexes: vec![vault.index] })
            .unwrap();
    }
    network.settle_log();
    for vault in &listed {
        assert!(mine_claim(&mut network, survivor, vault.index));
        network.mine_block(vec![network.build_repay(survivor, vault)]);
    }
    assert_eq!(network.get_balance(survivor).0, parameters.rollover_fee.0 * listed.len() as u64);
    network.mine_until(release_height);
    network.execute_action(Operator(0), Action::ReleaseStake).unwrap();
    assert_eq!(network.get_member(Operator(0)).stake, Amount::ZERO);
}

#[test]
fn leaving_before_or_after_a_false_claim_saves_no_stake() {
    for leaves_first in [false, true] {
        let mut network = start_network(5);
        let (cheater, parameters) = (Operator(0), network.config.parameters.clone());
        if leaves_first {
            network.execute_action(cheater, Action::Leave).unwrap();
            finish_epoch(&mut network);
        }
        assert!(!mine_claim(&mut network, cheater, VaultIndex(0)));
        assert_refused(network.execute_action(cheater, Action::Leave), "wrong_status");
        network.mine_until(network.get_height().add_blocks(parameters.certificate_lifetime));
        assert_refused(network.execute_action(cheater, Action::ReleaseStake), "wrong_status");
        assert_eq!(network.get_balance(cheater), Amount::ZERO);
        assert_eq!(network.state.get_totals().reserve, parameters.operator_stake);
    }
}

/// A Repay moves a whole vault to a member, and looks like a deposit to that member's key.
#[test]
fn moving_a_vault_mints_nothing_even_with_a_certificate_for_its_new_output() {
    for era in Era::ALL {
        let (mut network, survivor) = (TestNetwork::start(era), Watcher(0));
        let totals = network.state.get_totals();
        let old_vault = assign_vault(&mut network, survivor);
        network.settle_log();
        assert!(mine_claim(&mut network, survivor, old_vault.index));

        let repay = network.build_repay(survivor, &old_vault);
        let moved = Vault {
            index: VaultIndex(1_000),
            outpoint: OutPoint { txid: repay.compute_txid(), vout: 0 },
            key: repay.outputs[0].get_key().unwrap(),
            amount: repay.outputs[0].amount,
            ..old_vault
        };
        assert_eq!(moved.amount, old_vault.amount);
        let certificate =
            network.certify_vault(&moved, &network.list_seated_actors(), network.get_height());
        network.execute_operation(&certificate).unwrap();
        network.mine_block(vec![repay]);
        assert_eq!(network.state.get_totals(), totals);

        let mut rescanned = Tree::default();
        let config =
            write_genesis_state(&mut rescanned, &network.genesis, &network.balances).unwrap();
        for (index, segment) in (0..).zip(&network.quorum.segments) {
            Ledger::new(&config, &mut rescanned, &mut network.chain)
                .execute_segment(index, segment);
        }
        assert_eq!(rescanned.compute_root(), network.state.compute_root());
    }
}

#[test]
fn leaver_earns_no_rollover_fee() {
    let (mut network, leaver) = (TestNetwork::start(Era::One), Operator(0));
    let vault = network.deposit(leaver, Amount(70_000));
    for index in 0..2 {
        fund_and_join(&mut network, Operator(4 + index));
        network.execute_action(Operator(index), Action::Leave).unwrap();
        finish_epoch(&mut network);
    }
    assert!(
        network.state.needs_rollover(&network.state.get_vault(vault.index).unwrap().signer_set)
    );
    network.execute_action(leaver, Action::Redeem { vault_indexes: vec![vault.index] }).unwrap();
    network.settle_log();
    assert!(mine_claim(&mut network, leaver, vault.index));
    network.mine_block(vec![network.build_repay(leaver, &vault)]);
    assert_eq!(network.get_balance(leaver), Amount::ZERO);
}
