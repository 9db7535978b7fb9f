//! The retries of exits and payments that an outage has reordered.
//!
//! Each history forces imports ahead of the log. From era 3 on, that takes the seal of a member that
//! is faulty or lacks those blocks, which is outside the assumptions of `docs/threat-model.md`.

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_ledger::statement::record_segment;
use tovana_ledger::testkit::Actor::{self, Operator, User};
use tovana_ledger::testkit::{STARTING_BALANCE, TestNetwork};
use tovana_ledger::{FEE_ACCOUNT, Queries, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Amount, Digest, Operation, Payment, PaymentIdentity, PaymentKind, Segment,
    SignedAction, Withdrawal, encode,
};

use super::outages::{force_import, simulate_outage};
use super::{ERA, start_network};

const ACTORS: [Actor; 5] = [User(0), User(1), User(2), User(3), Operator(0)];
const FEE: u64 = 1_000;
/// Far shorter than a pass over 1,000 exits. The state's parameters replace it after one import.
const INCLUSION_TIMEOUT: u32 = 1;

fn build_transfer(recipient: Actor, amount: u64) -> Action {
    Action::Transfer { recipient: recipient.get_address(), amount: Amount(amount) }
}

fn build_keyed_transfer(recipient: Actor, amount: u64, previous: Digest) -> Payment {
    let kind = PaymentKind::Transfer { recipient: recipient.get_address(), amount: Amount(amount) };
    let identity = PaymentIdentity::Key { key: Digest([1; 32]), previous };
    Payment { identity, reference: String::new(), kind }
}

fn log_action(network: &mut TestNetwork, sender: Actor, action: Action) {
    network.log_segment(Segment::Operations(vec![encode(&network.sign_action(sender, action))]));
}

/// Forces `count` copies of an exit whose nonce its account never reaches.
fn force_exits(network: &mut TestNetwork, sender: Actor, withdrawal: &Withdrawal, count: usize) {
    let (key, action) = (sender.derive_key(), TestNetwork::build_exit(withdrawal));
    let exit = Operation::from(SignedAction::sign(&network.config.network_id, &key, 999, action));
    let posts = vec![exit; count].chunks(64).map(|exits| network.build_posted(exits)).collect();
    force_import(network, posts);
}

/// Returns a network in forced progress, in which users 0 and 1 have exited all but `balance`.
fn start_outage(balance: u64) -> TestNetwork {
    let mut network = start_network(ERA, 4);
    for user in [User(0), User(1)] {
        let amount = Amount(STARTING_BALANCE.0 - FEE - balance);
        let (withdrawal, _) = network.build_withdrawal(user, amount);
        force_exits(&mut network, user, &withdrawal, 1);
    }
    network
}

/// Executes transfers, withdrawals and exits in order, each for most of its sender's balance.
fn run_random_history(network: &mut TestNetwork, seed: u64, has_posted_transfers: bool) {
    let (mut random, mut chain_ends) = (ChaCha8Rng::seed_from_u64(seed), [Digest::ZERO; 4]);
    for _ in 0..40 {
        let (index, recipient) = (random.random_range(0..4), ACTORS[random.random_range(0..4)]);
        let sender = ACTORS[index];
        let Some(limit @ 2..) = network.get_balance(sender).0.checked_sub(FEE) else { continue };
        let amount = random.random_range(limit / 2..=limit);
        match random.random_range(0..10) {
            0 if has_posted_transfers => {
                let transfer = network.sign_action(sender, build_transfer(recipient, 1));
                let post = network.build_posted(&[transfer]);
                network.mine_block(vec![post]);
            }
            0..4 => network.execute_action(sender, build_transfer(recipient, amount)).unwrap(),
            4..8 => {
                let payment = build_keyed_transfer(recipient, amount, chain_ends[index]);
                chain_ends[index] = payment.compute_chain_digest();
                network.execute_action(sender, Action::Pay(payment.into())).unwrap();
            }
            choice => {
                let amount = Amount(amount).min(network.config.parameters.max_vault_amount);
                let (withdrawal, _) = network.build_withdrawal(sender, amount);
                let operation = network.sign_action(sender, TestNetwork::build_exit(&withdrawal));
                let mut block = vec![network.build_payout(Operator(0), &[withdrawal])];
                match choice {
                    8 => network.execute_operation(&operation).unwrap(),
                    _ => block.insert(0, network.build_posted(&[operation])),
                }
                network.mine_block(block);
            }
        }
    }
}

#[test]
fn outage_changes_no_account_of_a_history_with_no_overdraft() {
    let initial = start_network(ERA, 4);
    for seed in 0..260 {
        let (mut replica, mut settled) = (initial.clone(), initial.clone());
        run_random_history(&mut replica, seed, seed >= 200);
        for block in &replica.chain.blocks[initial.chain.blocks.len()..] {
            force_import(&mut settled, block[1..].to_vec());
        }
        for segment in &replica.quorum.segments[initial.quorum.segments.len()..] {
            settled.log_segment(segment.clone());
        }
        settled.mine_blocks(1);
        let [expected, actual] = [replica, settled].map(|network| {
            let accounts = ACTORS.map(|actor| network.state.get_account(&actor.get_address()));
            (accounts, network.state.get_account(&FEE_ACCOUNT), network.state.get_totals())
        });
        assert_eq!(actual, expected, "seed {seed}");
    }
}

#[test]
fn netting_executes_a_cycle_and_no_transfer_that_overdraws() {
    let mut network = start_outage(10);
    log_action(&mut network, User(0), build_transfer(User(1), 5_000));
    log_action(&mut network, User(1), build_transfer(User(0), 5_000));
    log_action(&mut network, User(0), build_transfer(User(2), 1));
    network.mine_blocks(1);
    let balances = [0, 1, 2].map(|index| network.get_balance(User(index)).0);
    assert_eq!(balances, [0, 0, STARTING_BALANCE.0]);
}

/// Only a colluding quorum logs these.
#[test]
fn netting_overflows_no_balance_and_uses_no_idempotency_key_twice() {
    let build_actions: [fn(Actor, u64) -> Action; 2] = [
        |recipient, _| build_transfer(recipient, u64::MAX / 2),
        |recipient, amount| {
            Action::Pay(build_keyed_transfer(recipient, amount, Digest::ZERO).into())
        },
    ];
    let balances = build_actions.map(|build_action| {
        let mut network = start_outage(500);
        for amount in 5_000..5_003 {
            log_action(&mut network, User(0), build_action(User(1), amount));
            log_action(&mut network, User(1), build_action(User(0), amount));
        }
        network.mine_blocks(1);
        [User(0), User(1)].map(|user| network.get_balance(user).0)
    });
    assert_eq!(balances, [[500; 2], [390; 2]]);
}

#[test]
fn deferred_withdrawal_with_a_receipt_does_not_expire_in_the_outage() {
    let mut network = start_outage(0);
    let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
    simulate_outage(&mut network);
    log_action(&mut network, User(0), TestNetwork::build_exit(&withdrawal));
    log_action(&mut network, User(2), build_transfer(User(0), 5_000 + FEE));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount::ZERO);
}

#[test]
fn exit_that_is_posted_after_its_deadline_is_not_deferred() {
    let mut network = start_outage(0);
    let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
    simulate_outage(&mut network);
    force_exits(&mut network, User(0), &withdrawal, 1);
    log_action(&mut network, User(2), build_transfer(User(0), 9_000));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount(9_000));
}

#[test]
fn unfunded_exits_delay_no_payment_and_nothing_expires_until_their_last_retry() {
    let mut network = start_outage(0);
    let logged_height = network.state.get_logged_height();
    let (withdrawal, _) = network.build_withdrawal(User(1), Amount(5_000));
    force_exits(&mut network, User(1), &withdrawal, 1_000);
    log_action(&mut network, User(0), build_transfer(User(3), 5_000));
    log_action(&mut network, User(2), build_transfer(User(0), 5_010));
    network.config.parameters.inclusion_timeout = INCLUSION_TIMEOUT;
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount::ZERO);
    assert_eq!(network.state.get_expiry_height(), logged_height);
    network.mine_blocks(12);
    assert_eq!(network.state.get_expiry_height(), network.get_height());
}

#[test]
fn retries_end_one_pass_after_inclusion_timeout_although_each_pass_executes_an_exit() {
    let mut network = start_outage(0);
    (0..20).for_each(|_| drop(force_unpaid_exit(&mut network)));
    force_unfunded_exits(&mut network);
    let import_count = (1..20).find(|_| {
        log_action(&mut network, User(2), build_transfer(User(0), 4_000));
        network.config.parameters.inclusion_timeout = INCLUSION_TIMEOUT;
        network.mine_blocks(1);
        network.state.get_expiry_height() == network.get_height()
    });
    assert_eq!(import_count, Some(10), "two passes take 10 imports");
}

#[test]
#[should_panic(expected = "the receipt is void")]
fn receipt_survives_an_exit_of_the_same_funds() {
    let mut network = start_outage(0);
    log_action(&mut network, User(0), build_transfer(User(2), 5_000));
    network.mine_blocks(1);
    assert!(network.get_balance(User(2)) > STARTING_BALANCE, "the receipt is void");
}

#[test]
#[should_panic(expected = "the cycle is void")]
fn netting_executes_a_cycle_that_spans_two_batches() {
    let mut network = start_outage(640);
    (0..64).for_each(|_| log_action(&mut network, User(0), build_transfer(User(1), 5_000)));
    log_action(&mut network, User(1), build_transfer(User(0), 64 * 5_000));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount::ZERO, "the cycle is void");
}

#[test]
#[should_panic(expected = "the cycle is void")]
fn netting_executes_a_cycle_with_a_posted_transfer() {
    let (mut network, unit) = (start_network(ERA, 4), STARTING_BALANCE.0 / 100);
    let [first, posted, refund, last] = [
        (User(0), 0, User(1), 1),
        (User(0), 1, Operator(0), 90 * unit),
        (Operator(0), 0, User(0), 50 * unit),
        (User(0), 2, User(1), 55 * unit),
    ]
    .map(|(sender, nonce, payee, amount)| {
        let (key, action) = (sender.derive_key(), build_transfer(payee, amount));
        Operation::from(SignedAction::sign(&network.config.network_id, &key, nonce, action))
    });
    let post = network.build_posted(&[posted]);
    force_import(&mut network, vec![post]);
    network.log_segment(Segment::Operations([first, refund, last].iter().map(encode).collect()));
    network.mine_blocks(2);
    assert!(network.get_balance(Operator(0)).0 > 39 * unit, "the cycle is void");
}

#[test]
fn overtaken_withdrawal_that_lost_its_key_or_lock_to_an_exit_executes_only_if_it_was_paid() {
    let build_identities: [fn(u8) -> PaymentIdentity; 2] = [
        |_| PaymentIdentity::from_key(Digest([1; 32])),
        |owner| PaymentIdentity::Locked {
            key: Digest::ZERO,
            lock: Digest([1; 32]),
            owner: Digest([owner; 32]),
        },
    ];
    for (build_identity, key_fee) in build_identities.into_iter().zip([100, 0]) {
        let debits = [(true, true), (true, false), (false, true)].map(|(is_forced, is_paid)| {
            let mut network = start_network(ERA, 4);
            let [(logged, withdrawal), (exit, _)] = [1, 2].map(|owner| {
                let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
                let kind = PaymentKind::Withdraw(withdrawal.clone().into());
                let payment =
                    Payment { identity: build_identity(owner), reference: String::new(), kind };
                (Action::Pay(payment.into()), withdrawal)
            });
            let mut block = vec![network.build_posted(&[network.sign_action(User(0), exit)])];
            block.extend(is_paid.then(|| network.build_payout(Operator(0), &[withdrawal])));
            if is_forced {
                force_import(&mut network, block);
            } else {
                network.mine_block(block);
            }
            log_action(&mut network, User(0), logged);
            network.mine_blocks(1);
            (
                STARTING_BALANCE.0 - network.get_balance(User(0)).0 - key_fee,
                network.get_balance(Operator(0)).0,
            )
        });
        assert_eq!(debits, [(12_000, 6_000), (6_000, 0), (6_000, 0)]);
    }
}

#[test]
fn transfer_of_a_share_of_the_fees_executes_in_the_first_import_of_the_log() {
    let mut network = start_outage(0);
    simulate_outage(&mut network);
    (0..5).for_each(|_| log_action(&mut network, User(2), build_transfer(User(3), 1)));
    log_action(&mut network, User(2), build_transfer(Operator(0), 5_000));
    log_action(&mut network, Operator(0), build_transfer(User(0), 5_020));
    let (mut state, unrelated) = (network.state.clone(), network.build_spend(&[], Vec::new()));
    let segment = Segment::Import(network.mine_block(vec![unrelated]).height);
    let entries = record_segment(&mut state, &mut network.chain, 0, &segment, &[]);
    assert!(entries.list_other_entries().all(|entry| entry.cause.txid.is_none()));
    assert_eq!(network.get_balance(User(0)), Amount(5_020));
    assert_eq!(network.state.get_expiry_height(), network.get_height());
}

/// Returns a network in forced progress in which user 0 has no balance, and the proof that refunds it 5,000.
fn start_outage_with_refund() -> (TestNetwork, Operation) {
    let mut network = start_outage(5_000 + FEE);
    let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
    let spend = network.build_spend(&[withdrawal.connector.outpoint], Vec::new());
    force_import(&mut network, vec![spend]);
    let position = TransactionPosition { height: network.get_height(), index: 1 };
    log_action(&mut network, User(0), TestNetwork::build_exit(&withdrawal));
    (network, Operation::ProveConnector { sender: User(0).get_address(), nonce: 0, position })
}

/// Forces an exit of user 0 that debits 4,000. Returns its Payout by operator 0.
fn force_unpaid_exit(network: &mut TestNetwork) -> Transaction {
    let (exit, _) = network.build_withdrawal(User(0), Amount(4_000 - FEE));
    force_exits(network, User(0), &exit, 1);
    network.build_payout(Operator(0), &[exit])
}

/// One pass over these takes 5 imports.
fn force_unfunded_exits(network: &mut TestNetwork) {
    let (withdrawal, _) = network.build_withdrawal(User(1), Amount(50_000));
    force_exits(network, User(1), &withdrawal, 1_000);
}

#[test]
fn transfer_or_paid_exit_of_a_refund_executes_after_the_proof_of_its_connector() {
    for is_exit in [false, true] {
        let (mut network, proof) = start_outage_with_refund();
        if is_exit {
            let payout = force_unpaid_exit(&mut network);
            force_import(&mut network, vec![payout]);
        } else {
            log_action(&mut network, User(0), build_transfer(Operator(0), 4_000));
        }
        network.mine_blocks(5);
        network.execute_operation(&proof).unwrap();
        network.mine_blocks(1);
        assert_eq!(network.get_balance(Operator(0)), Amount(4_000), "is_exit is {is_exit}");
    }
}

#[test]
fn unpaid_exit_of_a_refund_executes_after_the_proof_of_its_connector() {
    for is_past_deadline in [false, true] {
        let (mut network, proof) = start_outage_with_refund();
        let payout = force_unpaid_exit(&mut network);
        if is_past_deadline {
            simulate_outage(&mut network);
        }
        network.mine_blocks(5);
        network.execute_operation(&proof).unwrap();
        network.mine_blocks(1);
        assert_eq!(network.get_balance(User(0)), Amount(1_000), "the exit was dropped");
        network.mine_block(vec![payout]);
        assert_eq!(network.get_balance(Operator(0)), Amount(4_000));
        assert_eq!(network.state.get_expiry_height(), network.get_height());
    }
}

#[test]
fn payout_between_the_resumption_and_a_refund_debits_its_exit() {
    let (mut network, proof) = start_outage_with_refund();
    let payout = force_unpaid_exit(&mut network);
    network.mine_blocks(5);
    network.mine_block(vec![payout]);
    network.execute_operation(&proof).unwrap();
    network.mine_blocks(1);
    assert_eq!([User(0), Operator(0)].map(|it| network.get_balance(it).0), [1_000, 4_000]);
}

#[test]
fn unfunded_exits_delay_no_transfer_of_a_refund() {
    let (mut network, proof) = start_outage_with_refund();
    force_unfunded_exits(&mut network);
    log_action(&mut network, User(0), build_transfer(Operator(0), 4_000));
    network.mine_blocks(1);
    network.execute_operation(&proof).unwrap();
    network.mine_blocks(1);
    assert_eq!(network.get_balance(Operator(0)), Amount(4_000));
}

#[test]
fn paid_exit_executes_after_more_unfunded_exits_than_inclusion_timeout_retries() {
    let mut network = start_outage(0);
    force_unfunded_exits(&mut network);
    let payout = force_unpaid_exit(&mut network);
    force_import(&mut network, vec![payout]);
    log_action(&mut network, User(2), build_transfer(User(0), 4_000));
    network.config.parameters.inclusion_timeout = INCLUSION_TIMEOUT;
    network.mine_blocks(6);
    assert_eq!([User(0), Operator(0)].map(|it| network.get_balance(it).0), [0, 4_000]);
}

#[test]
fn posted_withdraw_executes_once_if_its_nonce_was_skipped_and_never_if_it_was_used() {
    let mut network = start_outage(10);
    let (network_id, key) = (network.config.network_id, User(0).derive_key());
    let sign_action =
        |nonce, action| Operation::from(SignedAction::sign(&network_id, &key, nonce, action));
    let exits = [0, 1, 1, 2].map(|nonce| {
        let (withdrawal, _) = network.build_withdrawal(User(0), Amount(4_000 - FEE));
        sign_action(nonce, Action::Withdraw(withdrawal.into()))
    });
    let post = network.build_posted(&exits);
    force_import(&mut network, vec![post]);
    log_action(&mut network, User(2), build_transfer(User(0), 20_000));
    let transfer = sign_action(2, build_transfer(User(3), 500));
    network.log_segment(Segment::Operations(vec![encode(&transfer)]));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount(11_500));
    let sender = User(0).get_address();
    let is_listed = |nonce| network.state.get_withdrawal(&WithdrawalId { sender, nonce }).is_some();
    assert_eq!([0, 1, 2].map(is_listed), [true, true, false]);
    assert_eq!(network.state.get_account(&sender).nonce, 3);
}

#[test]
fn posted_transfer_executes_once_between_logged_ones_whether_or_not_the_log_has_a_copy() {
    for (posted_nonce, has_logged_copy) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut network = start_outage(10_000);
        let (network_id, key) = (network.config.network_id, User(0).derive_key());
        let transfers = [(0, 1), (1, 20), (2, 300)].map(|(nonce, amount)| {
            let action = build_transfer(Operator(0), amount);
            Operation::from(SignedAction::sign(&network_id, &key, nonce, action))
        });
        let post = network.build_posted(&vec![transfers[posted_nonce].clone(); 2]);
        force_import(&mut network, vec![post]);
        let logged_nonces = (0..3).filter(|nonce| has_logged_copy || *nonce != posted_nonce);
        let operations = logged_nonces.map(|nonce| encode(&transfers[nonce])).collect();
        network.log_segment(Segment::Operations(operations));
        network.mine_blocks(2);
        assert_eq!(network.get_balance(Operator(0)), Amount(321));
        assert_eq!(network.state.get_account(&User(0).get_address()).nonce, 3);
        assert_eq!(network.state.get_expiry_height(), network.get_height());
    }
}

#[test]
#[should_panic(expected = "the key paid twice")]
fn key_pays_once_if_an_exit_overtakes_its_fronted_withdrawal() {
    let mut network = start_network(ERA, 4);
    let [(logged, first_payout), (exit, second_payout)] = [(); 2].map(|()| {
        let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
        let kind = PaymentKind::Withdraw(withdrawal.clone().into());
        let identity = PaymentIdentity::from_key(Digest([1; 32]));
        let payment = Payment { identity, reference: String::new(), kind };
        (Action::Pay(payment.into()), network.build_payout(Operator(0), &[withdrawal]))
    });
    let post = network.build_posted(&[network.sign_action(User(0), exit)]);
    force_import(&mut network, vec![first_payout, post]);
    if network.state.list_pending_withdrawals().next().is_some() {
        force_import(&mut network, vec![second_payout]);
    }
    log_action(&mut network, User(0), logged);
    network.mine_blocks(1);
    assert_eq!(STARTING_BALANCE.0 - network.get_balance(User(0)).0, 6_100, "the key paid twice");
}

#[test]
fn deferred_transfer_pays_the_record_fee_of_the_account_that_it_created_in_the_log() {
    for creditor in [User(2), User(77)] {
        let mut network = start_outage(1_000);
        log_action(&mut network, User(0), build_transfer(User(77), 5_000));
        log_action(&mut network, User(1), build_transfer(User(77), 490));
        log_action(&mut network, User(1), build_transfer(User(3), 490));
        log_action(&mut network, creditor, build_transfer(User(0), 4_110));
        network.mine_blocks(1);
        assert_eq!([User(0), User(1)].map(|user| network.get_balance(user).0), [0, 0]);
    }
}

#[test]
#[should_panic(expected = "the cycle is void")]
fn netting_executes_a_cycle_through_the_payer_of_a_withdrawal() {
    let mut network = start_outage(10);
    let payout = force_unpaid_exit(&mut network);
    force_import(&mut network, vec![payout]);
    log_action(&mut network, Operator(0), build_transfer(User(0), 3_990));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(User(0)), Amount::ZERO, "the cycle is void");
}

#[test]
#[should_panic(expected = "the receipt is void")]
fn new_transfer_cannot_spend_the_refund_that_funds_a_deferred_one() {
    let (mut network, proof) = start_outage_with_refund();
    log_action(&mut network, User(0), build_transfer(Operator(0), 4_000));
    network.mine_blocks(1);
    network.execute_operation(&proof).unwrap();
    log_action(&mut network, User(0), build_transfer(User(3), 4_000));
    network.mine_blocks(1);
    assert_eq!(network.get_balance(Operator(0)), Amount(4_000), "the receipt is void");
}

#[test]
#[should_panic(expected = "the receipt is void")]
fn exit_in_the_block_of_the_first_retry_cannot_spend_the_funds_of_a_deferred_transfer() {
    let mut network = start_outage(0);
    log_action(&mut network, User(0), build_transfer(Operator(0), 4_000));
    log_action(&mut network, User(2), build_transfer(User(0), 4_010));
    let (exit, _) = network.build_withdrawal(User(0), Amount(3_000));
    let exit = network.sign_action(User(0), TestNetwork::build_exit(&exit));
    let post = network.build_posted(&[exit]);
    network.mine_block(vec![post]);
    assert_eq!(network.get_balance(Operator(0)), Amount(4_000), "the receipt is void");
}

/// Returns the credit of the payer of a deferred exit, whose sender posts another exit of the same
/// funds after the log has resumed. `post_count` posts of 30 kB are deferred before both.
fn compute_payer_credit_after_large_posts(post_count: usize) -> Amount {
    let mut network = start_outage(0);
    let reference = "x".repeat(14_700);
    let payment = Payment { reference, ..build_keyed_transfer(User(3), 1, Digest::ZERO) };
    let (key, action) = (User(77).derive_key(), Action::Pay(payment.into()));
    let unfunded = Operation::from(SignedAction::sign(&network.config.network_id, &key, 9, action));
    let operations = [unfunded.clone(), unfunded];
    let posts = (0..post_count).map(|_| network.build_posted(&operations)).collect();
    force_import(&mut network, posts);
    let payout = force_unpaid_exit(&mut network);
    force_import(&mut network, vec![payout]);
    log_action(&mut network, User(2), build_transfer(User(0), 4_000));
    network.mine_blocks(1);
    let (exit, _) = network.build_withdrawal(User(0), Amount(4_000 - FEE));
    let exit = network.sign_action(User(0), TestNetwork::build_exit(&exit));
    let post = network.build_posted(&[exit]);
    network.mine_block(vec![post]);
    network.mine_blocks(5);
    network.get_balance(Operator(0))
}

#[test]
#[should_panic(expected = "the payer is not credited")]
fn large_unfunded_posts_delay_no_debit_of_a_paid_exit() {
    let credits = [3, 4].map(compute_payer_credit_after_large_posts);
    assert_eq!(credits[0], Amount(4_000));
    assert_eq!(credits[1], Amount(4_000), "the payer is not credited");
}
