//! Exits, connector proofs and refunds.

use tovana_ledger::cost::{MAX_DUE_TASKS, MAX_POSTED_COST, compute_posted_cost};
use tovana_ledger::testkit::Actor::{self, Operator, User};
use tovana_ledger::testkit::{STARTING_BALANCE, TestNetwork};
use tovana_ledger::{Event, LedgerError, Queries, WithdrawalId};
use tovana_protocol::base::{Tag, TransactionPosition, TxOut};
use tovana_protocol::{
    Action, Amount, BaseHeight, Era, MAX_SEGMENT_OPERATIONS, Operation, Segment, SignedAction,
    Withdrawal, encode,
};

use super::{ERA, ERAS, get_code, start_network};
use crate::assert_refused;

const AMOUNT: Amount = Amount(50_000);
const OWNER: Actor = User(0);

/// The action that holds a withdrawal in era 2. Era 1 has only `Withdraw`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ActionKind {
    Withdraw,
    Pay,
}

const ACTION_KINDS: [ActionKind; 2] = [ActionKind::Withdraw, ActionKind::Pay];

fn withdraw(
    network: &mut TestNetwork,
    kind: ActionKind,
    withdrawal: &Withdrawal,
) -> Result<(), LedgerError> {
    network.execute_action(OWNER, build_action(network, kind, withdrawal))
}

fn build_action(network: &TestNetwork, kind: ActionKind, withdrawal: &Withdrawal) -> Action {
    match (network.config.rules.get_era(), kind) {
        (ERA, ActionKind::Pay) => TestNetwork::build_exit(withdrawal),
        _ => Action::Withdraw(withdrawal.clone().into()),
    }
}

fn sign_exit(
    network: &TestNetwork,
    kind: ActionKind,
    withdrawal: &Withdrawal,
    nonce: u64,
) -> Operation {
    let action = build_action(network, kind, withdrawal);
    SignedAction::sign(&network.config.network_id, &OWNER.derive_key(), nonce, action).into()
}

fn post_exit(network: &mut TestNetwork, kind: ActionKind, withdrawal: &Withdrawal, nonce: u64) {
    let posted = network.build_posted(&[sign_exit(network, kind, withdrawal, nonce)]);
    network.mine_block(vec![posted]);
}

fn build_proof(nonce: u64, position: TransactionPosition) -> Operation {
    Operation::ProveConnector { sender: OWNER.get_address(), nonce, position }
}

fn count_pending(network: &TestNetwork) -> usize {
    network.state.list_pending_withdrawals().count()
}

fn count_verified(network: &TestNetwork) -> usize {
    network.state.list_pending_withdrawals().filter(|it| it.verified_height.is_some()).count()
}

fn get_nonce(network: &TestNetwork) -> u64 {
    network.state.get_account(&OWNER.get_address()).nonce
}

#[test]
fn posted_exit_executes_with_any_nonce_and_uses_only_the_next_one() {
    for kind in ACTION_KINDS {
        // Only `Pay` executes with a nonce other than the next one.
        let pending_count = usize::from(kind == ActionKind::Pay);
        let run_history = |era| {
            [0, 1, 2].map(|nonce| {
                let mut network = start_network(era, 4);
                let transfer =
                    Action::Transfer { recipient: User(1).get_address(), amount: AMOUNT };
                network.execute_action(OWNER, transfer).unwrap();
                let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
                post_exit(&mut network, kind, &withdrawal, nonce);
                (count_pending(&network), get_nonce(&network))
            })
        };
        assert_eq!(
            ERAS.map(run_history),
            [[(0, 1), (1, 2), (0, 1)], [(pending_count, 1), (1, 2), (pending_count, 1)]],
            "kind is {kind:?}"
        );
    }
}

/// Its wallet reported `nonce_used` in era 1, and its user has withdrawn again.
#[test]
fn exit_that_lost_its_nonce_in_era_1_cannot_be_replayed_in_era_2() {
    let mut network = start_network(Era::One, 4);
    let (mut withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
    withdrawal.connector_deadline.0 += 10_000;
    let exit = sign_exit(&network, ActionKind::Withdraw, &withdrawal, 0);
    let transfer = Action::Transfer { recipient: User(1).get_address(), amount: AMOUNT };
    network.execute_action(OWNER, transfer).unwrap();
    network.mine_commit();
    let posted = network.build_posted(&[exit]);
    network.mine_block(vec![posted]);
    assert_eq!((network.config.rules.get_era(), count_pending(&network)), (Era::Two, 0));
}

#[test]
fn pending_withdrawal_of_era_1_is_found_by_its_connector_and_not_repeated() {
    for kind in ACTION_KINDS {
        let mut network = start_network(Era::One, 4);
        let (mut withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdrawal.connector_deadline.0 += 10_000;
        withdraw(&mut network, kind, &withdrawal).unwrap();
        network.mine_commit();
        post_exit(&mut network, kind, &withdrawal, 1);
        let find_nonce = |actor: Actor| {
            network.state.find_withdrawal_nonce(actor.get_address(), withdrawal.connector.outpoint)
        };
        assert_eq!(
            ([OWNER, User(1)].map(find_nonce), count_pending(&network)),
            ([Some(0), None], 1),
            "kind is {kind:?}"
        );
    }
}

#[test]
fn exit_cannot_be_replayed_even_after_its_refund() {
    for kind in ACTION_KINDS {
        let nonce = if kind == ActionKind::Pay { 5 } else { 0 };
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        post_exit(&mut network, kind, &withdrawal, nonce);
        let spend = network.build_spend(&[withdrawal.connector.outpoint], Vec::new());
        network.mine_block(vec![spend]);
        post_exit(&mut network, kind, &withdrawal, nonce);
        assert_eq!(count_pending(&network), 0, "kind is {kind:?}");
    }
}

#[test]
fn logged_copy_of_a_forced_exit_only_uses_its_nonce() {
    let mut network = start_network(ERA, 4);
    let [exit, other] = [(); 2].map(|()| network.build_withdrawal(OWNER, AMOUNT).0);
    post_exit(&mut network, ActionKind::Pay, &exit, 1);
    let balance = network.get_balance(OWNER);
    assert_refused(
        network.execute_operation(&sign_exit(&network, ActionKind::Pay, &other, 2)),
        "nonce_gap",
    );
    withdraw(&mut network, ActionKind::Pay, &exit).unwrap();
    assert_eq!((get_nonce(&network), network.get_balance(OWNER)), (1, balance));
    withdraw(&mut network, ActionKind::Pay, &other).unwrap();
}

#[test]
fn withdrawal_signed_again_with_another_fee_is_refused() {
    for kind in ACTION_KINDS {
        let run_history = |era| {
            let mut network = start_network(era, 4);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            withdraw(&mut network, kind, &withdrawal).unwrap();
            get_code(withdraw(&mut network, kind, &Withdrawal { fee: Amount(2_000), ..withdrawal }))
        };
        assert_eq!(
            ERAS.map(run_history),
            [Ok(()), Err("duplicate_withdrawal")],
            "kind is {kind:?}"
        );
    }
}

#[test]
fn withdrawal_is_limited_to_what_a_payer_holds() {
    for kind in ACTION_KINDS {
        let run_history = |era| {
            [0, 1].map(|excess| {
                let mut network = start_network(era, 4);
                let limit =
                    network.deposit(OWNER, network.config.parameters.max_vault_amount).amount;
                let (withdrawal, _) = network.build_withdrawal(OWNER, Amount(limit.0 + excess));
                get_code(withdraw(&mut network, kind, &withdrawal)).err()
            })
        };
        assert_eq!(
            ERAS.map(run_history),
            [[None, None], [None, Some("withdrawal_too_large")]],
            "kind is {kind:?}"
        );
    }
}

#[test]
fn refunded_withdrawal_costs_the_refund_fee() {
    for kind in ACTION_KINDS {
        let run_history = |era| {
            let mut network = start_network(era, 4);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            withdraw(&mut network, kind, &Withdrawal { fee: Amount(5_000), ..withdrawal }).unwrap();
            let spend = network.build_spend(&[withdrawal.connector.outpoint], Vec::new());
            network.mine_block(vec![spend]);
            STARTING_BALANCE.0 - network.get_balance(OWNER).0
        };
        assert_eq!(ERAS.map(run_history), [0, 1_000], "kind is {kind:?}");
    }
}

#[test]
fn failed_proofs_in_other_transactions_block_neither_route() {
    for kind in ACTION_KINDS {
        let run_history = |era| {
            let mut network = start_network(era, 4);
            let [posted, logged] = [0, 1].map(|nonce| {
                let (withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
                withdraw(&mut network, kind, &withdrawal).unwrap();
                build_proof(nonce, network.mine_block(vec![connector]))
            });
            let large = network.build_spend(&[], vec![TxOut::to_anchor(); 3_000]);
            let failing =
                vec![build_proof(0, network.mine_block(vec![large])); MAX_SEGMENT_OPERATIONS];
            let mut block: Vec<_> = (0..30).map(|_| network.build_posted(&failing)).collect();
            block.push(network.build_posted(&[posted]));
            network.mine_block(block);
            let _ = network.execute_operation(&logged);
            count_verified(&network)
        };
        assert_eq!(ERAS.map(run_history), [0, 2], "kind is {kind:?}");
    }
}

#[test]
fn logged_proofs_are_limited_by_the_bytes_that_they_read() {
    for kind in ACTION_KINDS {
        let mut network = start_network(ERA, 4);
        let (withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, kind, &withdrawal).unwrap();
        let large = network.build_spend(&[], vec![TxOut::to_anchor(); 30_000]);
        let [small, large] =
            [connector, large].map(|it| build_proof(0, network.mine_block(vec![it])));
        let failing = Segment::Operations(vec![encode(&large); 26]);

        network.log_segment(failing.clone());
        assert_refused(network.execute_operation(&large), "limit_reached");
        network.clone().execute_operation(&small).unwrap();
        network.log_segment(failing);
        assert_refused(network.execute_operation(&small), "limit_reached");
        network.mine_blocks(1);
        network.execute_operation(&small).unwrap();
    }
}

#[test]
fn one_block_carries_800_exits_and_their_proofs() {
    for kind in ACTION_KINDS {
        let mut network = start_network(ERA, 4);
        let mut operations = Vec::new();
        for nonce in 0..800 {
            let (mut withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
            withdrawal.connector_deadline.0 += 1_000;
            let position = network.mine_block(vec![connector]);
            operations.extend([
                sign_exit(&network, kind, &withdrawal, nonce),
                build_proof(nonce, position),
            ]);
        }
        let block: Vec<_> = network
            .config
            .rules
            .split_into_posts(&operations)
            .map(|run| network.build_posted(run))
            .collect();
        assert!(block.len() <= 40, "the exits take {} slots", block.len());
        network.mine_block(block);
        assert_eq!(count_verified(&network), 800, "kind is {kind:?}");
    }
}

#[test]
fn posted_operations_past_the_quota_of_their_transaction_do_not_execute() {
    for kind in ACTION_KINDS {
        let expected_count = if kind == ActionKind::Pay { 80 } else { 85 };
        let run_history = |era| {
            let mut network = start_network(era, 4);
            let mut build_exit = |nonce| {
                let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
                sign_exit(&network, kind, &withdrawal, nonce)
            };
            let exits: Vec<_> = (0..100).map(&mut build_exit).collect();
            let posted = network.build_posted(&exits);
            network.mine_block(vec![posted]);
            assert_eq!(count_pending(&network), network.config.rules.count_postable(&exits));
            count_pending(&network)
        };
        assert_eq!(ERAS.map(run_history), [100, expected_count], "kind is {kind:?}");
    }
}

#[test]
fn pending_withdrawals_expire_only_in_era_1() {
    for kind in ACTION_KINDS {
        let run_history = |era| {
            let mut network = start_network(era, 4);
            let (mut withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            for vout in 0..MAX_DUE_TASKS + 10 {
                withdrawal.connector.outpoint.vout = vout;
                withdraw(&mut network, kind, &withdrawal).unwrap();
            }
            [0, 1].map(|delay_blocks| {
                network.mine_until(withdrawal.connector_deadline.add_blocks(delay_blocks));
                count_pending(&network)
            })
        };
        assert_eq!(
            ERAS.map(run_history),
            [[0; 2], [MAX_DUE_TASKS as usize + 10; 2]],
            "kind is {kind:?}"
        );
    }
}

#[test]
fn withdrawals_of_one_connector_carry_over_and_do_not_expire_once_paid() {
    let run_history = |era| {
        let (mut network, count) = (start_network(era, 4), MAX_DUE_TASKS + 11);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let amount = AMOUNT.saturating_add(withdrawal.fee);
        for sender in (100..100 + count).map(User) {
            network
                .execute_action(OWNER, Action::Transfer { recipient: sender.get_address(), amount })
                .unwrap();
            network.execute_action(sender, Action::Withdraw(withdrawal.clone().into())).unwrap();
        }
        network.mine_blocks(99);
        let payout = network.build_payout(Operator(0), std::slice::from_ref(&withdrawal));
        assert_eq!(network.mine_block(vec![payout]).height, withdrawal.connector_deadline);
        let deferred_count = count_pending(&network);
        network.mine_blocks(1);
        assert_eq!(Some(network.get_balance(Operator(0))), amount.checked_mul(count.into()));
        deferred_count
    };
    assert_eq!(ERAS.map(run_history), [0, 10]);
}

#[test]
fn posted_operation_may_use_the_last_unit_of_the_quota() {
    for kind in ACTION_KINDS {
        let pending_counts = [0, 1].map(|excess| {
            let mut network = start_network(ERA, 4);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            let exit = encode(&sign_exit(&network, kind, &withdrawal, 0));
            let length = MAX_POSTED_COST - compute_posted_cost(&exit) - compute_posted_cost(&[]);
            network.mine_tag(&Tag::Operations(vec![vec![0xff; length as usize + excess], exit]));
            count_pending(&network)
        });
        assert_eq!(pending_counts, [1, 0], "kind is {kind:?}");
    }
}

#[test]
fn second_post_of_an_exit_is_reported_as_a_duplicate() {
    for kind in ACTION_KINDS {
        let expected_code =
            if kind == ActionKind::Pay { "duplicate_withdrawal" } else { "nonce_used" };
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        let error_codes = [(); 2].map(|()| {
            post_exit(&mut network, kind, &withdrawal, 0);
            network.take_events().into_iter().find_map(|event| match event {
                Event::PostedOperation { error_code, .. } => error_code,
                _ => None,
            })
        });
        assert_eq!(error_codes, [None, Some(expected_code.into())], "kind is {kind:?}");
    }
}

#[test]
fn only_proofs_of_transactions_over_16_kib_share_a_quarter_of_the_quota() {
    for kind in ACTION_KINDS {
        let mut network = start_network(ERA, 4);
        let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
        withdraw(&mut network, kind, &withdrawal).unwrap();
        // The input and the output take 50 bytes beside the script, and 32 bytes cost one unit.
        let [small, large] = [0, 32].map(|excess| {
            let output = TxOut { amount: Amount::ZERO, script: vec![0; 16 * 1024 - 50 + excess] };
            let transaction = network.build_spend(&[], vec![output]);
            build_proof(0, network.mine_block(vec![transaction]))
        });
        assert_refused(network.execute_operation(&large), "unrelated_transaction");
        network.log_segment(Segment::Operations(vec![encode(&large); 200]));
        assert_refused(network.execute_operation(&large), "limit_reached");
        assert_refused(network.execute_operation(&small), "unrelated_transaction");
    }
}

/// From era 3 on, it counts toward the quota of failed operations, as an empty report does.
#[test]
fn failed_operation_that_reads_no_transaction_writes_no_proof_quota() {
    let list_written_keys = |is_proof| {
        let mut network = start_network(ERA, 4);
        let proof = build_proof(0, network.mine_block(Vec::new()));
        let operation = if is_proof { proof } else { Operation::ReportEquivocation(Vec::new()) };
        let previous = network.state.clone();
        assert_eq!(network.log_segment(Segment::Operations(vec![encode(&operation)])).len(), 1);
        assert_eq!(network.state.compute_root() == previous.compute_root(), ERA < Era::Three);
        let entries = Vec::from_iter(previous.iter());
        let written = network.state.iter().filter(|entry| !entries.contains(entry));
        Vec::from_iter(written.map(|(key, _)| key))
    };
    assert_eq!(list_written_keys(true), list_written_keys(false));
}

/// A wallet signs a withdrawal again when operators report its nonce as used, so a quorum can hold
/// one with the nonce of any later exit.
#[test]
fn withdrawals_with_one_nonce_neither_block_nor_overwrite_each_other() {
    for nonce in [0, 1, 1 << 52] {
        let mut network = start_network(ERA, 4);
        let [first, second, logged] = [(); 3].map(|()| network.build_withdrawal(OWNER, AMOUNT).0);
        post_exit(&mut network, ActionKind::Pay, &first, nonce);
        post_exit(&mut network, ActionKind::Pay, &second, nonce);
        assert_eq!(count_pending(&network), 2, "nonce is {nonce}");

        let payout = network.build_payout(Operator(0), std::slice::from_ref(&first));
        network.mine_block(vec![payout]);
        let transfer = Action::Transfer { recipient: User(1).get_address(), amount: AMOUNT };
        network.execute_action(OWNER, transfer).unwrap();
        withdraw(&mut network, ActionKind::Pay, &logged).unwrap();
        let is_pending = |withdrawal: Withdrawal| {
            let sender = OWNER.get_address();
            let nonce = network.state.find_connector_use(sender, withdrawal.connector.outpoint);
            let id = WithdrawalId { sender, nonce: nonce.unwrap() };
            network.state.get_pending_withdrawal(&id).is_some()
        };
        assert_eq!([first, second, logged].map(is_pending), [false, true, true]);
    }
}

#[test]
fn exit_has_only_one_free_copy_in_the_log() {
    for kind in ACTION_KINDS {
        let mut network = start_network(ERA, 4);
        let (exit, _) = network.build_withdrawal(OWNER, AMOUNT);
        post_exit(&mut network, kind, &exit, 0);
        let results = [(); 2].map(|()| get_code(withdraw(&mut network, kind, &exit)));
        assert_eq!(results, [Ok(()), Err("duplicate_withdrawal")], "kind is {kind:?}");
    }
}

/// Its receipt would attest to a payment that nobody makes.
#[test]
fn withdrawal_with_other_terms_is_no_copy_of_an_exit() {
    for kind in ACTION_KINDS {
        let mut network = start_network(ERA, 4);
        let (exit, _) = network.build_withdrawal(OWNER, AMOUNT);
        post_exit(&mut network, kind, &exit, 0);
        let Action::Pay(mut labelled) = TestNetwork::build_exit(&exit) else { unreachable!() };
        labelled.reference = "invoice 7".into();
        let larger = TestNetwork::build_exit(&Withdrawal { amount: Amount(9_000_000_000), ..exit });
        for action in [larger, Action::Pay(labelled)] {
            assert_refused(network.execute_action(OWNER, action), "duplicate_withdrawal");
        }
        let connector_deadline = exit.connector_deadline.next();
        withdraw(&mut network, kind, &Withdrawal { connector_deadline, ..exit }).unwrap();
    }
}

/// The wallet reports an expired withdrawal as failed, and its user then pays the recipient again.
#[test]
fn recipient_cannot_execute_an_expired_withdrawal_by_paying_itself() {
    for kind in ACTION_KINDS {
        let nonce = if kind == ActionKind::Pay { 5 } else { 0 };
        let debits = [0, 1].map(|late_blocks| {
            let mut network = start_network(ERA, 4);
            let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
            network.mine_blocks(99 + late_blocks);
            let payout = network.build_payout(User(1), std::slice::from_ref(&withdrawal));
            network.mine_block(vec![payout]);
            post_exit(&mut network, kind, &withdrawal, nonce);
            STARTING_BALANCE.0 - network.get_balance(OWNER).0
        });
        assert_eq!(debits, [51_000, 0], "kind is {kind:?}");
    }
}

/// In era 2, only the posted route checks `connector_deadline`. Its log accepts any paid connector.
#[test]
fn late_payout_lets_the_log_debit_no_expired_withdrawal() {
    let mut network = start_network(ERA, 4);
    let (withdrawal, connector) = network.build_withdrawal(OWNER, AMOUNT);
    network.mine_block(vec![connector]);
    network.mine_until(withdrawal.connector_deadline.add_blocks(50));
    withdraw(&mut network, ActionKind::Pay, &withdrawal).unwrap_err();

    let payout = network.build_payout(Operator(1), std::slice::from_ref(&withdrawal));
    network.mine_block(vec![payout]);
    post_exit(&mut network, ActionKind::Pay, &withdrawal, 0);
    let result = withdraw(&mut network, ActionKind::Pay, &withdrawal);
    let is_refused = matches!(result, Err(LedgerError::DeadlinePassed { .. }));
    assert_eq!(is_refused, ERA >= Era::Three, "the log's result is {result:?}");
}

/// Its sender has the coins, so its payer must be credited however late the log has it.
#[test]
fn withdrawal_that_was_paid_by_its_deadline_is_debited_after_it() {
    let mut network = start_network(ERA, 4);
    let (withdrawal, _) = network.build_withdrawal(OWNER, AMOUNT);
    network.mine_until(BaseHeight(withdrawal.connector_deadline.0 - 1));
    let payout = network.build_payout(Operator(1), std::slice::from_ref(&withdrawal));
    network.mine_block(vec![payout]);
    network.mine_blocks(50);
    withdraw(&mut network, ActionKind::Pay, &withdrawal).unwrap();
    assert!(network.get_balance(Operator(1)) > AMOUNT);
}

/// The image of era 2 judges a late Challenge, so its rule lasts for `availability_window`.
#[test]
fn deadline_binds_the_log_only_once_the_new_era_is_active() {
    let mut network = start_network(Era::Two, 4);
    network.settle_log();
    let withdrawals = [(); 3].map(|()| Withdrawal {
        connector_deadline: network.get_height(),
        ..network.build_withdrawal(OWNER, AMOUNT).0
    });
    let payout = network.build_payout(Operator(1), &withdrawals);
    network.mine_block(vec![payout]);
    network.mine_commit_to(ERA);
    let delays = [0, network.config.parameters.availability_window - 1, 1];
    let is_debited = withdrawals.iter().zip(delays).map(|(withdrawal, block_count)| {
        network.mine_blocks(block_count);
        withdraw(&mut network, ActionKind::Pay, withdrawal).is_ok()
    });
    assert_eq!(Vec::from_iter(is_debited), [true, true, ERA < Era::Three]);
}
