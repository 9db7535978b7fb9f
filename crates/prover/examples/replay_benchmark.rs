//! Times native settlement and the prover's worst queries at peak load, with 2,000,000 accounts.
//!
//! `cargo run --release -p tovana-prover --example replay_benchmark [MINUTES_OF_HISTORY]`

#[path = "../tests/settlement/archive.rs"]
mod archive;

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use rayon::prelude::*;
use tovana_circuit::{Trace, execute_step};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Account, Queries, get_account_key, write_genesis_state};
use tovana_protocol::game::Statement;
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, ERA_1_PROGRAM_ROOT, Era, MAX_SEGMENT_OPERATIONS,
    Operation, Segment, SignedAction, encode,
};
use tovana_prover::{ColdStores, History, Prover, State};
use tovana_state::{Store, Tree};
use tovana_storage::FileSystem;

use crate::archive::TestArchive;

const ACCOUNT_COUNT: u64 = 2_000_000;
const CHECKPOINT_MINUTES: u64 = 10;
const CHECKPOINT_TRANSFERS: u64 = 3_000 * 60 * CHECKPOINT_MINUTES;
/// The digests that one stage of step bisection asserts.
const ARITY: u64 = 16;

fn measure_time<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = run();
    println!("{label}: {:.2?}", start.elapsed());
    output
}

/// Uniform senders and recipients, which is the worst case for the caches.
fn append_checkpoint(network: &mut TestNetwork, addresses: &[Address], checkpoint_index: u64) {
    let network_id = network.config.network_id;
    let sign_transfer = |index: u64| {
        let recipient = addresses[(index * 7_919 % ACCOUNT_COUNT) as usize];
        let key = Actor::User((index % ACCOUNT_COUNT) as u32).derive_key();
        let action = Action::Transfer { recipient, amount: Amount(1) };
        encode(&Operation::from(SignedAction::sign(
            &network_id,
            &key,
            index / ACCOUNT_COUNT,
            action,
        )))
    };
    let first = checkpoint_index * CHECKPOINT_TRANSFERS;
    let operations: Vec<_> =
        (first..first + CHECKPOINT_TRANSFERS).into_par_iter().map(sign_transfer).collect();
    for segment in operations.chunks(MAX_SEGMENT_OPERATIONS) {
        network.quorum.append_segment(Segment::Operations(segment.to_vec()));
    }
    network.post_checkpoint();
}

fn main() -> Result<(), Box<dyn Error>> {
    let minutes: u64 = std::env::args().nth(1).map_or(Ok(30), |text| text.parse())?;
    let checkpoint_count = minutes.div_ceil(CHECKPOINT_MINUTES).max(2);
    let mut network = TestNetwork::start(Era::One);
    let addresses: Vec<_> = (0..ACCOUNT_COUNT as u32)
        .into_par_iter()
        .map(|index| Actor::User(index).get_address())
        .collect();
    (0..checkpoint_count).for_each(|index| append_checkpoint(&mut network, &addresses, index));
    network.settle_log();

    let mut ledger = Tree::default();
    write_genesis_state(&mut ledger, &network.genesis, &network.balances)?;
    let account = Account { balance: Amount(1_000), nonce: 0 }.to_bytes();
    addresses.iter().for_each(|address| ledger.set(get_account_key(address), &account));
    let archive = Arc::new(TestArchive::new(&network, true));
    let genesis_state = State::from_genesis(&archive.bind_genesis(&network.genesis), ledger);
    let directory = tempfile::tempdir()?;
    let open_history = || {
        let (disk, state) = (Arc::new(FileSystem::new(directory.path())), genesis_state.clone());
        let load_genesis = Box::new(move || Ok(state.clone()));
        History::open(disk, archive.clone(), load_genesis, ColdStores::default()).map(Arc::new)
    };
    let history = open_history()?;

    let tip = network.get_height();
    let label = format!("settling {} transfers", checkpoint_count * CHECKPOINT_TRANSFERS);
    measure_time(&label, || (0..tip.0).try_for_each(|_| history.settle_next_height().map(drop)))?;
    assert!(history.get_head().settlement.ledger.get_account(&addresses[0]).nonce > 0);
    let height = BaseHeight(tip.0 - 1);
    measure_moves(&history, height)?;
    measure_time("saving the cache of moves", || history.save_move_cache())?;
    drop(history);
    let history = measure_time("opening after a restart", open_history)?;
    measure_time("catching up", || {
        let heights = history.get_head().get_height().0..tip.0;
        heights.into_iter().try_for_each(|_| history.settle_next_height().map(drop))
    })?;
    measure_moves(&history, height)
}

/// Each move starts with a new prover. `height` executes a whole checkpoint.
fn measure_moves(history: &Arc<History>, height: BaseHeight) -> Result<(), Box<dyn Error>> {
    let step_count = history.get_step_count(height)?;
    for stride in [1 << 20, 1 << 16, 1 << 12] {
        let start = (step_count.saturating_sub(ARITY * stride))
            .min(ARITY * ((1 << 16) - stride.min(1 << 16)));
        let step_counts: Vec<_> = (1..=ARITY).map(|index| start + index * stride - 1).collect();
        let label = format!("{ARITY} digests, {stride} steps apart");
        measure_time(&label, || {
            Prover::new(history.clone()).get_step_states(height, &step_counts)
        })?;
    }
    let claim_root = Actor::Operator(0).build_member().claim_root;
    let statement = Statement {
        program_root: ERA_1_PROGRAM_ROOT,
        start_height: BaseHeight(0),
        start_state: history.get_digest(BaseHeight(0))?,
        channel_root: claim_root,
        claim_root,
    };
    let instruction_count = measure_time("the guest at the last step before a snapshot", || {
        execute_step(&mut Prover::new(history.clone()), &statement, height, (1 << 20) - 2)
    })?;
    println!("one transfer: {instruction_count} instructions");
    Ok(())
}
