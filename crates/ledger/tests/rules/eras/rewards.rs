//! No penalty returns to the guilty party, and dust earns nothing.

use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{SEQUENCE_FINAL, Transaction, TransactionPosition};
use tovana_protocol::{Action, Amount, Operation, Parameters, VaultIndex};

use super::{
    ERA, ERAS, claim_vaults, join_network, repay_vaults, start_network, start_with_parameters,
    sum_holdings,
};
use crate::claims::mine_claim;
use crate::membership::finish_epoch;

const CLAIMANT: Actor = Operator(0);
const ACCOMPLICE: Actor = Operator(1);

fn mine_challenge(network: &mut TestNetwork, challenger: Actor, claimant: Actor) -> Transaction {
    let challenge = network.build_challenge(challenger, claimant);
    network.mine_block(vec![challenge.clone()]);
    challenge
}

fn mine_reject(network: &mut TestNetwork, index: VaultIndex) {
    let reject = network.build_reject(CLAIMANT, index);
    network.mine_block(vec![reject]);
}

/// Forfeits all of the challenger's stake that channel bonds can take.
fn move_stake_to_accomplice(network: &mut TestNetwork, challenger: Actor) {
    let challenges = (0..100).map(|_| network.build_challenge(challenger, ACCOMPLICE)).collect();
    network.mine_block(challenges);
}

/// The accomplice challenges first, and the cheater voids true and false Claims of its own. A high
/// `reject_reward` stands for thousands of Claims.
#[test]
fn false_claim_costs_half_a_stake_and_rewards_the_watcher() {
    let run_history = |era| {
        let parameters = Parameters { reject_reward: Amount(100_000_000), ..Parameters::default() };
        let mut network = start_with_parameters(era, 5, parameters);
        let vaults = [(); 2].map(|()| network.deposit(CLAIMANT, Amount(10_000)));
        let holdings = sum_holdings(&network, &[CLAIMANT, ACCOMPLICE]);
        claim_vaults(&mut network, CLAIMANT, &vaults);
        move_stake_to_accomplice(&mut network, CLAIMANT);
        (0..3).for_each(|index| assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(index))));
        let first = mine_challenge(&mut network, ACCOMPLICE, CLAIMANT);
        for index in [vaults[0].index, vaults[1].index, VaultIndex(0), VaultIndex(1)] {
            mine_reject(&mut network, index);
        }
        let second = mine_challenge(&mut network, Watcher(0), CLAIMANT);
        network.mine_blocks(network.config.parameters.game_timeout);
        network.mine_block([first, second].map(|it| network.build_forfeit(&it)).into());
        mine_reject(&mut network, VaultIndex(2));
        (
            holdings - sum_holdings(&network, &[CLAIMANT, ACCOMPLICE]),
            network.get_balance(Watcher(0)).0,
        )
    };
    assert_eq!(ERAS.map(run_history), [(0, 0), (1_000_000_000, 200_000_000)]);
}

#[test]
fn only_the_first_forfeit_and_rejects_of_false_claims_are_rewarded() {
    let mut network = start_network(ERA, 5);
    let Parameters { game_timeout, challenge_reward, reject_reward, .. } =
        network.config.parameters;
    let vault = network.deposit(CLAIMANT, Amount(10_000));
    claim_vaults(&mut network, CLAIMANT, std::slice::from_ref(&vault));
    assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(0)));
    let challenges = [(); 4].map(|()| network.build_challenge(Watcher(0), CLAIMANT));
    let [early, mut dismiss, first, second] =
        challenges.each_ref().map(|it| network.build_forfeit(it));
    dismiss.inputs[0].sequence = SEQUENCE_FINAL;
    network.mine_block(challenges.into());
    network.mine_blocks(game_timeout - 2);
    for (transaction, expected) in [
        (early, Amount::ZERO),
        (dismiss, Amount::ZERO),
        (first, challenge_reward),
        (second, Amount::ZERO),
        (network.build_reject(CLAIMANT, vault.index), Amount::ZERO),
        (network.build_reject(CLAIMANT, VaultIndex(0)), reject_reward),
    ] {
        let balance = network.get_balance(Watcher(0));
        network.mine_block(vec![transaction]);
        assert_eq!(network.get_balance(Watcher(0)), balance.saturating_add(expected));
    }
}

/// In era 2 the channel's root pays the claimant, so a borrower cannot have its lender charged.
#[test]
fn frivolous_challenges_move_no_stake() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        move_stake_to_accomplice(&mut network, CLAIMANT);
        network.get_balance(ACCOMPLICE).0
    };
    assert_eq!(ERAS.map(run_history), [500_000_000, 0]);
}

#[test]
fn reject_of_a_true_claim_sets_the_claim_floor() {
    let run_history = |era| {
        let mut network = start_network(era, 5);
        let vault = network.deposit(CLAIMANT, Amount(10_000));
        claim_vaults(&mut network, CLAIMANT, std::slice::from_ref(&vault));
        assert!(!mine_claim(&mut network, CLAIMANT, VaultIndex(0)));
        [VaultIndex(0), vault.index].map(|index| {
            mine_reject(&mut network, index);
            network.state.get_claim_floor(&CLAIMANT.get_address()) > vault.index
        })
    };
    assert_eq!(ERAS.map(run_history), [[false, false], [false, true]]);
}

/// A high `rollover_fee` stands for thousands of vaults.
#[test]
fn rollover_fees_follow_the_amount_and_stop_at_a_floor() {
    let get_stake_after_rollovers = |era, amount| {
        let parameters = Parameters {
            rollover_fee: Amount(1_000_000_000),
            max_vault_amount: Amount(10u64.pow(13)),
            ..Parameters::default()
        };
        let mut network = start_with_parameters(era, 4, parameters);
        let vaults = [(); 2].map(|()| network.deposit(Operator(3), Amount(amount)));
        for index in 0..2 {
            join_network(&mut network, Operator(4 + index)).unwrap();
            network.execute_action(Operator(index), Action::Leave).unwrap();
            finish_epoch(&mut network);
        }
        claim_vaults(&mut network, Operator(3), &vaults);
        repay_vaults(&mut network, Operator(3), &vaults);
        network.get_member(Operator(0)).stake.0
    };
    assert_eq!(ERAS.map(|era| get_stake_after_rollovers(era, 20_000)), [0, 999_999_998]);
    assert_eq!(get_stake_after_rollovers(ERA, 10u64.pow(13)), 625_000_000);
}

#[test]
fn late_payment_takes_nothing_from_stakes() {
    let sum_premiums = |era, payer, amount| {
        let mut network = start_network(era, 4);
        let (withdrawal, connector) = network.build_withdrawal(User(0), Amount(amount));
        let position = network.mine_block(vec![connector]);
        for user in (0..8).map(User) {
            network.execute_action(user, Action::Withdraw(withdrawal.clone().into())).unwrap();
            let proof =
                Operation::ProveConnector { sender: user.get_address(), nonce: 0, position };
            network.execute_operation(&proof).unwrap();
        }
        network.mine_blocks(110);
        // A proof can also resolve a withdrawal, before the import reaches the Payout.
        let position = TransactionPosition { height: network.get_height().next(), index: 2 };
        let proof = Operation::ProveConnector { sender: User(7).get_address(), nonce: 0, position };
        let total = 8 * (amount + withdrawal.fee.0);
        let block =
            vec![network.build_posted(&[proof]), network.build_payout(payer, &[withdrawal])];
        network.mine_block(block);
        network.get_balance(payer).0 - total
    };
    for (payer, amount) in [(Watcher(0), 1), (Watcher(0), 900_000_000), (User(9), 900_000_000)] {
        assert_eq!(ERAS.map(|era| sum_premiums(era, payer, amount)), [80_000, 0]);
    }
}
