//! Forty games about different archived heights, after the loss of the watcher's data directory.
//!
//! The files, the archive, settlement, the strategies and the guest are real. Time is not: a round
//! lasts as long as the replays of all its moves would take at the scale of [`ARCHIVED_INTERVAL_SECONDS`].

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;
use tovana_circuit::testing::{FaultyAsserter, Lie, find_contradiction};
use tovana_circuit::{Asserter as _, Player, Statement};
use tovana_ledger::schedule::get_settled_position;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::write_genesis_state;
use tovana_protocol::base::{FinalizedBlock, Transaction, TransactionPosition};
use tovana_protocol::{Action, Address, Amount, BaseHeight, Era, Segment, VaultIndex, merkle};
use tovana_prover::testing::TestArchive;
use tovana_prover::{
    Archive, ArchivedSegment, BlockOutline, ColdStores, History, HistoryError, Prover, State,
    build_era_parameters,
};
use tovana_settlement::LogId;
use tovana_state::Tree;
use tovana_storage::{FileSystem, MemoryDisk, MirrorConfig, Scrubber, Store};

use super::archiver::{Archiver, Progress};
use super::{CheckpointData, VerifiedSegments};
use crate::settlement::mirror::{mirror_snapshots, open_with_mirrored_snapshots};
use crate::settlement::snapshots::SettlementDisk;

const GAME_COUNT: usize = 40;
const CHEATER: Actor = Actor::Operator(0);
/// About four heights, so one of every 16 heights keeps a snapshot for good.
const SNAPSHOT_INTERVAL: u64 = 130;
/// With 2,000,000 accounts, 4,000,000 transfers lie between two archived snapshots. Each of four
/// cores replays 137,000 a second from the archive, as measured on a busy machine.
const ARCHIVED_INTERVAL_SECONDS: f64 = 4e6 / 137e3 / 4.0;
const BLOCK_SECONDS: f64 = 60.0;
const MIN_SPARE_BLOCKS: u32 = 20;

/// The base chain, and the checkpoint data of one watcher. No peer serves anything.
struct Inputs {
    chain: Arc<TestArchive>,
    data: Arc<CheckpointData>,
    read_block_count: AtomicU64,
}

impl Archive for Inputs {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError> {
        self.read_block_count.fetch_add(1, Ordering::Relaxed);
        self.chain.get_finality(height)
    }

    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError> {
        self.chain.get_block_outline(height)
    }

    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError> {
        self.chain.get_transaction(position)
    }

    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError> {
        let missing = HistoryError::MissingSegment { log_root: log.root, index };
        self.data.get_segment(log, index).ok_or(missing)
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        let missing = HistoryError::MissingSegment { log_root: log.root, index };
        self.data.prove_segment(log, index).ok_or(missing)
    }
}

struct Watcher {
    store: Store,
    disk: Arc<SettlementDisk>,
    inputs: Arc<Inputs>,
    history: Arc<History>,
}

impl Watcher {
    fn open(network: &TestNetwork, data_directory: &Path, mirror_directory: &Path) -> Self {
        let (network_id, create_disk) =
            (network.config.network_id, |it| FileSystem::create(it).unwrap());
        let (disk, owner) =
            (Arc::new(create_disk(mirror_directory)), (network_id, Address([1; 32])));
        let mirror = MirrorConfig { disk, owner, is_mountable: false };
        let paths = ["records", "settlement"].map(|name| data_directory.join(name));
        let [records, files] = paths.each_ref().map(|path| Arc::new(create_disk(path)));
        let store = Store::open(records, Some(mirror));
        Scrubber::new(store.clone(), 0).run_tick().unwrap();
        let config =
            tovana_archive::Config { window_blocks: 0, chunk_segments: 16, locations: vec![] };
        let archive = tovana_archive::Archive::open(
            &config,
            network_id,
            data_directory,
            Some(mirror_directory),
        )
        .unwrap();
        let data = Arc::new(CheckpointData::open(&store, archive.clone(), network_id).unwrap());
        let disk = Arc::new(SettlementDisk::new(files, archive));
        let chain = Arc::new(TestArchive::new(network, false));
        let inputs = Arc::new(Inputs { chain, data, read_block_count: 0.into() });
        let open = || Ok(open_history(network, disk.clone(), inputs.clone()));
        let history = open_with_mirrored_snapshots(&store, &*disk.files, open).unwrap().into();
        Self { store, disk, inputs, history }
    }

    fn store_checkpoint(&self, segments: &[Segment], start: u64) {
        let tree: merkle::Tree = segments.iter().map(Segment::compute_digest).collect();
        let log = LogId { root: tree.compute_root(), segment_count: tree.get_leaf_count() };
        let (proof, segments) =
            (tree.prove_range(start..log.segment_count), &segments[start as usize..]);
        let verified =
            VerifiedSegments::verify_range(log, start, segments.to_vec(), &proof.unwrap());
        self.inputs.data.insert_segments(verified.unwrap()).unwrap();
    }

    fn archive_everything(&self) {
        let head = self.history.get_head();
        let (log, height) = (get_settled_position(&head.settlement.records).log, head.get_height());
        let log = LogId { root: log.compute_root(), segment_count: log.get_leaf_count() };
        let (mut archiver, mut moved_names) =
            (Archiver::new(self.inputs.data.clone()), BTreeSet::new());
        while archiver.run_step(log, height).unwrap() == Progress::Advanced {}
        while self.disk.move_next_snapshot(height, &mut moved_names).unwrap() {}
        mirror_snapshots(&self.store, &*self.disk.files, &self.history).unwrap();
    }

    /// Returns the blocks that the replays since the last call would have taken.
    fn take_elapsed_blocks(&self) -> u32 {
        let work = self.inputs.read_block_count.swap(0, Ordering::Relaxed) * SNAPSHOT_INTERVAL / 4;
        let interval_count = work as f64 / self.history.get_transfer_interval() as f64;
        (interval_count * ARCHIVED_INTERVAL_SECONDS / BLOCK_SECONDS).ceil() as u32
    }
}

fn open_history(
    network: &TestNetwork,
    disk: Arc<dyn tovana_storage::Disk>,
    inputs: Arc<dyn Archive>,
) -> History {
    let mut ledger = Tree::default();
    write_genesis_state(&mut ledger, &network.genesis, &network.balances).unwrap();
    let genesis = TestArchive::new(network, false).bind_genesis(&network.genesis);
    let state = State::from_genesis(&genesis, ledger);
    let history =
        History::open(disk, inputs, Box::new(move || Ok(state.clone())), ColdStores::default());
    history.unwrap().with_snapshot_interval(SNAPSHOT_INTERVAL)
}

fn settle_up_to(history: &History, tip: BaseHeight) {
    while history.get_head().get_height() < tip {
        history.settle_next_height().unwrap();
    }
}

#[test]
fn forty_games_about_archived_heights_are_won_in_time_from_the_mirror_alone() {
    let mut network = TestNetwork::start(Era::NEWEST);
    let parameters = network.config.parameters.clone();
    let (mut log_ends, mut disputed_heights) = (Vec::new(), Vec::new());
    // The last checkpoint only completes the chunks of the others.
    for _ in 0..=GAME_COUNT {
        network.mine_blocks(32);
        let transfer = Action::Transfer { recipient: CHEATER.get_address(), amount: Amount(1) };
        network.execute_action(Actor::User(0), transfer).unwrap();
        log_ends.push(network.quorum.segments.len());
        network.post_checkpoint();
        disputed_heights.push(network.get_height().add_blocks(parameters.availability_window));
    }
    network.mine_blocks(parameters.availability_window + 200);
    network.mine_block(vec![network.build_claim(CHEATER, VaultIndex(0))]);
    let challenge = network.build_challenge(Actor::Watcher(0), CHEATER);
    let channel_root = challenge.inputs[0].previous_output;
    let tip = network.mine_block(vec![challenge]).height;

    let directory = tempfile::tempdir().unwrap();
    let [data_directory, mirror_directory] = ["data", "mirror"].map(|it| directory.path().join(it));
    let watcher = Watcher::open(&network, &data_directory, &mirror_directory);
    for (start, end) in [0].iter().chain(&log_ends).zip(&log_ends) {
        watcher.store_checkpoint(&network.quorum.segments[..*end], *start as u64);
    }
    settle_up_to(&watcher.history, tip);
    watcher.archive_everything();
    let page_logs = watcher.store.list_keys(super::PAGES).unwrap().into_iter().map(|it| it.log);
    assert!(page_logs.into_iter().all(|log| log.segment_count > log_ends[GAME_COUNT - 1] as u64));
    drop(watcher);
    std::fs::remove_dir_all(&data_directory).unwrap();

    let watcher = Watcher::open(&network, &data_directory, &mirror_directory);
    assert!(watcher.history.get_head().get_height() > disputed_heights[GAME_COUNT - 1]);
    settle_up_to(&watcher.history, tip);
    let chain = watcher.inputs.chain.clone();
    let cheater_history = Arc::new(open_history(&network, Arc::new(MemoryDisk::new(0)), chain));
    settle_up_to(&cheater_history, tip);
    let program_root = build_era_parameters(Era::NEWEST).unwrap().program_root;
    let create_prover =
        |history: &Arc<History>| Prover::new(history.clone()).with_program(program_root);
    let statement = Statement {
        program_root,
        start_height: BaseHeight(0),
        start_state: cheater_history.get_digest(BaseHeight(0)).unwrap(),
        channel_root,
        claim_root: CHEATER.build_member().claim_root,
    };
    let start_game = |height: &BaseHeight| {
        // The last steps of such a height execute the transfer, and scan the block.
        let step_count = cheater_history.get_step_count(*height).unwrap();
        let position = [u64::from(height.0) - 1, step_count - 3, 100].map(Some);
        let lie = Lie { position, ..Lie::deepest(height.0.into()) };
        let mut faulty_asserter =
            FaultyAsserter::new(statement, create_prover(&cheater_history), lie);
        let assertions = vec![faulty_asserter.assert_stage(&[], None).unwrap()];
        (faulty_asserter, Player::new(statement, create_prover(&watcher.history)), assertions)
    };
    let mut games = Vec::from_iter(disputed_heights[..GAME_COUNT].iter().map(start_game));

    // The games are in step, so all their replays fall into the same rounds.
    let mut max_round_blocks = 0;
    while !games.is_empty() {
        let play_round = |(mut faulty_asserter, mut player, mut assertions): (
            FaultyAsserter<_>,
            Player<_>,
            Vec<_>,
        )| {
            let Some(call) = player.select_call(&assertions).unwrap() else {
                assert!(find_contradiction(&statement, &assertions).is_some());
                return None;
            };
            assertions.push(faulty_asserter.assert_stage(&assertions, Some(call)).unwrap());
            Some((faulty_asserter, player, assertions))
        };
        games = games.into_par_iter().filter_map(play_round).collect();
        max_round_blocks = max_round_blocks.max(watcher.take_elapsed_blocks());
    }
    // The watcher sees an Assert once it is final, and its Select is in the next block.
    let spare_blocks =
        parameters.select_timeout.saturating_sub(parameters.confirmations + max_round_blocks);
    println!("the slowest round took {max_round_blocks} blocks, and left {spare_blocks}");
    assert!(max_round_blocks > 0 && spare_blocks >= MIN_SPARE_BLOCKS);
}
