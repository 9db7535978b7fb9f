//! Times the densest inputs of each kind, and scales the result to the budget of one height.

use std::time::{Duration, Instant};

use tovana_ledger::cost::MAX_HEIGHT_COST;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{OutPoint, Tag, Transaction, TxOut, Txid};
use tovana_protocol::{
    Action, Amount, DepositPurpose, Era, MAX_REDEEM_VAULTS, MAX_SEGMENT_BYTES,
    MAX_SEGMENT_OPERATIONS, Operation, Segment, encode,
};
use tovana_prover::Position;

use crate::fixture::Fixture;
use crate::stories::{HONEST, sign_transfer, start_network};
use crate::worst_case::pad_transaction;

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

fn measure_height(name: &str, mut network: TestNetwork, add_input: impl FnOnce(&mut TestNetwork)) {
    let start = network.get_height();
    add_input(&mut network);
    network.settle_log();
    let fixture = Fixture::new(&network);
    let before = fixture.settle_to(start);
    let (started, after) = (
        Instant::now(),
        before.clone().advance_to(&*fixture.archive, Position::at_end(fixture.tip)),
    );
    let duration: Duration = started.elapsed();
    let [before, after] = [before, after.unwrap()].map(|state| {
        let (ledger, records) = (&state.settlement.ledger, &state.settlement.records);
        schedule::get_settled_position(records).weight
            + schedule::sum_import_costs(records, Default::default(), ledger.get_imported_height())
    });
    // The empty blocks of the previous window take no time.
    let cost = after
        - before
        - schedule::sum_import_costs(
            &network.state,
            fixture.settle_to(start).settlement.ledger.get_imported_height(),
            start,
        );
    println!(
        "{name}: {:.1?} for a full height",
        duration.mul_f64(MAX_HEIGHT_COST as f64 / cost as f64)
    );
}

#[test]
#[ignore = "a benchmark"]
fn print_the_duration_of_the_worst_heights() {
    let mut network = start_network(Era::NEWEST, 40, 1);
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
    ] {
        let posted =
            network.build_tagged(Vec::new(), &Tag::Operations(vec![operation.clone(); 80]));
        measure_height(&format!("logged {name}"), network.clone(), |it| log_copies(it, operation));
        measure_height(&format!("posted {name}"), network.clone(), |it| mine_copies(it, posted));
    }
    let outpoints: Vec<_> = (0..999).map(|vout| OutPoint { txid: Txid([3; 32]), vout }).collect();
    for (name, transaction) in
        [("most outputs", large), ("most inputs", network.build_spend(&outpoints, Vec::new()))]
    {
        measure_height(name, network.clone(), |it| mine_copies(it, transaction));
    }
}
