//! Which items of a base transaction an import counts.

use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor::{Operator, User};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::{OutPoint, OutputKey, Tag};
use tovana_protocol::{
    Action, Amount, DepositPurpose, Digest, Era, Operation, Parameters, SignedAction, Vault,
};

const AMOUNT: Amount = Amount(70_000);
const RECIPIENT: Actor = User(99);

fn certify_vault(network: &TestNetwork, vault: &Vault) -> Operation {
    network.certify_vault(vault, &network.list_seated_actors(), network.get_height())
}

#[test]
fn deposit_under_another_key_credits_nothing_in_either_order() {
    for era in Era::ALL {
        for rotation in 0..2 {
            let mut network = TestNetwork::start(era);
            let (vault, deposit) =
                network.build_deposit(RECIPIENT.get_address(), AMOUNT, DepositPurpose::Balance);
            let registration = certify_vault(&network, &Vault { key: OutputKey([9; 32]), ..vault });
            let mut block = vec![network.build_posted(&[registration]), deposit];
            block.rotate_left(rotation);
            network.mine_block(block);
            assert_eq!(network.get_balance(RECIPIENT), Amount::ZERO);
        }
    }
}

#[test]
fn deposit_that_would_overflow_the_totals_is_not_credited() {
    let parameters = Parameters { max_vault_amount: Amount(u64::MAX), ..Parameters::default() };
    let mut network = TestNetwork::from_era(Era::One, parameters, 4, 1);
    network.fund_genesis();
    let remainder = Amount(u64::MAX).saturating_sub(network.state.get_totals().vaults);
    network.deposit(RECIPIENT, remainder);
    network.deposit(RECIPIENT, Amount(1));
    assert_eq!(network.get_balance(RECIPIENT), remainder);
}

#[test]
fn deposit_output_counts_only_below_vault_count_and_256() {
    for era in Era::ALL {
        for (vault_count, vout, expected) in
            [(0, 0, Amount::ZERO), (257, 255, AMOUNT), (257, 256, Amount::ZERO)]
        {
            let mut network = TestNetwork::start(era);
            let (vault, single) =
                network.build_deposit(RECIPIENT.get_address(), AMOUNT, DepositPurpose::Balance);
            let tag = Tag::Deposit { vault_count, terms: Digest::ZERO };
            let deposit = network.build_tagged(vec![single.outputs[0].clone(); 257], &tag);
            let vault =
                Vault { outpoint: OutPoint { txid: deposit.compute_txid(), vout }, ..vault };
            network.execute_operation(&certify_vault(&network, &vault)).unwrap();
            network.mine_block(vec![deposit]);
            assert_eq!(network.get_balance(RECIPIENT), expected, "output {vout} of {vault_count}");
        }
    }
}

#[test]
fn first_256_payments_are_kept_for_later_withdrawals() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let withdrawals = [(); 257].map(|()| network.build_withdrawal(User(0), AMOUNT).0);
        let payout = network.build_payout(Operator(0), &withdrawals);
        network.mine_block(vec![payout]);
        for (pending_count, withdrawal) in withdrawals.into_iter().skip(255).enumerate() {
            network.execute_action(User(0), Action::Withdraw(withdrawal.into())).unwrap();
            assert_eq!(network.state.list_pending_withdrawals().count(), pending_count);
        }
    }
}

#[test]
fn first_256_posted_operations_execute() {
    let mut network = TestNetwork::start(Era::One);
    let (network_id, key) = (network.config.network_id, User(0).derive_key());
    let action = Action::Transfer { recipient: RECIPIENT.get_address(), amount: Amount(1) };
    let sign_transfer = |nonce| SignedAction::sign(&network_id, &key, nonce, action.clone()).into();
    let posted = network.build_posted(&(0..257).map(sign_transfer).collect::<Vec<_>>());
    network.mine_block(vec![posted]);
    assert_eq!(network.get_balance(RECIPIENT), Amount(256));
}
