//! The most expensive steps use at most half of the instruction bound.

use rayon::prelude::*;
use tovana_ledger::schedule::{self, MAX_POST_BYTES, MAX_POST_OPERATIONS, MAX_POST_SEGMENTS};
use tovana_ledger::testkit::{Actor, TestNetwork, compare_eras};
use tovana_ledger::{MAX_STANDING_WATCHERS, Queries};
use tovana_protocol::base::{
    MAX_TRANSACTION_BYTES, OutPoint, PostedSegments, Tag, Transaction, TransactionPosition, TxOut,
    Txid,
};
use tovana_protocol::game::abi::MAX_STEP_INSTRUCTIONS;
use tovana_protocol::registry::{Change, RegistryTag};
use tovana_protocol::{
    Action, Amount, AmountRedeem, BaseHeight, DepositPurpose, Era, MAX_AMOUNT_REDEEM_VAULTS,
    MAX_OPERATORS, MAX_REDEEM_VAULTS, MAX_VAULT_SIGNERS, Operation, Parameters, Segment,
    VaultIndex, encode,
};
use tovana_prover::Archive;

use crate::deep_trees::deepen_step;
use crate::fixture::{Fixture, UNUSED_KEY};
use crate::scenarios::*;

/// Checks every `stride`-th step after `start`. Era 2 must hold on the deepest trees too.
fn check_bound(name: &str, network: &TestNetwork, start: BaseHeight, stride: usize) {
    let (fixture, era) = (Fixture::new(network), network.config.rules.get_era());
    let check_step = |step| match era {
        Era::One => fixture.check_step(&step),
        _ => fixture.check_step(&deepen_step(&fixture, &step)),
    };
    let worst =
        fixture.list_steps(start).into_par_iter().step_by(stride).map(check_step).max().unwrap();
    println!("era {era:?}, {name}: {worst} instructions");
    assert!(worst <= MAX_STEP_INSTRUCTIONS / 2, "{name} takes {worst} instructions");
}

/// Adds outputs before the tag until the transaction has the largest size. A script of one byte
/// causes the most allocations.
pub fn pad_transaction(mut transaction: Transaction) -> Transaction {
    let padding = TxOut { amount: Amount::ZERO, script: vec![0x6a] };
    let count =
        (MAX_TRANSACTION_BYTES - transaction.encode().len() - 2) / (9 + padding.script.len());
    let tag_index = transaction.outputs.len() - 1;
    transaction.outputs.splice(tag_index..tag_index, vec![padding; count]);
    transaction
}

#[test]
fn largest_certificates() {
    for era in Era::ALL {
        let mut network =
            start_network(era, MAX_OPERATORS as u32, (MAX_VAULT_SIGNERS - MAX_OPERATORS) as u32);
        let (vault, deposit) =
            network.build_deposit(HONEST.get_address(), Amount(10_000), DepositPurpose::Stake);
        let certificate =
            network.certify_vault(&vault, &network.list_seated_actors(), BaseHeight(0));
        let posted = pad_transaction(network.build_posted(&[certificate]));
        network.mine_block(vec![deposit, posted]);
        let checkpoint = Tag::Checkpoint(Box::new(network.quorum.sign_checkpoint(0)));
        let checkpoint = pad_transaction(network.build_tagged(Vec::new(), &checkpoint));
        network.mine_block(vec![checkpoint]);
        network.mine_until(network.get_height().add_blocks(WINDOW));
        assert!(network.take_events().len() > 1, "the certificate was not executed");
        check_bound("80 signers and 64 votes in full transactions", &network, BaseHeight(0), 1);
    }
}

#[test]
fn appointment_of_a_watcher_by_the_largest_committee() {
    let watcher_count = (MAX_VAULT_SIGNERS - MAX_OPERATORS) as u32;
    let mut network = start_network(Era::NEWEST, MAX_OPERATORS as u32, watcher_count);
    network.mine_blocks(network.config.parameters.cosigner_lease);
    let silent = (0..watcher_count).map(|index| Actor::Watcher(index).get_address()).collect();
    let announcement = network.build_registry_post(RegistryTag::Announcement(silent), Amount::ZERO);
    network.mine_block(vec![announcement]);
    network.mine_blocks(network.config.parameters.get_pass_over_delay());

    let entrant = Actor::Watcher(watcher_count);
    let signers = [network.list_seated_actors(), vec![entrant]].concat();
    let admission = network.build_registry_change(Change::Admit(entrant.get_address()), &signers);
    let start = network.mine_block(vec![pad_transaction(admission)]).height;
    network.mine_blocks(1);
    assert!(schedule::get_registry(&network.state).is_cosigning(&entrant.get_address()));
    check_bound("an appointment that passes over 16 watchers", &network, start, 1);
}

#[test]
fn largest_post() {
    for era in Era::ALL {
        let mut network = start_network(era, 4, 1);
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
}

#[test]
fn largest_prefix_and_its_post() {
    let mut network = start_network(Era::NEWEST, MAX_OPERATORS as u32, 1);
    let operation = vec![0; MAX_POST_BYTES / MAX_POST_OPERATIONS - 5];
    for _ in 0..=MAX_POST_SEGMENTS {
        let operations = vec![operation.clone(); MAX_POST_OPERATIONS / MAX_POST_SEGMENTS];
        network.quorum.append_segment(Segment::Operations(operations));
    }
    let prefix = network.quorum.clone().truncate_log(MAX_POST_SEGMENTS as u64);
    network.post_checkpoint();
    mine_demand(&mut network);
    let checkpoint = schedule::get_checkpoint(&network.state, 0).unwrap();
    let tags = prefix.build_prefix_tags(&checkpoint);
    let block =
        tags.iter().map(|tag| pad_transaction(network.build_tagged(Vec::new(), tag))).collect();
    network.mine_block(block);
    assert!(schedule::get_longest_posted_prefix(&network.state, 0).is_some());
    check_bound("prefix with 64 votes, and its largest post", &network, BaseHeight(2), 1);
}

#[test]
fn demanding_and_voiding_a_full_window_of_checkpoints() {
    for era in Era::ALL {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 1, 1);
        let Parameters { availability_window, max_availability_delay, .. } =
            network.config.parameters;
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
}

#[test]
fn largest_transactions() {
    for era in Era::ALL {
        let mut network = start_funded_era(era);
        let payer = HONEST.get_address();
        let outpoints: Vec<_> =
            (0..999).map(|vout| OutPoint { txid: Txid([3; 32]), vout }).collect();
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
}

#[test]
fn transactions_that_maximize_allocations() {
    for era in Era::ALL {
        let mut network = start_funded_era(era);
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
}

/// An operation is posted in every block until forced progress starts. One step then passes all of
/// those blocks, and voids a checkpoint for each block of both availability windows.
#[test]
fn forced_progress_and_voiding_in_one_step_on_the_deepest_trees() {
    let is_within_bound = |era| {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 1, 1);
        let Parameters { inclusion_timeout, availability_window, max_availability_delay, .. } =
            network.config.parameters;
        let demand_height = inclusion_timeout + 2 - availability_window - max_availability_delay;
        for height in 1..=inclusion_timeout + 1 {
            let mut block = vec![network.build_posted(&[])];
            if height == demand_height {
                mine_demand(&mut network);
                continue;
            } else if height + 1 >= demand_height {
                let start = schedule::get_admitted_position(&network.state).log.get_leaf_count();
                let tag = Tag::Checkpoint(network.quorum.sign_checkpoint(start).into());
                block.push(network.build_tagged(Vec::new(), &tag));
            }
            network.mine_block(block);
        }
        let start = network.get_height();
        network.mine_blocks(1);
        assert_eq!(schedule::list_pending_checkpoints(&network.state).count(), 0);

        let fixture = Fixture::new(&network);
        let [before, _] = deepen_step(&fixture, &fixture.run_step(fixture.settle_to(start)));
        let block = fixture.archive.get_finality(fixture.tip).unwrap();
        let (output, instruction_count) = fixture.run_guest(&before, Some(&block), &UNUSED_KEY);
        println!("era {era:?}, forced progress and voiding: {instruction_count} instructions");
        output.map(|_| instruction_count <= MAX_STEP_INSTRUCTIONS / 2)
    };
    // The guest of era 1 traps.
    assert_eq!(compare_eras(is_within_bound), [None, Some(true)]);
}

#[test]
fn steps_that_touch_every_member_or_the_most_vaults() {
    let (watcher_count, epoch_length) = ((MAX_VAULT_SIGNERS - MAX_OPERATORS) as u32, 181);
    let parameters =
        Parameters { availability_window: WINDOW, epoch_length, ..Parameters::default() };
    let mut network =
        TestNetwork::from_era(Era::NEWEST, parameters, MAX_OPERATORS as u32, watcher_count);
    network.fund_genesis();
    let amount = network.config.get_standing_bond().unwrap();
    let standing_watchers = (100..).map(Actor::User).take(MAX_STANDING_WATCHERS);
    let leases = standing_watchers.clone().map(|it| network.build_renewal(it)).collect();
    network.mine_block(leases);
    for watcher in standing_watchers {
        network.deposit(watcher, amount);
        network
            .execute_action(watcher, Action::BondWatcher { endpoint: watcher.build_endpoint() })
            .unwrap();
        network.execute_operation(&sign_transfer(&network, 0)).unwrap();
    }
    let vaults = [(); MAX_REDEEM_VAULTS].map(|()| network.deposit(HONEST, amount));
    network.settle_log();
    network.settle_log();
    let vault_indexes = vaults.iter().map(|vault| vault.index).collect();
    network.execute_action(HONEST, Action::Redeem { vault_indexes }).unwrap();
    let theft = network.build_spend(&[vaults[0].outpoint], vec![TxOut::to_anchor()]);
    let start = network.mine_block(vec![pad_transaction(theft)]).height;
    assert!(
        (schedule::get_progress(&network.state).forced_height.0 + 1..start.0)
            .contains(&epoch_length)
    );
    network.settle_log();
    check_bound("an epoch boundary, a full Redeem and 80 slashings", &network, start, 1);
}

/// The search skips two vaults in each size class, and then selects all that it may.
#[test]
fn longest_search_of_a_posted_redeem_and_a_release() {
    let mut network = start_funded_era(Era::NEWEST);
    let mut signers = network.list_seated_actors();
    signers.retain(|signer| *signer != HONEST);
    for amount in (14..34).flat_map(|class| [Amount(1 << class); 2]) {
        let (vault, deposit) =
            network.build_deposit(HONEST.get_address(), amount, DepositPurpose::Balance);
        network
            .execute_operation(&network.certify_vault(&vault, &signers, network.get_height()))
            .unwrap();
        network.mine_block(vec![deposit]);
    }
    let vaults = [(); MAX_AMOUNT_REDEEM_VAULTS].map(|()| network.deposit(HONEST, Amount(10_000)));
    network.settle_log();
    let (counter, vault_indexes, min_substitute_amount) = Default::default();
    let redeem =
        AmountRedeem { counter, amount: Amount(u64::MAX), vault_indexes, min_substitute_amount };
    let redeem = redeem.sign(&network.config.network_id, &HONEST.derive_key());
    let posted = network.build_posted(&[Operation::RedeemAmount(redeem.into())]);
    let block = [posted, network.build_release(HONEST, &vaults[..2])].map(pad_transaction);
    let start = network.mine_block(block.into()).height;
    assert_eq!(network.get_member(HONEST).assignment_count as usize, vaults.len() - 2);
    network.settle_log();
    check_bound("the longest search for vaults, and a Release", &network, start, 1);
}

/// Each vault has an expired assignment and a current one. The costliest step swaps the two.
#[test]
fn expiry_and_each_resolution_of_an_assignment() {
    // These minimize the assignment timeout.
    let parameters = Parameters {
        availability_window: WINDOW,
        max_availability_delay: WINDOW,
        inclusion_timeout: 400,
        certificate_lifetime: 401,
        challenge_window: 13,
        select_timeout: 7,
        game_timeout: 481,
        claim_timeout: 0,
        ..Parameters::default()
    };
    let mut network = TestNetwork::from_era(Era::NEWEST, parameters, 4, 1);
    network.fund_genesis();
    let vaults = [(); 4].map(|()| network.deposit(CHEATER, Amount(10_000)));
    network.deposit(HONEST, Amount(40_000));
    let redeem = Action::Redeem { vault_indexes: vaults.iter().map(|it| it.index).collect() };
    network.execute_action(CHEATER, redeem.clone()).unwrap();
    let timeout = network.config.rules.get_assignment_timeout(&network.config.parameters).unwrap();
    let start = network.get_height().add_blocks(timeout);
    network.settle_log();
    network
        .mine_block(vaults[..2].iter().map(|it| network.build_claim(CHEATER, it.index)).collect());
    network.mine_until(start);

    // Forced progress is under way, so each block is imported at the next height.
    let posted = network.build_posted(&[network.sign_action(HONEST, redeem)]);
    network.mine_block(vec![
        posted,
        network.build_repay(CHEATER, &vaults[1]),
        pad_transaction(network.build_release(CHEATER, &vaults[2..3])),
        pad_transaction(network.build_release(HONEST, &vaults[3..])),
    ]);
    let commit = network.mine_commit();
    network.mine_sweeps(&commit);
    network.mine_blocks(2);

    let fixture = Fixture::new(&network);
    let ledger = fixture.settle_to(fixture.tip).settlement.ledger;
    let refunds = [CHEATER, HONEST].map(|it| ledger.get_account(&it.get_address()).balance);
    assert_eq!(refunds, [Amount(20_000), Amount(30_000)]);
    check_bound("expired assignments", &network, start, 1);
}
