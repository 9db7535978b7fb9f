//! Fees and idempotency keys.

use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::STARTING_BALANCE;
use tovana_ledger::{FEE_ACCOUNT, LedgerError, Queries};
use tovana_protocol::{
    Action, Amount, Digest, MAX_REFERENCE_BYTES, Operation, Payment, PaymentIdentity, PaymentKind,
    Salt, SignedAction,
};

use super::{ERA, ERAS, start_network};
use crate::assert_refused;
use crate::membership::finish_epoch;

const SENDER: Actor = User(0);
const RECIPIENT: Actor = User(99);

fn build_payment(key: u8, reference: &str, kind: PaymentKind) -> Action {
    let identity = PaymentIdentity::from_key(Digest([key; 32]));
    let payment = Payment { identity, reference: reference.into(), kind };
    Action::Pay(payment.into())
}

fn build_transfer(key: u8, reference: &str, amount: u64) -> Action {
    build_payment(
        key,
        reference,
        PaymentKind::Transfer { recipient: RECIPIENT.get_address(), amount: Amount(amount) },
    )
}

#[test]
fn transfers_and_new_accounts_pay_fees_that_the_members_share() {
    let run_history = |era| {
        let mut network = start_network(era, 6);
        let fees = [(); 2].map(|()| {
            let balance = network.get_balance(SENDER);
            let transfer =
                Action::Transfer { recipient: RECIPIENT.get_address(), amount: Amount(1) };
            network.execute_action(SENDER, transfer).unwrap();
            balance.0 - 1 - network.get_balance(SENDER).0
        });
        finish_epoch(&mut network);
        let shares = [Operator(5), Watcher(0)].map(|member| network.get_balance(member).0);
        (fees, shares, network.state.get_account(&FEE_ACCOUNT).balance.0)
    };
    assert_eq!(ERAS.map(run_history), [([0, 0], [0, 0], 0), ([110, 10], [17, 17], 1)]);
}

#[test]
fn failed_payment_is_not_charged_and_does_not_use_its_key() {
    let mut network = start_network(ERA, 4);
    let (reference, affordable) = ("a".repeat(MAX_REFERENCE_BYTES + 1), STARTING_BALANCE.0 - 210);
    for (action, code) in [
        (build_transfer(1, "", affordable + 1), "insufficient_balance"),
        (build_transfer(1, "", u64::MAX), "amount_overflow"),
        (build_transfer(1, &reference, 1), "reference_too_long"),
    ] {
        assert_refused(network.execute_action(SENDER, action), code);
    }
    network.execute_action(SENDER, build_transfer(1, &reference[1..], affordable)).unwrap();
    assert_eq!(network.get_balance(SENDER), Amount::ZERO);
}

#[test]
fn payment_executes_once_for_each_sender_and_key() {
    let mut network = start_network(ERA, 4);
    for (sender, action, expected) in [
        (SENDER, build_transfer(1, "invoice 7", 500), Ok(())),
        (SENDER, build_transfer(2, "invoice 7", 500), Ok(())),
        (User(1), build_transfer(2, "invoice 7", 500), Ok(())),
        (
            SENDER,
            build_transfer(2, "invoice 7", 500),
            Err(LedgerError::DuplicatePayment { nonce: 1 }),
        ),
        (
            SENDER,
            build_transfer(1, "invoice 7", 501),
            Err(LedgerError::IdempotencyKeyReused { nonce: 0 }),
        ),
        (
            SENDER,
            build_transfer(1, "invoice 8", 500),
            Err(LedgerError::IdempotencyKeyReused { nonce: 0 }),
        ),
    ] {
        assert_eq!(network.execute_action(sender, action), expected);
    }
    assert_eq!(network.get_balance(RECIPIENT), Amount(1_500));
}

#[test]
fn withdrawal_retried_with_another_connector_is_a_duplicate() {
    let mut network = start_network(ERA, 4);
    for expected in [Ok(()), Err(LedgerError::DuplicatePayment { nonce: 0 })] {
        let (withdrawal, _) = network.build_withdrawal(SENDER, Amount(500));
        let action = build_payment(1, "", PaymentKind::Withdraw(withdrawal.into()));
        assert_eq!(network.execute_action(SENDER, action), expected);
    }
    assert_eq!(network.state.list_pending_withdrawals().count(), 1);
}

#[test]
fn key_refuses_a_repeat_at_any_age() {
    let mut network = start_network(ERA, 1);
    for (key, block_count) in [(1, 0), (2, 91 * 1_440), (3, 1_440)] {
        network.mine_blocks(block_count);
        network.execute_action(SENDER, build_transfer(key, "", 1)).unwrap();
        let result = network.execute_action(SENDER, build_transfer(1, "", 1));
        assert_eq!(result, Err(LedgerError::DuplicatePayment { nonce: 0 }));
    }
}

fn build_row(identity: PaymentIdentity) -> Payment {
    let kind = PaymentKind::Transfer { recipient: User(1).get_address(), amount: Amount(5) };
    Payment { identity, reference: String::new(), kind }
}

#[test]
fn salted_payments_are_distinct_and_add_no_state() {
    let mut network = start_network(ERA, 4);
    // The first fee creates the fee account.
    let record_count = network.state.len() + 1;
    let [first, second] = [1, 2].map(|byte| {
        let payment = build_row(PaymentIdentity::Salt(Salt([byte; 16])));
        network.sign_action(SENDER, Action::Pay(payment.into()))
    });
    assert_ne!(first.compute_id(), second.compute_id());
    network.execute_operation(&first).unwrap();
    assert_eq!(network.state.len(), record_count);
    assert_eq!(network.get_balance(SENDER).0, STARTING_BALANCE.0 - 15);
}

#[test]
fn payroll_takes_one_record_and_each_row_executes_once_in_order() {
    let (mut network, key) = (start_network(ERA, 4), Digest([1; 32]));
    let build_next = |row: &Payment| {
        Some(build_row(PaymentIdentity::Key { key, previous: row.compute_chain_digest() }))
    };
    let rows = std::iter::successors(Some(build_row(PaymentIdentity::from_key(key))), build_next);
    let rows: Vec<_> = rows.take(4).map(|row| Action::Pay(row.into())).collect();
    let mut record_counts = Vec::new();
    for due_row in &rows {
        for row in rows.iter().filter(|row| *row != due_row) {
            assert!(network.execute_action(SENDER, row.clone()).is_err());
        }
        network.execute_action(SENDER, due_row.clone()).unwrap();
        record_counts.push(network.state.len());
    }
    assert_eq!(record_counts, [record_counts[0]; 4]);
    assert_eq!(network.get_balance(SENDER).0, STARTING_BALANCE.0 - 4 * 15 - 100);
}

#[test]
fn posted_withdrawal_with_a_key_ignores_its_nonce_and_pays_for_its_record() {
    let mut network = start_network(ERA, 4);
    let (withdrawal, _) = network.build_withdrawal(SENDER, Amount(500));
    let expected_balance = STARTING_BALANCE.0 - 500 - withdrawal.fee.0 - 100;
    let action = build_payment(1, "", PaymentKind::Withdraw(withdrawal.into()));
    let exit =
        SignedAction::sign(&network.config.network_id, &SENDER.derive_key(), 7, action.clone());
    let transaction = network.build_posted(&[Operation::from(exit)]);
    network.mine_block(vec![transaction]);
    assert_eq!(network.get_balance(SENDER).0, expected_balance);

    network.execute_action(SENDER, action).unwrap();
    let account = network.state.get_account(&SENDER.get_address());
    assert_eq!((account.balance.0, account.nonce), (expected_balance, 1));
}

#[test]
fn lock_admits_the_withdrawals_of_one_owner_on_both_routes() {
    let mut network = start_network(ERA, 4);
    let build_identity = |key, owner| {
        let [key, lock, owner] = [key, 9, owner].map(|byte| Digest([byte; 32]));
        PaymentIdentity::Locked { key, lock, owner }
    };
    let transfer = Action::Pay(build_row(build_identity(1, 1)).into());
    assert_eq!(network.execute_action(SENDER, transfer).err(), Some(LedgerError::LockedTransfer));
    for (identity, is_posted, is_executed) in [
        (build_identity(1, 1), true, true),
        (build_identity(1, 1), false, false),
        (build_identity(2, 2), false, false),
        (build_identity(2, 2), true, false),
        (PaymentIdentity::from_key(Digest([9; 32])), true, false),
        (build_identity(2, 1), false, true),
    ] {
        let (withdrawal, _) = network.build_withdrawal(SENDER, Amount(500));
        let debit = u64::from(is_executed) * (500 + withdrawal.fee.0 + 100);
        let expected_balance = network.get_balance(SENDER).0 - debit;
        let kind = PaymentKind::Withdraw(withdrawal.into());
        let action = Action::Pay(Payment { identity, reference: String::new(), kind }.into());
        if is_posted {
            let exit = network.sign_action(SENDER, action);
            let transaction = network.build_posted(&[exit]);
            network.mine_block(vec![transaction]);
        } else {
            assert_eq!(network.execute_action(SENDER, action).is_ok(), is_executed);
        }
        assert_eq!(network.get_balance(SENDER).0, expected_balance, "{identity:?}");
    }
}
