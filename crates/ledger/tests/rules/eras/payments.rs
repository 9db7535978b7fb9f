//! Fees and idempotency keys.

use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::STARTING_BALANCE;
use tovana_ledger::{FEE_ACCOUNT, IDEMPOTENCY_KEY_LIFETIME_BLOCKS, LedgerError, Queries};
use tovana_protocol::{Action, Amount, Digest, Era, MAX_REFERENCE_BYTES, Payment, PaymentKind};

use super::start_network;
use crate::assert_refused;
use crate::membership::finish_epoch;

const SENDER: Actor = User(0);
const RECIPIENT: Actor = User(99);

fn build_payment(key: u8, reference: &str, kind: PaymentKind) -> Action {
    let payment = Payment { idempotency_key: Digest([key; 32]), reference: reference.into(), kind };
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
    assert_eq!(Era::ALL.map(run_history), [([0, 0], [0, 0], 0), ([110, 10], [17, 17], 1)]);
}

#[test]
fn failed_payment_is_not_charged_and_does_not_use_its_key() {
    let mut network = start_network(Era::Two, 4);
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
    let mut network = start_network(Era::Two, 4);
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
    let mut network = start_network(Era::Two, 4);
    for expected in [Ok(()), Err(LedgerError::DuplicatePayment { nonce: 0 })] {
        let (withdrawal, _) = network.build_withdrawal(SENDER, Amount(500));
        let action = build_payment(1, "", PaymentKind::Withdraw(withdrawal.into()));
        assert_eq!(network.execute_action(SENDER, action), expected);
    }
    assert_eq!(network.state.list_pending_withdrawals().count(), 1);
}

#[test]
fn key_is_removed_only_after_its_lifetime() {
    let mut network = start_network(Era::Two, 1);
    for (key, block_count, expected) in
        [(1, 0, Some(0)), (2, IDEMPOTENCY_KEY_LIFETIME_BLOCKS, Some(0)), (3, 1, None)]
    {
        network.mine_blocks(block_count);
        network.execute_action(SENDER, build_transfer(key, "", 1)).unwrap();
        assert_eq!(network.state.find_payment(SENDER.get_address(), Digest([1; 32])), expected);
    }
}
