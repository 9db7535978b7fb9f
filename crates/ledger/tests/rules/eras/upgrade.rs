//! Commits and sweeps, from each era.

use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{MemberStatus, Queries, VaultStatus, WithdrawalId, WithdrawalState, schedule};
use tovana_protocol::{
    Action, Amount, COMMIT_ANCHOR_VOUT, DepositPurpose, Era, UpgradeTerms, Vault, VaultIndex,
};

use super::{ERA, ERAS, claim_vaults, get_code, start_network};

const AMOUNT: Amount = Amount(1_000_000);
const USER: Actor = Actor::User(0);
const CLAIMANT: Actor = Actor::Operator(0);

fn get_status(network: &TestNetwork, index: VaultIndex) -> VaultStatus {
    network.state.get_vault(index).unwrap().status
}

fn register_vault(network: &mut TestNetwork) -> (Vault, tovana_protocol::base::Transaction) {
    let (vault, deposit) =
        network.build_deposit(USER.get_address(), AMOUNT, DepositPurpose::Balance);
    let signers = network.list_seated_actors();
    network
        .execute_operation(&network.certify_vault(&vault, &signers, network.get_height()))
        .unwrap();
    (vault, deposit)
}

/// Mines until a commit names the current seats.
fn settle_roster(network: &mut TestNetwork) {
    let height = network.mine_block(Vec::new()).height;
    network.settle_log();
    while network.build_upgrade_terms().roster_height < height {
        network.mine_blocks(1);
    }
}

#[test]
fn sweeps_replace_every_vault_and_change_no_total() {
    for era in ERAS {
        let mut network = start_network(era, 4);
        let (totals, network_id) = (network.state.get_totals(), network.config.network_id);
        let commit = network.mine_commit();
        network.mine_sweeps(&commit);

        let start = schedule::get_era_start(&network.state).unwrap();
        let genesis = network.genesis.to_upgraded(start);
        assert_eq!(network.config, tovana_ledger::Config::from_genesis(&genesis));
        assert_eq!(
            (network.config.rules.get_era(), network.config.network_id),
            (era.max(Era::Two), network_id)
        );
        assert_eq!(genesis.to_original(), network.genesis);
        assert_eq!(network.state.get_totals(), totals);
        let vaults: Vec<_> = network.state.list_free_vaults().map(|record| record.vault).collect();
        assert!(vaults.iter().all(|vault| vault.index >= genesis.get_first_vault_index()));
        assert_eq!(Amount::checked_sum(vaults.iter().map(|it| it.amount)), Some(totals.vaults));
        for record in network.state.list_members() {
            assert_eq!((record.status, record.live_signer_set_count), (MemberStatus::Seated, 1));
        }
    }
}

#[test]
fn commit_needs_the_signatures_of_a_settled_roster_over_its_own_coins() {
    let mut network = start_network(Era::One, 4);
    network.settle_log();
    network.mine_blocks(1);
    let (terms, members) = (network.build_upgrade_terms(), network.list_seated_actors());
    let unsettled = UpgradeTerms { roster_height: network.get_height(), ..terms };
    let mut copy = network.build_commit(terms, &members);
    copy.inputs[0].previous_output.vout += 1;
    let invalid_commits = vec![
        copy,
        network.build_commit(unsettled, &members),
        network.build_commit(
            UpgradeTerms { watcher_set: UpgradeTerms::hash_watchers(&[]), ..terms },
            &members,
        ),
        network.build_commit(terms, &[0, 1, 2, 3].map(Actor::Operator)),
        network.build_commit(terms, &[Actor::Operator(0), Actor::Operator(1), Actor::Watcher(0)]),
    ];
    network.mine_block(invalid_commits);
    assert_eq!(network.config.rules.get_era(), Era::One);

    let expiry_height =
        terms.roster_height.add_blocks(network.config.parameters.certificate_lifetime);
    let commit = network.build_commit(terms, &members);
    network.mine_blocks(expiry_height.count_blocks_since(network.get_height()) - 1);
    for (delay_blocks, expected) in [(0, Era::Two), (1, Era::One)] {
        let mut network = network.clone();
        network.mine_blocks(delay_blocks);
        network.mine_block(vec![commit.clone()]);
        assert_eq!(network.config.rules.get_era(), expected);
    }
}

#[test]
fn commit_needs_each_operator_and_a_watcher_whose_lease_has_lapsed() {
    let mut network = start_network(Era::One, 4);
    let (operators, accomplice) = ([0, 1, 2, 3].map(Actor::Operator), Actor::Watcher(1));
    network.deposit(accomplice, network.config.parameters.watcher_stake);
    network.mine_blocks(network.config.parameters.cosigner_lease + 1);
    network.execute_action(accomplice, network.build_join(accomplice, &operators[..3])).unwrap();
    settle_roster(&mut network);

    let members = network.list_seated_actors();
    for dissenter in [Actor::Watcher(0), Actor::Operator(3)] {
        let signers: Vec<_> = members.iter().copied().filter(|it| *it != dissenter).collect();
        let commit = network.build_commit(network.build_upgrade_terms(), &signers);
        network.mine_block(vec![commit]);
        assert_eq!(network.config.rules.get_era(), Era::One, "without {dissenter:?}");
    }
    network.mine_commit();
    assert_eq!(network.config.rules.get_era(), Era::Two);
}

#[test]
fn second_commit_needs_a_roster_of_the_new_era() {
    let mut network = start_network(Era::One, 4);
    let get_commit_txid =
        |it: &TestNetwork| schedule::get_era_start(&it.state).unwrap().commit_txid;
    let first = network.mine_commit();
    network.mine_commit();
    assert_eq!(get_commit_txid(&network), first.compute_txid());
    network.settle_log();
    let second = network.mine_commit();
    assert_eq!(get_commit_txid(&network), second.compute_txid());
}

#[test]
fn spend_without_a_connector_of_the_commit_slashes_the_signers() {
    let mut network = start_network(Era::One, 4);
    let vault = network.deposit(USER, AMOUNT);
    let commit = network.mine_commit();
    let (mut sweep, new_index) = network.build_sweep(&commit, std::slice::from_ref(&vault));
    sweep.inputs[0].previous_output.vout = COMMIT_ANCHOR_VOUT;
    network.mine_block(vec![sweep]);
    assert_eq!(get_status(&network, vault.index), VaultStatus::Lost);
    assert_eq!(network.state.get_vault(new_index), None);
    assert_eq!(network.get_member(CLAIMANT).status, MemberStatus::Slashed);
}

#[test]
fn deposit_in_flight_is_credited_once_whenever_it_confirms() {
    for (era, is_funded_first) in ERAS.into_iter().flat_map(|era| [(era, false), (era, true)]) {
        let mut network = start_network(era, 4);
        let expected = network.get_balance(USER).saturating_add(AMOUNT);
        let (vault, deposit) = register_vault(&mut network);
        let mut deposits = vec![deposit];
        if is_funded_first {
            network.mine_block(std::mem::take(&mut deposits));
        }
        let commit = network.mine_commit();
        network.mine_block(deposits);
        assert_eq!(network.get_balance(USER) == expected, is_funded_first);

        let (sweep, _) = network.build_sweep(&commit, std::slice::from_ref(&vault));
        network.mine_block(vec![sweep]);
        assert_eq!(network.get_balance(USER), expected);
        assert_eq!(get_status(&network, vault.index), VaultStatus::Swept);
    }
}

#[test]
fn unfunded_vault_of_era_1_unlocks_no_stake_when_it_is_swept() {
    let mut network = start_network(Era::One, 5);
    let live_count = network.state.list_free_vaults().count();
    let (vaults, deposits): (Vec<_>, _) =
        (0..live_count).map(|_| register_vault(&mut network)).unzip();
    network.execute_action(CLAIMANT, Action::Leave).unwrap();
    network.mine_blocks(network.config.parameters.epoch_length);
    settle_roster(&mut network);
    let commit = network.mine_commit();
    network.mine_block(deposits);
    let sweeps = vaults.chunks(1).map(|vault| network.build_sweep(&commit, vault).0).collect();
    network.mine_block(sweeps);
    assert_eq!(network.get_member(CLAIMANT).live_signer_set_count, 1);
    network.mine_sweeps(&commit);
    assert_eq!(network.get_member(CLAIMANT).live_signer_set_count, 0);
}

#[test]
fn certificate_of_the_old_era_is_refused() {
    let mut network = start_network(ERA, 4);
    let (vault, _) = network.build_deposit(USER.get_address(), AMOUNT, DepositPurpose::Balance);
    let registration =
        network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    network.mine_commit();
    assert_eq!(get_code(network.execute_operation(&registration)), Err("vault_of_earlier_era"));
}

#[test]
fn open_claim_is_paid_once_by_its_repay_or_by_the_sweep() {
    let mut network = start_network(Era::One, 4);
    let vault = network.deposit(CLAIMANT, AMOUNT);
    claim_vaults(&mut network, CLAIMANT, std::slice::from_ref(&vault));
    let repay = network.build_repay(CLAIMANT, &vault);
    let commit = network.mine_commit();
    let (sweep, _) = network.build_sweep(&commit, std::slice::from_ref(&vault));
    let repaid = VaultStatus::Repaid { claimant: CLAIMANT.get_address() };
    for (spend, expected) in
        [(repay, (repaid, Amount::ZERO)), (sweep, (VaultStatus::Swept, AMOUNT))]
    {
        let mut network = network.clone();
        network.mine_block(vec![spend]);
        assert_eq!((get_status(&network, vault.index), network.get_balance(CLAIMANT)), expected);
        assert_eq!(network.state.list_open_claims().count(), 0);
        assert_eq!(network.get_member(CLAIMANT).status, MemberStatus::Seated);
    }
}

#[test]
fn claim_that_a_sweep_overtakes_stays_true() {
    let mut network = start_network(Era::One, 4);
    let vault = network.deposit(CLAIMANT, AMOUNT);
    network.execute_action(CLAIMANT, Action::Redeem { vault_indexes: vec![vault.index] }).unwrap();
    network.settle_log();
    let commit = network.mine_commit();
    network.mine_sweeps(&commit);
    assert!(crate::claims::mine_claim(&mut network, CLAIMANT, vault.index));
    assert_eq!(
        (network.get_balance(CLAIMANT), network.state.list_open_claims().count()),
        (AMOUNT, 0)
    );
}

#[test]
fn pending_withdrawals_are_paid_and_do_not_expire_in_the_new_era() {
    let mut network = start_network(Era::One, 4);
    network.mine_blocks(2_500);
    let withdrawals = [(); 2].map(|()| network.build_withdrawal(USER, AMOUNT).0);
    for withdrawal in &withdrawals {
        network.execute_action(USER, Action::Withdraw(Box::new(withdrawal.clone()))).unwrap();
    }
    network.mine_blocks(
        withdrawals[1].connector_deadline.count_blocks_since(network.get_height()) - 2,
    );
    network.mine_commit();
    let payout = network.build_payout(CLAIMANT, &withdrawals[..1]);
    network.mine_block(vec![payout]);
    let get_state =
        |nonce| network.state.get_withdrawal(&WithdrawalId { sender: USER.get_address(), nonce });
    assert!(matches!(get_state(0), Some(WithdrawalState::Paid { .. })));
    assert!(matches!(get_state(1), Some(WithdrawalState::Pending(_))));
}

#[test]
fn posted_operation_keeps_its_deadline() {
    let mut network = start_network(Era::One, 4);
    let post_operation = |network: &mut TestNetwork| {
        let post = network.build_posted(&[]);
        network.mine_block(vec![post]).height
    };
    post_operation(&mut network);
    network.settle_log();
    let deadline =
        post_operation(&mut network).add_blocks(network.config.parameters.inclusion_timeout);
    network.mine_blocks(100);
    network.mine_commit();
    network.mine_until(deadline);
    assert_eq!(network.config.rules.get_era(), Era::Two);
    assert_eq!(
        schedule::get_progress(&network.state).mode,
        schedule::Mode::Forced { since: deadline }
    );
}
