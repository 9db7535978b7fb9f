//! Redeems, rollovers, and the stakes that vaults lock.

use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::registry::Change;
use tovana_protocol::{Action, Amount, DepositConflict, DepositPurpose, Operation, Vault};

use super::{ERA, ERAS, claim_vaults, get_code, join_network, repay_vaults, start_network};
use crate::assert_refused;
use crate::membership::finish_epoch;

const AMOUNT: Amount = Amount(70_000);
pub(super) const LEAVER: Actor = Operator(0);

/// Unseats the leaver, repays every free vault, and waits out the release delay.
pub(super) fn retire_leaver(network: &mut TestNetwork) {
    network.execute_action(LEAVER, Action::Leave).unwrap();
    finish_epoch(network);
    let vaults: Vec<_> = network.state.list_free_vaults().map(|record| record.vault).collect();
    for vault in &vaults {
        network.deposit(Watcher(0), vault.amount);
    }
    claim_vaults(network, Watcher(0), &vaults);
    repay_vaults(network, Watcher(0), &vaults);
    network.mine_blocks(network.config.parameters.certificate_lifetime);
}

/// Returns whether the leaver has released its whole stake.
pub(super) fn release_stake(network: &mut TestNetwork) -> bool {
    let _ = network.execute_action(LEAVER, Action::ReleaseStake);
    network.get_member(LEAVER).stake == Amount::ZERO
}

fn register_vault(
    network: &mut TestNetwork,
    amount: Amount,
) -> Result<(Vault, Transaction), &'static str> {
    let (vault, deposit) =
        network.build_deposit(User(9).get_address(), amount, DepositPurpose::Balance);
    let certificate =
        network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    get_code(network.execute_operation(&certificate)).map(|()| (vault, deposit))
}

fn build_conflict(
    vault: &Vault,
    deposit: &Transaction,
    position: TransactionPosition,
) -> DepositConflict {
    let input = deposit.inputs[0].previous_output;
    DepositConflict { vault_index: vault.index, deposit: deposit.encode(), input, position }
}

#[test]
fn unfunded_vault_locks_stakes_until_it_can_never_be_funded() {
    let run_history = |era| {
        let mut network = start_network(era, 5);
        let (vault, deposit) = register_vault(&mut network, AMOUNT).unwrap();
        retire_leaver(&mut network);
        let is_released_while_fundable = release_stake(&mut network);
        let spend = network.build_spend(&[deposit.inputs[0].previous_output], Vec::new());
        let conflict = build_conflict(&vault, &deposit, network.mine_block(vec![spend]));
        let _ = network.execute_operation(&Operation::CancelRegistration(conflict.into()));
        assert!(release_stake(&mut network));
        (is_released_while_fundable, network.state.list_registered_vaults().count())
    };
    assert_eq!(ERAS.map(run_history), [(true, 1), (false, 0)]);
}

#[test]
fn fundable_vault_cannot_be_cancelled() {
    let mut network = start_network(ERA, 4);
    let (vault, deposit) = register_vault(&mut network, AMOUNT).unwrap();
    let unrelated = network.build_spend(&[], Vec::new());
    let (input, forged) =
        (unrelated.inputs[0].previous_output, Transaction { lock_time: 1, ..unrelated.clone() });
    let position = network.mine_block(vec![unrelated]);
    let conflict = build_conflict(&vault, &deposit, position);
    for conflict in [
        conflict.clone(),
        DepositConflict { input, ..conflict },
        build_conflict(&vault, &forged, position),
    ] {
        assert_refused(
            network.execute_operation(&Operation::CancelRegistration(conflict.into())),
            "no_deposit_conflict",
        );
    }

    let position = TransactionPosition { height: network.get_height().next(), index: 2 };
    let by_own_deposit =
        Operation::CancelRegistration(build_conflict(&vault, &deposit, position).into());
    let posted = network.build_posted(std::slice::from_ref(&by_own_deposit));
    network.mine_block(vec![posted, deposit]);
    assert_eq!(network.get_balance(User(9)), AMOUNT);
    assert_refused(network.execute_operation(&by_own_deposit), "vault_not_registered");
}

#[test]
fn redeem_does_not_delay_the_release_of_a_stake() {
    let run_history = |era| {
        let mut network = start_network(era, 5);
        let vault_indexes = vec![network.deposit(LEAVER, AMOUNT).index];
        network.execute_action(LEAVER, Action::Leave).unwrap();
        finish_epoch(&mut network);
        network.mine_blocks(network.config.parameters.certificate_lifetime);
        network.execute_action(LEAVER, Action::Redeem { vault_indexes }).unwrap();
        get_code(network.execute_action(LEAVER, Action::ReleaseStake))
    };
    assert_eq!(ERAS.map(run_history), [Err("claims_unresolved"), Ok(())]);
}

#[test]
fn leaver_retains_three_quarters_of_its_stake_while_a_live_vault_lists_it() {
    let run_history = |era| {
        let mut network = start_network(era, 5);
        network.execute_action(LEAVER, Action::Leave).unwrap();
        finish_epoch(&mut network);
        network.mine_blocks(network.config.parameters.certificate_lifetime);
        network.execute_action(LEAVER, Action::ReleaseStake).unwrap();
        network.get_member(LEAVER).stake.0
    };
    assert_eq!(ERAS.map(run_history), [500_000_000, 750_000_000]);
}

#[test]
fn posted_redeem_skips_a_vault_that_another_member_took() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let [taken, free] = [Operator(0), Watcher(0)].map(|it| network.deposit(it, AMOUNT).index);
        let redeem = network
            .sign_action(Watcher(0), Action::Redeem { vault_indexes: vec![taken, free, free] });
        let posted = network.build_posted(&[redeem]);
        let redeem = Action::Redeem { vault_indexes: vec![taken] };
        network.execute_action(Operator(0), redeem.clone()).unwrap();
        assert_refused(network.execute_action(Watcher(0), redeem), "vault_not_free");
        network.mine_block(vec![posted]);
        (network.get_member(Watcher(0)).assignment_count, network.get_balance(Watcher(0)))
    };
    assert_eq!(ERAS.map(run_history), [(0, AMOUNT), (1, Amount::ZERO)]);
}

#[test]
fn vault_needs_a_rollover_after_its_only_watcher_leaves() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let signer_set = network.state.list_free_vaults().next().unwrap().signer_set;
        join_network(&mut network, Watcher(1)).unwrap();
        network.execute_action(Watcher(0), Action::Leave).unwrap();
        let change =
            network.build_registry_change(Change::Retire(Watcher(0).get_address()), &[Watcher(0)]);
        assert!(!network.state.needs_rollover(&signer_set));
        network.mine_block(vec![change]);
        finish_epoch(&mut network);
        network.state.needs_rollover(&signer_set)
    };
    assert_eq!(ERAS.map(run_history), [false, true]);
}

#[test]
fn vault_has_a_minimum_amount() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        [9_999, 10_000].map(|amount| register_vault(&mut network, Amount(amount)).err())
    };
    assert_eq!(ERAS.map(run_history), [[None, None], [Some("vault_amount_out_of_range"), None]]);
}
