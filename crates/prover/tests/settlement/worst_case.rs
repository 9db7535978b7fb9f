//! The most expensive steps use at most half of the instruction bound.

use tovana_ledger::schedule::{self, MAX_POST_BYTES, MAX_POST_OPERATIONS, MAX_POST_SEGMENTS};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::{
    MAX_TRANSACTION_BYTES, OutPoint, PostedSegments, Tag, Transaction, TransactionPosition, TxOut,
    Txid,
};
use tovana_protocol::game::abi::MAX_STEP_INSTRUCTIONS;
use tovana_protocol::{
    Action, Amount, BaseHeight, DepositPurpose, MAX_OPERATORS, MAX_VAULT_SIGNERS, Operation,
    Parameters, Segment, VaultIndex, encode,
};

use crate::fixture::Fixture;
use crate::stories::*;

/// Checks every `stride`-th step after `start`.
fn check_bound(name: &str, network: &TestNetwork, start: BaseHeight, stride: usize) {
    let worst = Fixture::new(network).check_steps(start, stride);
    println!("{name}: {worst} instructions");
    assert!(worst <= MAX_STEP_INSTRUCTIONS / 2, "{name} takes {worst} instructions");
}

/// Adds outputs before the tag until the transaction has the largest size. A script of one byte
/// causes the most allocations.
fn pad_transaction(mut transaction: Transaction) -> Transaction {
    let padding = TxOut { amount: Amount::ZERO, script: vec![0x6a] };
    let count =
        (MAX_TRANSACTION_BYTES - transaction.encode().len() - 2) / (9 + padding.script.len());
    let tag_index = transaction.outputs.len() - 1;
    transaction.outputs.splice(tag_index..tag_index, vec![padding; count]);
    transaction
}

#[test]
fn largest_certificates() {
    let mut network =
        start_network(MAX_OPERATORS as u32, (MAX_VAULT_SIGNERS - MAX_OPERATORS) as u32);
    let (vault, deposit) =
        network.build_deposit(HONEST.get_address(), Amount(1_000), DepositPurpose::Stake);
    let certificate = network.certify_vault(&vault, &network.list_seated_actors(), BaseHeight(0));
    let posted = pad_transaction(network.build_posted(&[certificate]));
    network.mine_block(vec![deposit, posted]);
    let checkpoint = Tag::Checkpoint(Box::new(network.quorum.sign_checkpoint(0)));
    let checkpoint = pad_transaction(network.build_tagged(Vec::new(), &checkpoint));
    network.mine_block(vec![checkpoint]);
    network.mine_until(network.get_height().add_blocks(WINDOW));
    assert!(network.take_events().len() > 1, "the certificate was not executed");
    check_bound("80 signers and 64 votes in full transactions", &network, BaseHeight(0), 1);
}

#[test]
fn largest_post() {
    let mut network = start_network(4, 1);
    let operation = vec![0; MAX_POST_BYTES / MAX_POST_OPERATIONS - 5];
    for _ in 0..MAX_POST_SEGMENTS {
        let operations = vec![operation.clone(); MAX_POST_OPERATIONS / MAX_POST_SEGMENTS];
        network.quorum.append_segment(Segment::Operations(operations));
    }
    network.post_checkpoint();
    mine_demand(&mut network);
    let [post] = network.quorum.build_posts(0, 0..MAX_POST_SEGMENTS as u64).try_into().unwrap();
    network.mine_tag(&Tag::PostedSegments(post));
    assert!(schedule::is_segment_posted(&network.state, 0, 0));
    check_bound("largest post", &network, BaseHeight(2), 1);
}

#[test]
fn demanding_and_voiding_a_full_window_of_checkpoints() {
    let mut network = TestNetwork::from_parameters(Parameters::default(), 1, 1);
    let Parameters { availability_window, max_availability_delay, .. } = network.config.parameters;
    network.mine_block(Vec::new());
    (1..availability_window).for_each(|_| network.post_checkpoint());
    mine_demand(&mut network);
    check_bound("demand for 719 checkpoints", &network, BaseHeight(availability_window), 1);

    (0..=max_availability_delay).for_each(|_| network.post_checkpoint());
    let start = network.get_height();
    network.mine_block(Vec::new());
    assert_eq!(schedule::list_pending_checkpoints(&network.state).count(), 0);
    check_bound("voiding 1,200 checkpoints", &network, start, 1);
}

#[test]
fn largest_transactions() {
    let mut network = start_funded_network();
    let payer = HONEST.get_address();
    let outpoints: Vec<_> = (0..999).map(|vout| OutPoint { txid: Txid([3; 32]), vout }).collect();
    let (withdrawal, _) = network.build_withdrawal(Actor::User(0), Amount(1));
    let payments = vec![withdrawal.build_payment().unwrap(); 999];
    let payout_tag = Tag::Payout { payer, payment_count: u16::MAX }.to_output();
    let mut operations = vec![Vec::new(); (MAX_TRANSACTION_BYTES - 1_000) / 4];
    operations[0] = encode(&sign_transfer(&network, 0));
    let block = vec![
        pad_transaction(network.build_spend(&outpoints, [payments, vec![payout_tag]].concat())),
        pad_transaction(network.build_claim(CHEATER, VaultIndex(1))),
        pad_transaction(network.build_challenge(WATCHER, CHEATER)),
        network.build_tagged(Vec::new(), &Tag::Operations(operations)),
    ];
    let start = network.get_height();
    network.mine_block(block);
    network.settle_log();
    check_bound("largest transactions", &network, start, 7);
}

#[test]
fn transactions_that_maximize_allocations() {
    let mut network = start_funded_network();
    let (mut withdrawal, mut connector) = network.build_withdrawal(Actor::User(0), Amount(1));
    connector.outputs.push(TxOut::to_anchor());
    let connector = pad_transaction(connector);
    withdrawal.connector.outpoint = OutPoint { txid: connector.compute_txid(), vout: 0 };
    network.execute_action(Actor::User(0), Action::Withdraw(withdrawal.into())).unwrap();
    let start = network.get_height();

    let budget = MAX_TRANSACTION_BYTES - 500;
    let build_post = |segment: Segment| {
        let segments = vec![segment.clone(); budget / segment.count_bytes()];
        Tag::PostedSegments(PostedSegments {
            checkpoint_index: 0,
            first_segment_index: 0,
            segments,
            proof: Default::default(),
        })
    };
    let tags = [
        build_post(Segment::Import(BaseHeight(1))),
        build_post(Segment::Operations(vec![vec![1]])),
        build_post(Segment::Operations(vec![Vec::new(); 3])),
        build_post(Segment::Operations(vec![vec![1]; 3])),
        Tag::Operations(vec![vec![1; budget]]),
    ];
    let mut block = vec![connector];
    block.extend(tags.iter().map(|tag| network.build_tagged(Vec::new(), tag)));
    // Each proof reads a second transaction of the largest size while its own is in memory.
    let sender = Actor::User(0).get_address();
    let encode_proof = |index| {
        let position = TransactionPosition { height: start.next(), index };
        encode(&Operation::ProveConnector { sender, nonce: 0, position })
    };
    let proofs: Vec<_> = (1..=8).map(encode_proof).collect();
    let padded = [proofs.clone(), vec![vec![1]; (budget - 500) / 5]].concat();
    block.push(network.build_tagged(Vec::new(), &Tag::Operations(padded)));
    block.push(pad_transaction(network.build_tagged(Vec::new(), &Tag::Operations(proofs))));
    assert!(block.iter().all(|it| it.encode().len() <= MAX_TRANSACTION_BYTES));
    network.mine_block(block);
    network.settle_log();
    check_bound("most allocations", &network, start, 3);
}
