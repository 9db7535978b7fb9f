//! Chains that exercise each kind of settlement step.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{Tag, Transaction, TxOut, WatcherDemand};
use tovana_protocol::{
    Action, Amount, DepositConflict, DepositPurpose, Digest, Era, Header, Operation, Parameters,
    Payment, PaymentIdentity, PaymentKind, Proposal, Segment, SignedAction, Vault, Vote, encode,
};

pub const HONEST: Actor = Actor::Operator(0);
pub const CHEATER: Actor = Actor::Operator(1);
pub const WATCHER: Actor = Actor::Watcher(0);
pub const WINDOW: u32 = 13;
pub const INCLUSION_TIMEOUT: u32 = 4 * WINDOW;

pub fn start_network(era: Era, operator_count: u32, watcher_count: u32) -> TestNetwork {
    let parameters = Parameters {
        availability_window: WINDOW,
        max_availability_delay: WINDOW,
        inclusion_timeout: INCLUSION_TIMEOUT,
        ..Parameters::default()
    };
    TestNetwork::from_era(era, parameters, operator_count, watcher_count)
}

pub fn start_funded_network() -> TestNetwork {
    start_funded_era(Era::One)
}

pub fn start_funded_era(era: Era) -> TestNetwork {
    let mut network = start_network(era, 4, 1);
    network.fund_genesis();
    network.settle_log();
    network
}

pub fn sign_transfer(network: &TestNetwork, sender: u32) -> Operation {
    let recipient = Actor::User(100).get_address();
    network.sign_action(Actor::User(sender), Action::Transfer { recipient, amount: Amount(5) })
}

/// Has `claimant` deposit a vault and redeem it. The assignment has not settled.
pub fn redeem_new_vault(network: &mut TestNetwork, claimant: Actor) -> Vault {
    let vault = network.deposit(claimant, Amount(1_000_000));
    network.execute_action(claimant, Action::Redeem { vault_indexes: vec![vault.index] }).unwrap();
    vault
}

/// Demands every pending checkpoint.
pub fn mine_demand(network: &mut TestNetwork) {
    let demand =
        WatcherDemand::sign(&network.config.network_id, &WATCHER.derive_key(), 0, u64::MAX);
    network.mine_tag(&Tag::WatcherDemand(demand));
}

/// Transfers, a withdrawal, true and false Claims, Challenges, a Repay and a Reject.
pub fn run_bridge_scenario(network: &mut TestNetwork) {
    network.execute_operation(&sign_transfer(network, 0)).unwrap();
    let (withdrawal, connector) = network.build_withdrawal(Actor::User(1), Amount(900));
    let position = network.mine_block(vec![connector]);
    network.execute_action(Actor::User(1), Action::Withdraw(Box::new(withdrawal.clone()))).unwrap();
    let sender = Actor::User(1).get_address();
    network.execute_operation(&Operation::ProveConnector { sender, nonce: 0, position }).unwrap();
    let vault = redeem_new_vault(network, HONEST);
    network.settle_log();

    let block = vec![
        network.build_payout(HONEST, &[withdrawal]),
        network.build_claim(HONEST, vault.index),
        network.build_claim(CHEATER, vault.index),
        network.build_posted(&[sign_transfer(network, 2), sign_transfer(network, 2)]),
        network.build_tagged(Vec::new(), &Tag::LeaseRenewal(network.sign_renewal(WATCHER))),
        network.build_challenge(WATCHER, HONEST),
        network.build_challenge(WATCHER, CHEATER),
        network.build_repay(HONEST, &vault),
        network.build_reject(CHEATER, vault.index),
    ];
    network.mine_block(block);
    network.settle_log();
}

/// Each operation that era 2 adds, posted or logged. Returns the error codes of the logged ones.
pub fn run_era_2_scenario(network: &mut TestNetwork) -> Vec<&'static str> {
    let mut error_codes = Vec::new();
    for (index, is_posted) in [(2, true), (3, false)] {
        let user = Actor::User(index);
        let (vault, deposit) =
            network.build_deposit(user.get_address(), Amount(10_000), DepositPurpose::Balance);
        let signers = network.list_seated_actors();
        network
            .execute_operation(&network.certify_vault(&vault, &signers, network.get_height()))
            .unwrap();
        let input = deposit.inputs[0].previous_output;
        let spend = network.build_spend(&[input], vec![TxOut::to_anchor()]);
        let position = network.mine_block(vec![spend]);
        network.mine_blocks(1);

        let kind = PaymentKind::Transfer { recipient: HONEST.get_address(), amount: Amount(5) };
        let actions = [
            Action::Pay(
                Payment {
                    identity: PaymentIdentity::from_key(Digest::ZERO),
                    reference: "7".into(),
                    kind,
                }
                .into(),
            ),
            network.build_join_with_proof(user, &signers),
        ];
        let nonces = network.state.get_account(&user.get_address()).nonce..;
        let sign_action = |(nonce, action)| {
            SignedAction::sign(&network.config.network_id, &user.derive_key(), nonce, action).into()
        };
        let conflict = DepositConflict {
            vault_index: vault.index,
            deposit: deposit.encode(),
            input,
            position,
        };
        let votes = [0, 1].map(|parent_view| {
            Vote::Finalize(Proposal { parent_view, header_digest: Digest::ZERO })
        });
        let evidence = network.build_equivocation(Actor::Operator(index), votes);
        let unsigned = [
            Operation::CancelRegistration(conflict.into()),
            Operation::ReportEquivocation(vec![evidence]),
        ];
        let operations: Vec<_> = nonces.zip(actions).map(sign_action).chain(unsigned).collect();
        if is_posted {
            let posted = network.build_posted(&operations);
            network.mine_block(vec![posted]);
        } else {
            let errors =
                network.log_segment(Segment::Operations(operations.iter().map(encode).collect()));
            error_codes.extend(errors.iter().map(|error| error.get_code()));
        }
    }
    network.settle_log();
    error_codes
}

/// A checkpoint that is voided, and then one that is demanded and posted.
pub fn run_availability_scenario(network: &mut TestNetwork) {
    network.post_checkpoint();
    mine_demand(network);
    network.mine_until(network.get_height().add_blocks(2 * WINDOW));
    network.post_checkpoint();
    let checkpoint = schedule::list_pending_checkpoints(&network.state).next().unwrap();
    let price = checkpoint.compute_demand_price(&network.config.rules, &network.config.parameters);
    let demand = network.build_spend(&[], checkpoint.build_demand_outputs(price).into());
    network.mine_block(vec![demand]);
    for post in network.quorum.build_posts(checkpoint.index, checkpoint.get_segment_range()) {
        network.mine_tag(&Tag::PostedSegments(post));
    }
    network.mine_until(network.get_height().add_blocks(WINDOW));
}

/// A withheld checkpoint that has a posted prefix, and a longer one whose data is missing. Returns
/// the length of the posted one.
pub fn run_prefix_scenario(network: &mut TestNetwork) -> u64 {
    let [posted, unposted, _] = [0, 1, 2].map(|sender| {
        network.execute_operation(&sign_transfer(network, sender)).unwrap();
        network.quorum.clone()
    });
    network.post_checkpoint();
    mine_demand(network);
    let checkpoint = schedule::list_pending_checkpoints(&network.state).next().unwrap();
    let [posted_tags, unposted_tags] =
        [&posted, &unposted].map(|it| it.build_prefix_tags(&checkpoint));
    let tags = posted_tags.iter().chain(&unposted_tags[..1]);
    let block = tags.map(|tag| network.build_tagged(Vec::new(), tag)).collect();
    network.mine_block(block);
    network.mine_until(checkpoint.get_posting_deadline(&network.config.parameters).next());
    posted.header.segment_count
}

/// Logs a withdrawal that has expired, and whose connector a later Payout has spent.
pub fn log_expired_withdrawal(network: &mut TestNetwork, owner: Actor) {
    let (mut withdrawal, _) = network.build_withdrawal(owner, Amount(900));
    withdrawal.connector_deadline = network.get_height();
    let payout = network.build_payout(HONEST, std::slice::from_ref(&withdrawal));
    network.mine_block(vec![payout]);
    let operation = network.sign_action(owner, TestNetwork::build_exit(&withdrawal));
    network.log_segment(Segment::Operations(vec![encode(&operation)]));
}

/// A posted transfer that no checkpoint imports, forced progress, and a resumption.
pub fn run_forced_scenario(network: &mut TestNetwork) {
    let posted = network.build_posted(&[sign_transfer(network, 3)]);
    network.mine_block(vec![posted]);
    network.mine_until(network.get_height().add_blocks(INCLUSION_TIMEOUT + 2));
    network.settle_log();
}

/// An exit that overtakes a transfer and its refund, which settlement then nets. Returns their sender.
pub fn run_netting_scenario(network: &mut TestNetwork) -> Actor {
    let [first, second] = [4, 5].map(Actor::User);
    let amount = Amount(network.get_balance(first).0 / 2);
    for (sender, recipient) in [(first, second), (second, first)] {
        let recipient = recipient.get_address();
        network.execute_action(sender, Action::Transfer { recipient, amount }).unwrap();
    }
    let exits = [first, second].map(|user| {
        let (withdrawal, _) = network.build_withdrawal(user, amount);
        network.sign_action(user, TestNetwork::build_exit(&withdrawal))
    });
    let posted = network.build_posted(&exits);
    network.mine_block(vec![posted]);
    network.mine_blocks(network.config.parameters.inclusion_timeout + 2);
    network.settle_log();
    network.settle_log();
    first
}

/// A forced epoch boundary unseats the last of `operator_count` operators, and the others take over.
pub fn run_takeover_scenario(network: &mut TestNetwork, operator_count: u32) {
    let mut quorum = network.quorum.clone();
    network.post_checkpoint();
    let leave = network.sign_action(Actor::Operator(operator_count - 1), Action::Leave);
    let posted = network.build_posted(&[leave]);
    network.mine_block(vec![posted]);
    network.mine_blocks(network.config.parameters.epoch_length.max(INCLUSION_TIMEOUT) + 2);

    let mut takeover = schedule::draft_takeover(&network.state, &network.state).unwrap();
    let mut keys: Vec<_> =
        (0..operator_count - 1).map(|it| Actor::Operator(it).derive_key()).collect();
    keys.sort_by_key(|key| key.get_address());
    let message = takeover.build_vote_message(&network.config.network_id);
    takeover.certified_header.certificate.votes =
        (0..).zip(keys.iter().map(|key| key.sign_message(&message))).collect();
    quorum.replace_keys(keys);
    let header = takeover.certified_header.header.clone();
    quorum.header = Header { epoch: header.epoch + 1, view: 0, parent_view: 0, ..header };
    network.mine_tag(&Tag::Takeover(takeover.into()));
    network.quorum = quorum;
}

/// Seeded mutations of every operation and tag that the network has seen, certified by the quorum.
pub fn run_malformed_scenario(network: &mut TestNetwork) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut mutate = |mut bytes: Vec<u8>| {
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes.truncate(index),
            _ => bytes[index] ^= 1 << random.random_range(0..8),
        }
        bytes
    };
    let operations = network.quorum.segments.iter().flat_map(Segment::get_operations).cloned();
    let fresh = (0..8).map(|sender| encode(&sign_transfer(network, sender)));
    let operations: Vec<_> = operations.chain(fresh).map(&mut mutate).chain([Vec::new()]).collect();
    let mut transactions: Vec<Transaction> =
        network.chain.blocks.iter().flat_map(|block| &block[1..]).cloned().collect();
    for tag in transactions.iter_mut().filter_map(|transaction| transaction.outputs.last_mut()) {
        tag.script = mutate(tag.script.clone());
    }
    transactions.push(network.build_tagged(Vec::new(), &Tag::Operations(operations.clone())));

    let height = network.state.get_imported_height();
    network.quorum.append_segment(Segment::Operations(operations));
    for wrong_height in [height.add_blocks(1_000), height.add_blocks(2), height] {
        network.quorum.append_segment(Segment::Import(wrong_height));
    }
    network.mine_block(transactions);
    network.settle_log();
}
