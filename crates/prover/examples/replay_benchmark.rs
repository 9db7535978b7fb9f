//! Times native settlement and the prover's worst queries at peak load, with 2,000,000 accounts.
//!
//! `cargo run --release -p tovana-prover --example replay_benchmark [MINUTES_OF_HISTORY]`
//!
//! The parallel replay has one interval for each 10 minutes, so it takes 80 to use 32 cores.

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
use tovana_prover::testing::TestArchive;
use tovana_prover::{
    ColdStores, HeightResult, History, Interval, Prover, State, run_on_own_threads,
};
use tovana_state::{Store, Tree};
use tovana_storage::FileSystem;

const ACCOUNT_COUNT: u64 = 2_000_000;
const CHECKPOINT_MINUTES: u64 = 10;
const CHECKPOINT_TRANSFERS: u64 = 3_000 * 60 * CHECKPOINT_MINUTES;
/// The digests that one stage of step bisection asserts.
const ARITY: u64 = 16;
/// As in the guard.
const CORES_PER_INTERVAL: usize = 4;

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
    measure_moves(&history, height)?;

    let (archive, directory) = (Arc::new(TestArchive::new(&network, false)), tempfile::tempdir()?);
    let disk = Arc::new(FileSystem::new(directory.path()));
    let load_genesis = Box::new(move || Ok(genesis_state.clone()));
    let empty_history = History::open(disk, archive, load_genesis, ColdStores::default())?;
    measure_parallel_replay(&history, &empty_history, checkpoint_count * CHECKPOINT_TRANSFERS)
}

/// Replays each checkpoint from a state of `peer`, and verifies every signature, as a new cosigning
/// watcher does. It leaves out the network and the storing of segments.
fn measure_parallel_replay(
    peer: &History,
    history: &History,
    transfer_count: u64,
) -> Result<(), Box<dyn Error>> {
    let (mut jobs, mut start) = (Vec::new(), BaseHeight(0));
    for end in (1..=peer.get_head().get_height().0).map(BaseHeight) {
        if peer.get_step_count(end)? >= CHECKPOINT_TRANSFERS {
            let (state, mut bytes) = (peer.export_state(start)?, Vec::new());
            state.send_snapshot(&mut bytes)?;
            jobs.push((bytes, HeightResult::from_state(&state), end));
            start = end;
        }
    }
    let run_interval = |(bytes, expected, end): &(Vec<u8>, HeightResult, BaseHeight)| {
        let state = State::receive_snapshot(&bytes[..], *expected, history.get_cold_stores());
        let mut interval = Interval::new(state.unwrap());
        while interval.get_state().get_height() < *end {
            history.extend_interval(&mut interval).unwrap();
        }
        interval
    };
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        let spawn =
            |job| scope.spawn(move || run_on_own_threads(CORES_PER_INTERVAL, || run_interval(job)));
        for thread in Vec::from_iter(jobs.iter().map(spawn)) {
            assert!(history.append_interval(thread.join().unwrap()).unwrap());
        }
    });
    let rate = transfer_count as f64 / start_time.elapsed().as_secs_f64();
    assert_eq!(history.get_head().compute_digest(), peer.get_digest(start)?);
    println!("parallel replay of {} intervals: {rate:.0} transfers a second", jobs.len());
    Ok(())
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
