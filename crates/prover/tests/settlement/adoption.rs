//! A history that starts from another node's state, and one that replays in intervals.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use tovana_protocol::base::{FinalizedBlock, Transaction, TransactionPosition};
use tovana_protocol::{BaseHeight, Digest, merkle};
use tovana_prover::{
    Archive, ArchivedSegment, BlockOutline, ColdStores, HeightResult, History, HistoryError,
    Interval, Position, State,
};
use tovana_settlement::LogId;
use tovana_state::Store as _;
use tovana_storage::MemoryDisk;

use crate::fixture::Fixture;
use crate::replay::settle_chain;
use crate::scenarios::*;

const SNAPSHOT_INTERVAL: u64 = 100;

/// Serves states from another history, and counts the blocks that are executed.
struct Peer {
    history: History,
    is_serving: AtomicBool,
    block_count: AtomicUsize,
}

impl Archive for Peer {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError> {
        self.block_count.fetch_add(1, Ordering::Relaxed);
        self.history.get_archive().get_finality(height)
    }

    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError> {
        self.history.get_archive().get_block_outline(height)
    }

    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError> {
        self.history.get_archive().get_transaction(position)
    }

    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError> {
        self.history.get_archive().get_segment(log, index)
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        self.history.get_archive().prove_segment(log, index)
    }

    fn fetch_state(&self, height: BaseHeight, expected: HeightResult) -> Option<State> {
        let bytes = encode_state(&self.history.export_state(height).unwrap());
        (self.is_serving.load(Ordering::Relaxed))
            .then(|| State::receive_snapshot(&bytes[..], expected, &ColdStores::default()).unwrap())
    }
}

fn encode_state(state: &State) -> Vec<u8> {
    let mut bytes = Vec::new();
    state.send_snapshot(&mut bytes).unwrap();
    bytes
}

/// Returns a fixture with an empty disk, and a peer that has settled its chain.
fn start_network() -> (Fixture, Arc<Peer>) {
    let mut network = start_funded_network();
    run_bridge_scenario(&mut network);
    let fixture = Fixture::new(&network);
    let history = settle_chain(&fixture, SNAPSHOT_INTERVAL);
    let peer = Peer { history, is_serving: true.into(), block_count: 0.into() };
    let mut fixture = fixture;
    fixture.disk = MemoryDisk::new(1);
    (fixture, peer.into())
}

fn open_history(fixture: &Fixture, peer: &Arc<Peer>) -> History {
    fixture.open_history_with(peer.clone()).with_snapshot_interval(SNAPSHOT_INTERVAL)
}

fn run_interval(history: &History, start: State, end: u32) -> Interval {
    let mut interval = Interval::new(start);
    while interval.get_state().get_height().0 < end {
        history.extend_interval(&mut interval).unwrap();
    }
    interval
}

fn verify_up_to(history: &History, end: u32) -> Result<bool, HistoryError> {
    history.append_interval(run_interval(history, history.load_verified_state()?, end))
}

fn forge_state(mut state: State) -> State {
    state.settlement.ledger.put(Digest([7; 32]), &1_u64);
    state
}

#[test]
fn adopted_history_settles_at_once_and_is_verified_across_restarts() {
    let (fixture, peer) = start_network();
    let (height, middle) = (BaseHeight(fixture.tip.0 - 3), BaseHeight(fixture.tip.0 / 2));
    let results = peer.history.list_results(0..height.0 + 1).unwrap();
    let state = peer.fetch_state(height, results[height.0 as usize]).unwrap();
    assert!(open_history(&fixture, &peer).adopt_state(state, &results).unwrap());

    let history = open_history(&fixture, &peer);
    (0..3).for_each(|_| drop(history.settle_next_height().unwrap()));
    assert_eq!(history.get_head().compute_digest(), peer.history.get_head().compute_digest());
    assert_eq!(history.get_digest(middle).unwrap(), results[middle.0 as usize].digest);
    assert_eq!(peer.block_count.load(Ordering::Relaxed), 3);

    // A move about a skipped height needs a peer, and never starts a replay from genesis.
    let target = Position { height: middle, step_count: 1 };
    peer.is_serving.store(false, Ordering::Relaxed);
    assert!(matches!(history.replay_to(target), Err(HistoryError::SkippedHeight(_))));
    assert!(matches!(history.export_state(middle), Err(HistoryError::SkippedHeight(_))));
    peer.is_serving.store(true, Ordering::Relaxed);
    let expected = peer.history.replay_to(target).unwrap().compute_digest();
    assert_eq!(history.replay_to(target).unwrap().compute_digest(), expected);
    assert_eq!(peer.block_count.load(Ordering::Relaxed), 4);

    assert!(verify_up_to(&history, middle.0).unwrap());
    let history = open_history(&fixture, &peer);
    assert_eq!(
        (history.get_verified_height(), history.get_adopted_height()),
        (middle, Some(height))
    );
    assert!(verify_up_to(&history, height.0).unwrap());

    let history = open_history(&fixture, &peer);
    assert_eq!(history.get_adopted_height(), None);
    peer.is_serving.store(false, Ordering::Relaxed);
    assert_eq!(history.replay_to(target).unwrap().compute_digest(), expected);
}

#[test]
fn false_snapshot_stays_unverified_even_if_its_results_are_lost() {
    let (fixture, peer) = start_network();
    let state = forge_state(peer.history.get_head());
    let mut results = peer.history.list_results(0..fixture.tip.0).unwrap();
    results.push(HeightResult::from_state(&state));
    assert!(open_history(&fixture, &peer).adopt_state(state, &results).unwrap());
    for loses_results in [false, true] {
        for path in fixture.disk.list_files().iter().filter(|it| it.starts_with("results")) {
            loses_results.then(|| fixture.disk.corrupt_file(path).unwrap());
        }
        let history = open_history(&fixture, &peer);
        let result = verify_up_to(&history, fixture.tip.0);
        assert!(
            matches!(result, Err(HistoryError::FalseAdoption { height, .. }) if height == fixture.tip)
        );
        assert_eq!(history.get_adopted_height(), Some(fixture.tip));
    }
}

#[test]
fn interval_moves_the_head_only_from_a_state_that_the_history_has_reached() {
    let (fixture, peer) = start_network();
    let (history, tip) = (open_history(&fixture, &peer), fixture.tip.0);
    let start = peer.history.export_state(BaseHeight(5)).unwrap();
    assert!(!history.append_interval(run_interval(&history, start.clone(), tip)).unwrap());
    (0..7).for_each(|_| drop(history.settle_next_height().unwrap()));
    let forged = run_interval(&history, forge_state(start.clone()), tip);
    assert!(!history.append_interval(forged).unwrap());
    assert_eq!(history.get_head().get_height(), BaseHeight(7));

    assert!(history.append_interval(run_interval(&history, start, tip)).unwrap());
    let history = open_history(&fixture, &peer);
    assert_eq!(
        history.list_results(0..tip + 1).unwrap(),
        peer.history.list_results(0..tip + 1).unwrap()
    );
    assert_eq!(history.get_adopted_height(), None);
}

#[test]
fn received_state_with_any_changed_byte_is_refused() {
    let state = Fixture::new(&start_funded_network()).genesis_state.clone();
    let (bytes, expected) = (encode_state(&state), HeightResult::from_state(&state));
    State::receive_snapshot(&bytes[..], expected, &ColdStores::default()).unwrap();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(
            State::receive_snapshot(&changed[..], expected, &ColdStores::default()).is_err(),
            "byte {index}"
        );
    }
}
