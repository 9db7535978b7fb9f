use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE, TestNetwork};
use tovana_ledger::{
    Ledger, LedgerError, MAX_PROOFS_PER_HEIGHT, Queries, RefundReason, WithdrawalId,
    WithdrawalState,
};
use tovana_protocol::base::{OutputKey, Tag, TransactionPosition, TxOut};
use tovana_protocol::{
    Action, Amount, BaseHeight, Era, MAX_SEGMENT_OPERATIONS, Operation, Segment, Signature,
    Withdrawal, encode,
};

use crate::assert_refused;

const AMOUNT: Amount = Amount(50_000);
/// With the minimum fee.
const TOTAL: Amount = Amount(51_000);
const OWNER: Actor = User(0);
const PAYER: Actor = Operator(0);

fn withdraw(
    network: &mut TestNetwork,
    sender: Actor,
    terms: &Withdrawal,
) -> Result<(), LedgerError> {
    network.execute_action(sender, Action::Withdraw(Box::new(terms.clone())))
}

fn prove_connector(
    network: &mut TestNetwork,
    position: TransactionPosition,
) -> Result<(), LedgerError> {
    let sender = OWNER.get_address();
    network.execute_operation(&Operation::ProveConnector { sender, nonce: 0, position })
}

fn get_state(network: &TestNetwork) -> WithdrawalState {
    network.state.get_withdrawal(&WithdrawalId { sender: OWNER.get_address(), nonce: 0 }).unwrap()
}

fn mine_payout(
    network: &mut TestNetwork,
    payer: Actor,
    withdrawal: &Withdrawal,
) -> TransactionPosition {
    let payout = network.build_payout(payer, std::slice::from_ref(withdrawal));
    network.mine_block(vec![payout])
}

#[test]
fn payer_is_credited_in_either_order() {
    for era in Era::ALL {
        for is_paid_first in [false, true] {
            let mut network = TestNetwork::start(era);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            if is_paid_first {
                mine_payout(&mut network, PAYER, &withdrawal);
                network.mine_until(withdrawal.connector_deadline.next());
            }
            withdraw(&mut network, OWNER, &withdrawal).unwrap();
            if !is_paid_first {
                mine_payout(&mut network, PAYER, &withdrawal);
            }
            assert_eq!(network.get_balance(PAYER), TOTAL);
            assert_eq!(network.get_balance(OWNER), STARTING_BALANCE.saturating_sub(TOTAL));
            assert_eq!(network.state.list_pending_withdrawals().count(), 0);
        }
    }
}

#[test]
fn batch_longer_than_a_step_pays_every_withdrawal() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let withdrawals: Vec<_> =
            (0..100).map(|_| network.build_withdrawal(OWNER, AMOUNT).0).collect();
        let (early, late) = withdrawals.split_at(50);
        late.iter().for_each(|withdrawal| withdraw(&mut network, OWNER, withdrawal).unwrap());
        assert!(network.state.list_pending_withdrawals().map(|it| it.sequence).eq(0..50));
        let payout = network.build_payout(PAYER, &withdrawals);
        network.mine_block(vec![payout]);
        early.iter().for_each(|withdrawal| withdraw(&mut network, OWNER, withdrawal).unwrap());
        assert_eq!(network.get_balance(PAYER), Amount(100 * TOTAL.0));
    }
}

#[test]
fn replayed_withdrawal_is_debited_and_paid_once() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let original = network.sign_action(OWNER, Action::Withdraw(Box::new(withdrawal.clone())));
        network.execute_operation(&original).unwrap();
        let postponed = Withdrawal { connector_deadline: BaseHeight(9_000), ..withdrawal.clone() };
        let signed_again = network.sign_action(OWNER, Action::Withdraw(Box::new(postponed)));
        for is_paid in [false, true] {
            if is_paid {
                mine_payout(&mut network, PAYER, &withdrawal);
            }
            assert_refused(network.execute_operation(&original), "nonce_used");
            assert_refused(network.execute_operation(&signed_again), "duplicate_withdrawal");
            let posted = network.build_posted(&[original.clone(), signed_again.clone()]);
            network.mine_block(vec![posted]);
        }
        assert_eq!(network.get_balance(PAYER), TOTAL);
        assert_eq!(network.get_balance(OWNER), STARTING_BALANCE.saturating_sub(TOTAL));
    }
}

#[test]
fn paid_withdrawal_is_never_refunded() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        network.mine_until(BaseHeight(withdrawal.connector_deadline.0 - 1));
        let position = mine_payout(&mut network, PAYER, &withdrawal);
        assert_refused(prove_connector(&mut network, position), "withdrawal_not_pending");
        network.mine_block(Vec::new());
        assert!(matches!(get_state(&network), WithdrawalState::Paid { payer: Some(_), .. }));
        assert_eq!(network.get_balance(OWNER), STARTING_BALANCE.saturating_sub(TOTAL));
    }
}

#[test]
fn stranger_cannot_block_a_withdrawal_or_take_its_payout() {
    for is_paid_first in [false, true] {
        let mut network = TestNetwork::start(Era::One);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        // The same payment, of which the stranger claims that the connector supplies almost all.
        let mut understated = Withdrawal { amount: Amount(1), ..withdrawal.clone() };
        understated.connector.amount.0 += AMOUNT.0 - 1;
        let other_payment = Withdrawal { amount: Amount(2), ..withdrawal.clone() };
        withdraw(&mut network, User(1), &understated).unwrap();
        withdraw(&mut network, User(2), &other_payment).unwrap();
        if is_paid_first {
            mine_payout(&mut network, PAYER, &withdrawal);
        }
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        if !is_paid_first {
            mine_payout(&mut network, PAYER, &withdrawal);
        }
        assert_eq!(network.get_balance(PAYER), Amount(TOTAL.0 + 1 + withdrawal.fee.0));
        assert_eq!(network.get_balance(User(2)), STARTING_BALANCE);
    }
}

#[test]
fn spend_that_does_not_pay_refunds_in_either_order() {
    for is_spent_first in [false, true] {
        let mut network = TestNetwork::start(Era::One);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        // The payment at another index belongs to another input.
        let outputs = vec![TxOut::to_anchor(), withdrawal.build_payment().unwrap()];
        let spend = network.build_spend(&[withdrawal.connector.outpoint], outputs);
        if is_spent_first {
            let position = network.mine_block(vec![spend]);
            withdraw(&mut network, OWNER, &withdrawal).unwrap();
            prove_connector(&mut network, position).unwrap();
        } else {
            withdraw(&mut network, OWNER, &withdrawal).unwrap();
            network.mine_block(vec![spend]);
        }
        let reason = RefundReason::ConnectorSpent;
        assert_eq!(get_state(&network), WithdrawalState::Refunded { reason });
        assert_eq!(network.get_balance(OWNER), STARTING_BALANCE);
    }
}

#[test]
fn payment_without_a_tag_is_not_refunded() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        let outputs = vec![withdrawal.build_payment().unwrap()];
        let payment = network.build_spend(&[withdrawal.connector.outpoint], outputs);
        network.mine_block(vec![payment]);
        assert!(matches!(get_state(&network), WithdrawalState::Paid { payer: None, .. }));
        assert_eq!(network.state.get_totals().reserve, TOTAL);
    }
}

#[test]
fn unverified_withdrawal_expires_at_its_deadline_and_can_be_retried() {
    let mut network = TestNetwork::start(Era::One);
    let (mut withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
    withdraw(&mut network, OWNER, &withdrawal).unwrap();
    network.mine_until(BaseHeight(withdrawal.connector_deadline.0 - 1));
    assert!(matches!(get_state(&network), WithdrawalState::Pending(_)));
    network.mine_block(Vec::new());
    assert_eq!(get_state(&network), WithdrawalState::Refunded { reason: RefundReason::Expired });
    assert_eq!(network.get_balance(OWNER), STARTING_BALANCE);

    assert_refused(withdraw(&mut network, OWNER, &withdrawal), "deadline_passed");
    withdrawal.connector_deadline = withdrawal.connector_deadline.next();
    withdraw(&mut network, OWNER, &withdrawal).unwrap();
}

#[test]
fn premium_starts_after_the_fronting_timeout_and_is_capped() {
    for (block_count, premium) in [(9, 0), (10, 0), (11, 100), (13, 300), (500, 10_000)] {
        let mut network = TestNetwork::start(Era::One);
        let (withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
        let position = network.mine_block(vec![connector]);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        network.mine_until(position.height.add_blocks(50));
        prove_connector(&mut network, position).unwrap();
        assert_refused(prove_connector(&mut network, position), "connector_already_verified");
        network.mine_until(network.get_height().add_blocks(block_count - 1));
        mine_payout(&mut network, Watcher(0), &withdrawal);

        assert_eq!(network.get_balance(Watcher(0)), Amount(TOTAL.0 + premium));
        let stake = network.config.parameters.operator_stake;
        assert_eq!(network.get_member(Operator(3)).stake, Amount(stake.0 - premium / 4));
    }
}

#[test]
fn connector_proof_checks_the_transaction_and_the_signature() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (mut withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
        let (_, lookalike) = network.build_withdrawal(OWNER, AMOUNT);
        withdrawal.amount.0 += 1;
        let position = network.mine_block(vec![connector, lookalike]);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        for (position, code) in [
            (position, "invalid_connector_signature"),
            (TransactionPosition { index: 2, ..position }, "unrelated_transaction"),
            (TransactionPosition { index: u32::MAX, ..position }, "unrelated_transaction"),
            (
                TransactionPosition { height: position.height.next(), index: 1 },
                "height_not_imported",
            ),
        ] {
            assert_refused(prove_connector(&mut network, position), code);
        }
        network.mine_until(network.get_height().add_blocks(50));
        mine_payout(&mut network, Watcher(0), &withdrawal);
        assert_eq!(network.get_balance(Watcher(0)), Amount(TOTAL.0 + 1), "no premium is due");
    }
}

#[test]
fn each_invalid_withdrawal_has_its_own_code() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (valid, _) = network.build_withdrawal(OWNER, AMOUNT);
        let changes: [(fn(&mut Withdrawal), _); 5] = [
            (|it| it.amount = Amount::ZERO, "zero_amount"),
            (|it| it.fee.0 -= 1, "fee_too_low"),
            (|it| it.fee = Amount(u64::MAX), "amount_overflow"),
            (|it| it.connector.amount = Amount(u64::MAX), "amount_overflow"),
            (|it| it.amount = STARTING_BALANCE, "insufficient_balance"),
        ];
        for (change, code) in changes {
            let mut withdrawal = valid.clone();
            change(&mut withdrawal);
            assert_refused(withdraw(&mut network, OWNER, &withdrawal), code);
        }
        mine_payout(&mut network, PAYER, &valid);
        let larger = Withdrawal { amount: TOTAL, ..valid };
        assert_refused(withdraw(&mut network, OWNER, &larger), "connector_spent");
    }
}

#[test]
fn failed_proofs_count_toward_the_limit_on_both_routes() {
    for is_posted in [false, true] {
        let mut network = TestNetwork::start(Era::One);
        let (withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
        let position = network.mine_block(vec![connector]);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();

        let coinbase = TransactionPosition { index: 0, ..position };
        let unrelated =
            Operation::ProveConnector { sender: OWNER.get_address(), nonce: 0, position: coinbase };
        let batches = vec![vec![unrelated; 256]; MAX_PROOFS_PER_HEIGHT as usize / 256];
        if is_posted {
            let posts = batches.iter().map(|batch| network.build_posted(batch)).collect();
            network.mine_block(posts);
        } else {
            let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
            for batch in batches {
                ledger.execute_segment(0, &Segment::Operations(batch.iter().map(encode).collect()));
            }
        }
        let result = prove_connector(&mut network, position);
        assert!(matches!(result, Err(LedgerError::LimitReached { .. })), "{result:?}");
        network.mine_block(Vec::new());
        prove_connector(&mut network, position).unwrap();
    }
}

/// Every encoding that differs in one bit or has one more byte, and the same terms signed again
/// under another nonce, deadline or connector signature.
#[test]
fn no_other_encoding_of_a_withdrawal_debits_again_on_either_route() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let original =
            encode(&network.sign_action(OWNER, Action::Withdraw(withdrawal.clone().into())));
        withdraw(&mut network, OWNER, &withdrawal).unwrap();

        let flip_bit = |index: usize| {
            let mut bytes = original.clone();
            bytes[index / 8] ^= 1 << (index % 8);
            bytes
        };
        let mut encodings: Vec<_> = (0..8 * original.len()).map(flip_bit).collect();
        encodings.push([original.as_slice(), &[0]].concat());
        for terms in [
            withdrawal.clone(),
            Withdrawal { connector_deadline: BaseHeight(9_000), ..withdrawal.clone() },
            Withdrawal { connector_signature: Signature([1; 64]), ..withdrawal.clone() },
        ] {
            encodings.push(encode(&network.sign_action(OWNER, Action::Withdraw(terms.into()))));
        }

        mine_payout(&mut network, PAYER, &withdrawal);
        for chunk in encodings.chunks(MAX_SEGMENT_OPERATIONS) {
            for bytes in chunk {
                assert!(network.execute_segment(Segment::Operations(vec![bytes.clone()])).is_err());
            }
            let posted = network.build_tagged(Vec::new(), &Tag::Operations(chunk.to_vec()));
            network.mine_block(vec![posted]);
        }
        assert_eq!(network.get_balance(PAYER), TOTAL);
        assert_eq!(network.get_balance(OWNER), STARTING_BALANCE.saturating_sub(TOTAL));
    }
}

#[test]
fn payment_to_another_destination_credits_no_payer_in_either_order() {
    for is_paid_first in [false, true] {
        let mut network = TestNetwork::start(Era::One);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let redirected = Withdrawal { destination: OutputKey([9; 32]), ..withdrawal.clone() };
        if is_paid_first {
            mine_payout(&mut network, PAYER, &redirected);
            assert_refused(withdraw(&mut network, OWNER, &withdrawal), "connector_spent");
        } else {
            withdraw(&mut network, OWNER, &withdrawal).unwrap();
            mine_payout(&mut network, PAYER, &redirected);
        }
        assert_eq!(network.get_balance(OWNER), STARTING_BALANCE);
    }
}

#[test]
fn proof_of_an_output_with_another_amount_is_refused() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (mut withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
        withdrawal.connector.amount.0 += 1;
        let position = network.mine_block(vec![connector]);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        assert_refused(prove_connector(&mut network, position), "unrelated_transaction");
    }
}

#[test]
fn payment_past_payment_count_has_no_payer() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        let mut payout = network.build_payout(PAYER, &[withdrawal]);
        payout.outputs[1] =
            Tag::Payout { payer: PAYER.get_address(), payment_count: 0 }.to_output();
        let txid = payout.compute_txid();
        network.mine_block(vec![payout]);
        assert_eq!(get_state(&network), WithdrawalState::Paid { payer: None, txid });
    }
}

#[test]
fn premium_is_paid_only_up_to_max_vault_amount() {
    for (excess, has_premium) in [(0, true), (1, false)] {
        let mut network = TestNetwork::start(Era::One);
        let limit = network.deposit(OWNER, network.config.parameters.max_vault_amount).amount;
        let (withdrawal, connector) = network.build_withdrawal(OWNER, Amount(limit.0 + excess));
        let position = network.mine_block(vec![connector]);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
        prove_connector(&mut network, position).unwrap();
        network.mine_blocks(network.config.parameters.fronting_timeout);
        mine_payout(&mut network, PAYER, &withdrawal);
        let total = withdrawal.amount.saturating_add(withdrawal.fee);
        assert_eq!(network.get_balance(PAYER) > total, has_premium);
    }
}

#[test]
fn every_withdrawal_with_the_same_deadline_is_refunded() {
    let mut network = TestNetwork::start(Era::One);
    for _ in 0..2 {
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, OWNER, &withdrawal).unwrap();
    }
    network.mine_blocks(100);
    assert_eq!(network.get_balance(OWNER), STARTING_BALANCE);
}
