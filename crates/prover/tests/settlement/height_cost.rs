//! Times the densest inputs of each kind, and scales the result to the budget of one height.

use std::time::Instant;

use rayon::prelude::*;
use tovana_ledger::cost::{MAX_HEIGHT_COST, compute_discounted_log_cost};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{OutPoint, Tag, Transaction, TxOut, Txid};
use tovana_protocol::{
    Action, Amount, DepositPurpose, Digest, Domain, Era, MAX_REDEEM_VAULTS, MAX_SEGMENT_BYTES,
    MAX_SEGMENT_OPERATIONS, Operation, Payment, PaymentIdentity, PaymentKind, Segment,
    SignedAction, encode,
};
use tovana_prover::Position;

use crate::fixture::Fixture;
use crate::scenarios::{HONEST, sign_transfer, start_network};
use crate::worst_case::pad_transaction;

/// About 4 MB.
const SAMPLE_ACTION_COUNT: u64 = 16_384;

fn log_copies(network: &mut TestNetwork, operation: Vec<u8>) {
    let count = MAX_SEGMENT_OPERATIONS.min(MAX_SEGMENT_BYTES / (operation.len() + 9));
    let segment = Segment::Operations(vec![operation; count]);
    (0..4_000_000 / segment.count_bytes())
        .for_each(|_| network.quorum.append_segment(segment.clone()));
}

fn mine_copies(network: &mut TestNetwork, transaction: Transaction) {
    network.mine_block(vec![transaction; 100]);
}

/// Only its last signature is invalid.
fn build_failing_certificate(network: &mut TestNetwork) -> Operation {
    let (vault, _) =
        network.build_deposit(HONEST.get_address(), Amount(10_000), DepositPurpose::Balance);
    let mut operation =
        network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    let Operation::RegisterVault(certificate) = &mut operation else { unreachable!() };
    certificate.signatures.last_mut().unwrap().1.0[40] ^= 1;
    operation
}

/// Logs `count` actions that succeed. `build_action` takes a nonce.
fn log_actions(
    network: &mut TestNetwork,
    count: u64,
    mut build_action: impl FnMut(&mut TestNetwork, u64) -> Action,
) {
    let (key, network_id) = (Actor::User(1).derive_key(), network.config.network_id);
    let actions = Vec::from_iter((0..count).map(|nonce| (nonce, build_action(network, nonce))));
    let sign = |(nonce, action)| {
        encode(&Operation::from(SignedAction::sign(&network_id, &key, nonce, action)))
    };
    let operations: Vec<_> = actions.into_par_iter().map(sign).collect();
    for segment in operations.chunks(MAX_SEGMENT_OPERATIONS) {
        assert_eq!(network.log_segment(Segment::Operations(segment.into())), []);
    }
}

/// Pays a new account under a new key.
pub fn build_keyed_payment(_: &mut TestNetwork, nonce: u64) -> Action {
    let key = Digest::hash_value(Domain::IdempotencyKey, &nonce);
    let kind =
        PaymentKind::Transfer { recipient: tovana_protocol::Address(key.0), amount: Amount(1) };
    let identity = PaymentIdentity::from_key(key);
    Action::Pay(Payment { identity, reference: String::new(), kind }.into())
}

pub fn build_withdrawal(network: &mut TestNetwork, _: u64) -> Action {
    Action::Withdraw(network.build_withdrawal(Actor::User(1), Amount(1)).0.into())
}

/// Returns the CPU time of this process, which a loaded machine disturbs less than the wall time.
pub fn read_cpu_seconds() -> f64 {
    let status = std::fs::read_to_string("/proc/self/stat").unwrap();
    let fields = status.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    fields.map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn measure_height(name: &str, mut network: TestNetwork, add_input: impl FnOnce(&mut TestNetwork)) {
    let (start, era) = (network.get_height(), network.config.rules.get_era());
    add_input(&mut network);
    network.settle_log();
    let fixture = Fixture::new(&network);
    let before = fixture.settle_to(start);
    let (started, start_cpu_seconds) = (Instant::now(), read_cpu_seconds());
    let after =
        before.clone().advance_to(&*fixture.archive, Position::at_end(fixture.tip)).unwrap();
    let (duration, cpu_seconds) = (started.elapsed(), read_cpu_seconds() - start_cpu_seconds);

    let [first, last] =
        [&before, &after].map(|it| schedule::get_settled_position(&it.settlement.records));
    let (weight, segment_count) =
        (last.weight - first.weight, last.log.get_leaf_count() - first.log.get_leaf_count());
    let log_cost =
        if era >= Era::Three { compute_discounted_log_cost(weight, segment_count) } else { weight };
    // The empty blocks of the previous window take no time.
    let end = after.settlement.ledger.get_imported_height();
    let scale = MAX_HEIGHT_COST as f64
        / (log_cost + schedule::sum_import_costs(&network.state, start, end)) as f64;
    println!(
        "{era}, {name}: {:.1?} and {:.1} CPU s for a full height",
        duration.mul_f64(scale),
        cpu_seconds * scale
    );
}

#[test]
#[ignore = "a benchmark"]
fn print_the_duration_of_the_worst_heights() {
    [Era::Two, Era::NEWEST].into_iter().for_each(measure_era);
}

fn measure_era(era: Era) {
    let mut network = start_network(era, 40, 1);
    network.fund_genesis();
    let vault_indexes = [(); MAX_REDEEM_VAULTS]
        .map(|()| network.deposit(Actor::User(0), Amount(10_000)).index)
        .into();
    let (withdrawal, _) = network.build_withdrawal(Actor::User(0), Amount(1));
    network.execute_action(Actor::User(0), Action::Withdraw(withdrawal.into())).unwrap();
    let large = pad_transaction(network.build_spend(&[], vec![TxOut::to_anchor()]));
    let position = network.mine_block(vec![large.clone()]);
    network.settle_log();

    for (name, operation) in [
        ("failing certificates", encode(&build_failing_certificate(&mut network))),
        ("failing transfers", encode(&sign_transfer(&network, 99))),
        ("failing Redeems", encode(&network.sign_action(HONEST, Action::Redeem { vault_indexes }))),
        (
            "failing proofs",
            encode(&Operation::ProveConnector {
                sender: Actor::User(0).get_address(),
                nonce: 0,
                position,
            }),
        ),
        ("empty operations", Vec::new()),
        ("empty reports", encode(&Operation::ReportEquivocation(Vec::new()))),
    ] {
        let posted =
            network.build_tagged(Vec::new(), &Tag::Operations(vec![operation.clone(); 80]));
        measure_height(&format!("logged {name}"), network.clone(), |it| log_copies(it, operation));
        measure_height(&format!("posted {name}"), network.clone(), |it| mine_copies(it, posted));
    }
    measure_height("logged keyed payments", network.clone(), |it| {
        log_actions(it, SAMPLE_ACTION_COUNT, build_keyed_payment)
    });
    measure_height("logged withdrawals", network.clone(), |it| {
        log_actions(it, SAMPLE_ACTION_COUNT, build_withdrawal)
    });
    let outpoints: Vec<_> = (0..999).map(|vout| OutPoint { txid: Txid([3; 32]), vout }).collect();
    for (name, transaction) in
        [("most outputs", large), ("most inputs", network.build_spend(&outpoints, Vec::new()))]
    {
        measure_height(name, network.clone(), |it| mine_copies(it, transaction));
    }
}
