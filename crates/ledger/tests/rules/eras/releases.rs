//! The verdict on a Release, and the posted Redeem that names an amount.

use tovana_ledger::schedule::{Mode, get_progress};
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{MemberStatus, Queries, VaultStatus};
use tovana_protocol::base::{SEQUENCE_FINAL, Transaction, TxIn};
use tovana_protocol::{
    Action, Amount, AmountRedeem, DepositPurpose, Era, MAX_AMOUNT_REDEEM_VAULTS, Operation, Vault,
};

use super::{ERA, ERAS, get_code, start_network};
use crate::claims::mine_claim;

const AMOUNT: Amount = Amount(70_000);
const ASSIGNEE: Actor = Watcher(0);
const RIVAL: Actor = Operator(0);

fn assign_two_vaults(era: Era) -> (TestNetwork, [Vault; 2]) {
    let mut network = start_network(era, 4);
    let vaults = [(); 2].map(|()| network.deposit(ASSIGNEE, AMOUNT));
    let vault_indexes = vaults.iter().map(|vault| vault.index).collect();
    network.execute_action(ASSIGNEE, Action::Redeem { vault_indexes }).unwrap();
    network.settle_log();
    (network, vaults)
}

/// Returns whether each vault counts as repaid, and whether the signers are slashed.
fn import_release(
    era: Era,
    mutate_history: impl FnOnce(&mut TestNetwork, &mut Transaction),
) -> ([bool; 2], bool) {
    let (mut network, vaults) = assign_two_vaults(era);
    let mut release = network.build_release(ASSIGNEE, &vaults);
    mutate_history(&mut network, &mut release);
    network.mine_block(vec![release]);
    let repaid = VaultStatus::Repaid { claimant: ASSIGNEE.get_address() };
    let is_repaid = |vault: Vault| network.state.get_vault(vault.index).unwrap().status == repaid;
    assert_eq!(network.state.get_totals().assigned_vaults, Amount::ZERO);
    (vaults.map(is_repaid), network.get_member(RIVAL).status == MemberStatus::Slashed)
}

#[test]
fn release_repays_every_vault_and_slashes_nobody() {
    let results = ERAS.map(|era| import_release(era, |_, _| {}));
    assert_eq!(results, [([false; 2], true), ([true; 2], false)]);
}

#[test]
fn withheld_release_is_valid_during_forced_progress() {
    let result = import_release(ERA, |network, _| {
        let post = network.build_posted(&[]);
        network.mine_block(vec![post]);
        network.mine_blocks(network.config.parameters.inclusion_timeout);
        assert_ne!(get_progress(&network.state).mode, Mode::Normal);
    });
    assert_eq!(result, ([true; 2], false));
}

#[test]
fn another_input_does_not_change_the_verdict_on_a_vault() {
    let result = import_release(ERA, |network, release| {
        let (unregistered, deposit) =
            network.build_deposit(RIVAL.get_address(), AMOUNT, DepositPurpose::Balance);
        network.mine_block(vec![deposit]);
        release.inputs.push(TxIn::new(unregistered.outpoint, SEQUENCE_FINAL));
    });
    assert_eq!(result, ([true; 2], false));
}

#[test]
fn vault_without_its_own_full_payment_to_the_assignee_is_stolen() {
    let mutations: [fn(&mut Transaction); 3] = [
        |release| release.outputs[1].amount.0 -= 1,
        |release| release.outputs[1].script[2] ^= 1,
        |release| release.outputs.truncate(1),
    ];
    for mutate_release in mutations {
        let result = import_release(ERA, |_, release| mutate_release(release));
        assert_eq!(result, ([true, false], true));
    }
}

#[test]
fn release_of_a_free_vault_slashes_its_signers() {
    let mut network = start_network(ERA, 4);
    let vault = network.deposit(ASSIGNEE, AMOUNT);
    network.mine_block(vec![network.build_release(ASSIGNEE, &[vault])]);
    assert_eq!(network.get_member(RIVAL).status, MemberStatus::Slashed);
}

/// Settlement judges the Claim before its ledger has imported the Release.
#[test]
fn claim_after_a_release_that_left_its_leaf_keeps_the_verdict_of_settlement() {
    let (mut network, vaults) = assign_two_vaults(ERA);
    let mut release = network.build_release(ASSIGNEE, &vaults);
    release.inputs.truncate(2);
    network.mine_block(vec![release]);
    assert!(mine_claim(&mut network, ASSIGNEE, vaults[0].index));
    let reject = network.build_reject(ASSIGNEE, vaults[0].index);
    network.mine_block(vec![reject]);
    assert!(network.get_balance(ASSIGNEE) < AMOUNT, "the released vault was refunded");
}

fn sign_redeem(network: &TestNetwork, counter: u64, amount: u64, vaults: &[Vault]) -> Operation {
    let redeem = AmountRedeem {
        counter,
        amount: Amount(amount),
        vault_indexes: vaults.iter().map(|vault| vault.index).collect(),
        min_substitute_amount: Amount(20_000),
    };
    Operation::RedeemAmount(redeem.sign(&network.config.network_id, &ASSIGNEE.derive_key()).into())
}

/// Returns the amounts of all of the assignee's vaults afterwards.
fn post_redeems(network: &mut TestNetwork, redeems: &[Operation]) -> Vec<u64> {
    let post = network.build_posted(redeems);
    network.mine_block(vec![post]);
    let assignee = ASSIGNEE.get_address();
    network.state.list_assignments(&assignee).map(|record| record.vault.amount.0).collect()
}

#[test]
fn rival_that_takes_the_named_vault_does_not_stall_a_posted_redeem() {
    let mut network = start_network(ERA, 4);
    let named = network.deposit(RIVAL, Amount(500_000));
    network.deposit(ASSIGNEE, Amount(510_000));
    for amount in [19_999, 300_000, 30_000, 150_000] {
        network.deposit(User(0), Amount(amount));
    }
    network.execute_action(RIVAL, Action::Redeem { vault_indexes: vec![named.index] }).unwrap();
    let redeem = sign_redeem(&network, 0, 500_000, &[named]);
    assert_eq!(post_redeems(&mut network, &[redeem]), [300_000, 150_000, 30_000]);
    assert_eq!(network.get_balance(ASSIGNEE), Amount(30_000));
}

#[test]
fn posted_redeem_executes_once_whatever_the_nonce_is() {
    let mut network = start_network(ERA, 4);
    let [first, ..] = [0, 1, 2].map(|offset| network.deposit(ASSIGNEE, Amount(70_000 + offset)));
    let redeems = [
        sign_redeem(&network, 0, 1, &[]),
        sign_redeem(&network, 1, 140_000, &[first.clone(), first]),
        sign_redeem(&network, 3, 80_000, &[]),
    ];
    assert_eq!(get_code(network.execute_operation(&redeems[0])), Err("redeem_not_posted"));
    let endpoint = ASSIGNEE.build_endpoint();
    network.execute_action(ASSIGNEE, Action::Announce { endpoint }).unwrap();
    for _ in 0..2 {
        assert_eq!(post_redeems(&mut network, &redeems), [70_000]);
    }
    let Operation::RedeemAmount(mut forged) = redeems[2].clone() else { unreachable!() };
    forged.redeem.counter = 2;
    assert_eq!(post_redeems(&mut network, &[Operation::RedeemAmount(forged)]), [70_000]);
}

#[test]
fn posted_redeem_is_limited_by_the_balance_and_the_vault_count() {
    let mut network = start_network(ERA, 4);
    let vaults = [(); MAX_AMOUNT_REDEEM_VAULTS + 1].map(|()| network.deposit(ASSIGNEE, AMOUNT));
    network.deposit(RIVAL, AMOUNT);
    for (counter, named, expected_count) in [(0, &vaults[..], 0), (0, &[], 32), (1, &[], 33)] {
        let redeem = sign_redeem(&network, counter, u64::MAX, named);
        assert_eq!(post_redeems(&mut network, &[redeem]).len(), expected_count);
    }
}
