//! Prints the size of each stage, and times channel setup, moves and the emulator on one core.
//!
//! `cargo run --release -p tovana-circuit --example measure_game`

use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::taproot::Signature;
use tovana_circuit::testing::{FaultyAsserter, Lie, ToyTrace};
use tovana_circuit::{
    Asserter, Evidence, Labels, Player, Scripts, Selections, StageId, Terms, Trace,
};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::game::{Statement, Verdict, abi, wrap_state};
use tovana_vm::{LEAF_BYTES, Machine, PC_REGISTER};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn measure_time<T>(action: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (action(), start.elapsed())
}

fn main() -> Result {
    let (wire_count, duration) =
        measure_time(|| StageId::iterate_all().map(StageId::get_wire_count).sum::<usize>());
    let output_count: usize = StageId::iterate_all().map(StageId::get_commit_output_count).sum();
    println!(
        "{} stages, at most {} on a path, {wire_count} wires, {output_count} commit outputs, built in {duration:.1?}",
        StageId::iterate_all().len(),
        StageId::FIRST.get_path_length(),
    );
    let trace = ToyTrace::new(1, Verdict::Guilty);
    let root = OutPoint { txid: Txid([1; 32]), vout: 0 };
    let statement = trace.build_statement(root, root);
    let (labels, selections) =
        (Labels::new(&[1; 32], &statement), Selections::new(&[2; 32], &statement));
    let scripts = measure_setup(statement, &labels, &selections)?;
    measure_moves(&scripts, &labels, &selections, &trace)?;
    measure_emulator(&statement, &trace)
}

fn measure_setup(
    statement: Statement,
    labels: &Labels,
    selections: &Selections,
) -> Result<Scripts> {
    let key = Keypair::from_seckey_slice(&Secp256k1::new(), &[1; 32])?.x_only_public_key().0;
    let (label_hashes, hash_time) = measure_time(|| labels.compute_hashes());
    let selection_hashes = selections.compute_hashes();
    let byte_counts =
        (borsh::object_length(&label_hashes)?, borsh::object_length(&selection_hashes)?);
    let terms = Terms {
        statement,
        claimant_key: key,
        challenger_key: key,
        select_timeout: 30,
        label_hashes,
        selection_hashes,
    };
    let (scripts, compile_time) = measure_time(|| Scripts::compile(terms));
    println!(
        "setup: label hashes {hash_time:.1?}, compile {compile_time:.1?}, bytes {byte_counts:?}"
    );
    Ok(scripts)
}

fn measure_moves(
    scripts: &Scripts,
    labels: &Labels,
    selections: &Selections,
    trace: &ToyTrace,
) -> Result {
    let statement = scripts.get_terms().statement;
    let mut faulty_asserter = FaultyAsserter::new(statement, trace.clone(), Lie::deepest(1));
    let mut challenger = Player::new(statement, trace.clone());
    let signature = Signature::from_slice(&[1; 64])?;
    let (mut history, mut evidence, mut call) = (Vec::new(), Evidence::default(), None);
    let mut total_bytes = 0;
    println!(
        "{:<26}{:>7}{:>15}{:>12}{:>12}",
        "stage", "wires", "witness bytes", "claimant", "challenger"
    );
    while history.is_empty() || call.is_some() {
        let (assertion, assert_time) =
            measure_time(|| faulty_asserter.assert_stage(&history, call));
        let (assertion, selection) = (assertion?, call.map(|call| selections.reveal_call(call)));
        let (spends, spend_time) =
            measure_time(|| scripts.build_assert_spends(labels, &assertion, selection.as_ref()));
        let witnesses: Vec<_> = spends.iter().map(|spend| spend.to_witness(&[signature])).collect();
        let byte_count: usize = witnesses.iter().map(|witness| witness.size()).sum();
        total_bytes += byte_count;

        let (stage, start) = (assertion.stage, Instant::now());
        evidence.insert_opening(&scripts.read_assert(stage, &Vec::from_iter(&witnesses))?);
        history.push(assertion);
        call = match scripts.build_disprove_spend(&evidence) {
            Some(_) => None,
            None => challenger.select_call(&history)?,
        };
        let (name, wire_count, claimant_time) =
            (stage.get_name(), stage.get_wire_count(), assert_time + spend_time);
        println!(
            "{name:<26}{wire_count:>7}{byte_count:>15}{claimant_time:>12.1?}{:>12.1?}",
            start.elapsed()
        );
    }
    let contradiction = evidence.find_contradiction(&statement).ok_or("the faulty asserter won")?;
    let spend = scripts.build_disprove_spend(&evidence).ok_or("the faulty asserter won")?;
    let disprove_bytes = spend.to_witness(&[signature]).size();
    println!(
        "{total_bytes} witness bytes in all; Disprove {disprove_bytes} bytes: {contradiction}"
    );
    Ok(())
}

/// Repeats one step of the toy guest, which is mostly a SHA-256 compression.
fn measure_emulator(statement: &Statement, trace: &ToyTrace) -> Result {
    let preimage = wrap_state(&statement.start_state, &statement.compute_verdict_key());
    let oracle = HashMap::from([(preimage.compress(), preimage)]);
    let mut machine = Machine::new(trace.get_program(), &preimage.compress());
    let start = Instant::now();
    for _ in 0..50_000 {
        machine.set_leaf(abi::IO_ADDRESS / LEAF_BYTES, preimage.compress().0);
        machine.set_register(PC_REGISTER, abi::CODE_START);
        machine.run_until(u64::MAX, &oracle)?;
    }
    let rate = machine.get_instruction_count() as f64 / start.elapsed().as_secs_f64();
    println!("emulator: {:.0} M instructions/s", rate / 1e6);
    Ok(())
}
