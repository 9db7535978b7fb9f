//! Forced imports overtake the unsettled log, however long the outage is.

use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::{STARTING_BALANCE, TestNetwork};
use tovana_ledger::{Ledger, Origin, Queries};
use tovana_protocol::base::Transaction;
use tovana_protocol::registry::Change;
use tovana_protocol::{
    Action, Amount, DepositPurpose, Era, Operation, Segment, SignedAction, encode,
};

use super::{ERA, ERAS, get_code, join_network, start_network};

const AMOUNT: Amount = Amount(70_000);
const DEPOSITOR: Actor = User(9);
const OWNER: Actor = User(0);
const RECIPIENT: Actor = User(10);

pub(super) fn force_import(network: &mut TestNetwork, transactions: Vec<Transaction>) {
    let height = network.chain.append_block(transactions);
    let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
    ledger.import_block(Origin::ForcedImport(height), height).unwrap();
}

/// It outlasts every certificate and `connector_deadline`.
pub(super) fn simulate_outage(network: &mut TestNetwork) {
    for _ in 0..=network.config.parameters.certificate_lifetime {
        force_import(network, Vec::new());
    }
}

fn certify_deposit(network: &mut TestNetwork) -> (Operation, Transaction) {
    let (vault, deposit) =
        network.build_deposit(DEPOSITOR.get_address(), AMOUNT, DepositPurpose::Balance);
    (network.certify_vault(&vault, &network.list_seated_actors(), network.get_height()), deposit)
}

fn post_operation(network: &mut TestNetwork, operation: Operation) {
    let posted = network.build_posted(&[operation]);
    network.mine_block(vec![posted]);
}

#[test]
fn logged_registration_survives_an_outage_whenever_its_deposit_confirms() {
    let run_history = |era| {
        [true, false].map(|confirms_first| {
            let mut network = start_network(era, 4);
            let (registration, deposit) = certify_deposit(&mut network);
            let mut blocks = [vec![deposit], Vec::new()];
            blocks.rotate_left(usize::from(!confirms_first));
            let [first, last] = blocks;
            force_import(&mut network, first);
            simulate_outage(&mut network);
            force_import(&mut network, last);
            let _ = network.execute_operation(&registration);
            network.get_balance(DEPOSITOR)
        })
    };
    assert_eq!(ERAS.map(run_history), [[Amount::ZERO; 2], [AMOUNT; 2]]);
}

#[test]
fn unfunded_certificate_expires_for_posts_and_once_the_log_imports_again() {
    let mut network = start_network(ERA, 4);
    let (registration, _) = certify_deposit(&mut network);
    simulate_outage(&mut network);
    let posted = network.build_posted(std::slice::from_ref(&registration));
    force_import(&mut network, vec![posted]);
    assert_eq!(network.state.list_registered_vaults().count(), 0);
    network.mine_blocks(1);
    assert_eq!(get_code(network.execute_operation(&registration)), Err("certificate_expired"));
}

#[test]
fn deposit_that_confirmed_in_time_is_registered_at_any_later_height() {
    let balances = [0, 1].map(|late_blocks| {
        let mut network = start_network(ERA, 4);
        let (registration, deposit) = certify_deposit(&mut network);
        network.mine_blocks(network.config.parameters.certificate_lifetime - 1 + late_blocks);
        network.mine_block(vec![deposit]);
        simulate_outage(&mut network);
        post_operation(&mut network, registration);
        network.get_balance(DEPOSITOR)
    });
    assert_eq!(balances, [AMOUNT, Amount::ZERO]);
}

#[test]
fn former_watcher_cannot_register_an_old_output() {
    let mut network = start_network(ERA, 4);
    let (registration, deposit) = certify_deposit(&mut network);
    network.mine_block(vec![deposit]);
    join_network(&mut network, Watcher(1)).unwrap();
    let change =
        network.build_registry_change(Change::Retire(Watcher(0).get_address()), &[Watcher(0)]);
    network.mine_block(vec![change]);
    network.mine_blocks(network.config.parameters.certificate_lifetime);
    assert_eq!(get_code(network.execute_operation(&registration)), Err("certificate_expired"));
}

/// The withdrawal executes before the outage if it had settled, and otherwise after it.
#[test]
fn payout_that_confirms_after_an_outage_debits_its_sender_and_credits_its_payer() {
    let run_history = |era| {
        [true, false].map(|is_settled| {
            let mut network = start_network(era, 4);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            let operation = network.sign_action(OWNER, Action::Withdraw(withdrawal.clone().into()));
            if is_settled {
                network.execute_operation(&operation).unwrap();
            }
            simulate_outage(&mut network);
            let _ = network.execute_operation(&operation);
            let payout = network.build_payout(Operator(0), &[withdrawal]);
            network.mine_block(vec![payout]);
            [STARTING_BALANCE.0 - network.get_balance(OWNER).0, network.get_balance(Operator(0)).0]
        })
    };
    assert_eq!(ERAS.map(run_history), [[[0; 2]; 2], [[71_000; 2]; 2]]);
}

#[test]
fn logged_application_of_a_watcher_survives_an_outage() {
    let mut network = start_network(ERA, 4);
    network.deposit(Watcher(1), network.config.parameters.watcher_stake);
    network.mine_admission(Watcher(1));
    simulate_outage(&mut network);
    network.execute_action(Watcher(1), network.build_join(Watcher(1), &[])).unwrap();
}

fn sign_action(network: &TestNetwork, nonce: u64, action: Action) -> Operation {
    SignedAction::sign(&network.config.network_id, &OWNER.derive_key(), nonce, action).into()
}

fn force_exit(network: &mut TestNetwork, nonce: u64, amount: Amount) {
    let (withdrawal, _) = network.build_withdrawal(OWNER, amount);
    let exit = sign_action(network, nonce, TestNetwork::build_exit(&withdrawal));
    let posted = network.build_posted(&[exit]);
    force_import(network, vec![posted]);
}

/// Logs one transfer for each nonce and amount, and returns the codes of those that fail.
fn log_transfers(network: &mut TestNetwork, transfers: &[(u64, u64)]) -> Vec<&'static str> {
    let sign_transfer = |&(nonce, amount): &(u64, u64)| {
        let action =
            Action::Transfer { recipient: RECIPIENT.get_address(), amount: Amount(amount) };
        encode(&sign_action(network, nonce, action))
    };
    let segment = Segment::Operations(transfers.iter().map(sign_transfer).collect());
    network.log_segment(segment).iter().map(|error| error.get_code()).collect()
}

#[test]
fn overtaken_transfer_shares_the_nonce_of_a_forced_exit_once() {
    let mut network = start_network(ERA, 4);
    force_exit(&mut network, 0, AMOUNT);
    force_exit(&mut network, 0, AMOUNT);
    let codes = log_transfers(&mut network, &[(0, 700), (0, 700), (1, 20), (1, 20)]);
    assert_eq!((codes, network.get_balance(RECIPIENT)), (vec!["nonce_used"; 2], Amount(720)));
}

#[test]
fn overtaken_transfer_skips_only_the_nonce_of_a_forced_exit() {
    let mut network = start_network(ERA, 4);
    force_exit(&mut network, 1, AMOUNT);
    let codes = log_transfers(&mut network, &[(0, 700), (3, 1), (2, 20), (1, 1), (2, 20)]);
    assert_eq!(codes, ["nonce_gap", "nonce_used", "nonce_used"]);
    assert_eq!(network.get_balance(RECIPIENT), Amount(720));
}

#[test]
fn exit_with_a_used_nonce_allows_no_replay() {
    let mut network = start_network(ERA, 4);
    assert!(log_transfers(&mut network, &[(0, 700)]).is_empty());
    force_exit(&mut network, 0, AMOUNT);
    assert_eq!(log_transfers(&mut network, &[(0, 700)]), ["nonce_used"]);
}

#[test]
fn nonce_of_a_forced_exit_is_not_shared_after_the_log_has_imported_again() {
    let mut network = start_network(ERA, 4);
    force_exit(&mut network, 0, AMOUNT);
    network.mine_blocks(1);
    assert_eq!(log_transfers(&mut network, &[(0, 700)]), ["nonce_used"]);
    force_import(&mut network, Vec::new());
    assert_eq!(log_transfers(&mut network, &[(0, 700)]), ["nonce_used"]);
}

#[test]
fn transfer_that_lost_its_funds_to_an_exit_voids_no_later_receipt() {
    let mut network = start_network(ERA, 4);
    let half = STARTING_BALANCE.0 / 2;
    force_exit(&mut network, 9, Amount(half));
    assert_eq!(log_transfers(&mut network, &[(0, half), (1, 20)]), ["insufficient_balance"]);
    assert_eq!(network.get_balance(RECIPIENT), Amount(20));
}

/// The replicas executed a transfer, the recipient's exit, its Payout and the recipient's transfer.
#[test]
fn paid_exit_that_overtook_its_funds_is_debited_once_and_voids_no_later_receipt() {
    for is_log_resumed in [false, true] {
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(RECIPIENT, AMOUNT);
        let transfer = Action::Transfer { recipient: DEPOSITOR.get_address(), amount: Amount(700) };
        let [exit, transfer] =
            [(0, TestNetwork::build_exit(&withdrawal)), (1, transfer)].map(|(nonce, action)| {
                let (network_id, key) = (&network.config.network_id, RECIPIENT.derive_key());
                Operation::from(SignedAction::sign(network_id, &key, nonce, action))
            });
        let posts =
            [network.build_posted(&[exit]), network.build_payout(Operator(0), &[withdrawal])];
        posts.into_iter().for_each(|post| force_import(&mut network, vec![post]));
        simulate_outage(&mut network);
        assert!(log_transfers(&mut network, &[(0, 200_000)]).is_empty());
        assert_eq!(network.log_segment(Segment::Operations(vec![encode(&transfer)])), []);
        for _ in 0..2 {
            match is_log_resumed {
                true => network.mine_blocks(1),
                false => force_import(&mut network, Vec::new()),
            }
        }
        let balances = [RECIPIENT, Operator(0), DEPOSITOR].map(|it| network.get_balance(it).0);
        let fee_share = if is_log_resumed { 2 * 110 / 5 } else { 0 };
        assert_eq!(balances, [200_000 - 71_000 - 810, 71_000 + fee_share, 700]);
    }
}

#[test]
fn exits_that_overtook_a_transfer_use_their_nonces_after_it() {
    let mut network = start_network(ERA, 4);
    [1, 2, 9].into_iter().for_each(|nonce| force_exit(&mut network, nonce, AMOUNT));
    assert!(log_transfers(&mut network, &[(0, 700)]).is_empty());
    network.mine_blocks(1);
    assert_eq!(network.state.get_account(&OWNER.get_address()).nonce, 3);
    assert_eq!(network.state.list_pending_withdrawals().count(), 3);
}

#[test]
fn transfer_that_an_exit_overtook_executes_once_if_a_later_logged_credit_funds_it() {
    let balances = [true, false].map(|is_credit_overtaken| {
        let mut network = start_network(ERA, 4);
        let half = Amount(STARTING_BALANCE.0 / 2);
        force_exit(&mut network, 1, half);
        assert_eq!(log_transfers(&mut network, &[(0, half.0)]), ["insufficient_balance"]);
        if !is_credit_overtaken {
            network.mine_blocks(network.config.parameters.inclusion_timeout + 2);
        }
        let credit =
            Action::Transfer { recipient: OWNER.get_address(), amount: Amount(half.0 + 9_000) };
        network.execute_action(User(1), credit).unwrap();
        force_import(&mut network, Vec::new());
        network.mine_blocks(2);
        assert_eq!(network.state.get_account(&OWNER.get_address()).nonce, 2);
        network.get_balance(RECIPIENT).0
    });
    assert_eq!(balances, [STARTING_BALANCE.0 / 2, 0]);
}

#[test]
fn deferred_exit_executes_after_the_deferred_transfer_that_funds_it() {
    let mut network = start_network(ERA, 4);
    let half = Amount(STARTING_BALANCE.0 / 2);
    force_exit(&mut network, 1, half);
    let (withdrawal, _) = network.build_withdrawal(RECIPIENT, AMOUNT);
    let exit = network.sign_action(RECIPIENT, TestNetwork::build_exit(&withdrawal));
    let posted = network.build_posted(&[exit]);
    force_import(&mut network, vec![posted]);
    assert_eq!(log_transfers(&mut network, &[(0, half.0)]), ["insufficient_balance"]);
    let credit =
        Action::Transfer { recipient: OWNER.get_address(), amount: Amount(half.0 + 9_000) };
    network.execute_action(User(1), credit).unwrap();
    network.mine_blocks(2);
    let balance = network.get_balance(RECIPIENT);
    assert!(balance > Amount::ZERO, "the transfer is void");
    assert!(balance < half, "the exit is never debited");
}

#[test]
fn deferred_exit_outlasts_its_deadline_and_ends_inclusion_timeout_after_the_log_imports_again() {
    let interruptions: [fn(&mut TestNetwork); 4] = [
        |_| {},
        simulate_outage,
        |it| it.mine_blocks(it.config.parameters.inclusion_timeout),
        |it| it.mine_blocks(it.config.parameters.inclusion_timeout + 2),
    ];
    let pending_counts = interruptions.map(|interrupt| {
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(RECIPIENT, AMOUNT);
        let exit = network.sign_action(RECIPIENT, TestNetwork::build_exit(&withdrawal));
        let posted = network.build_posted(&[exit]);
        force_import(&mut network, vec![posted]);
        interrupt(&mut network);
        assert!(log_transfers(&mut network, &[(0, 200_000)]).is_empty());
        force_import(&mut network, Vec::new());
        network.state.list_pending_withdrawals().count()
    });
    assert_eq!(pending_counts, [1, 1, 1, 0]);
}

#[test]
#[should_panic(expected = "the deposit is lost")]
fn logged_registration_survives_an_outage_in_era_1() {
    let mut network = start_network(Era::One, 4);
    let (registration, deposit) = certify_deposit(&mut network);
    force_import(&mut network, vec![deposit]);
    simulate_outage(&mut network);
    network.execute_operation(&registration).expect("the deposit is lost");
}

#[test]
#[should_panic(expected = "the withdrawal is refunded and paid")]
fn late_payout_debits_its_sender_in_era_1() {
    let mut network = start_network(Era::One, 4);
    let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
    network.execute_action(OWNER, Action::Withdraw(withdrawal.clone().into())).unwrap();
    network.mine_until(withdrawal.connector_deadline);
    let payout = network.build_payout(Operator(0), &[withdrawal]);
    network.mine_block(vec![payout]);
    assert!(network.get_balance(OWNER) < STARTING_BALANCE, "the withdrawal is refunded and paid");
}
