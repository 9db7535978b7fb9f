use std::fs;
use std::path::{Path, PathBuf};

use rand::{RngExt as _, SeedableRng as _};
use tempfile::TempDir;
use tovana_archive::{Archive, Config};
use tovana_ledger::schedule::{Availability, CheckpointRecord, LogPosition};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Action, Address, NetworkId, Operation, SecretKey, SideHeight, SignedAction, merkle,
};
use tovana_storage::{FailureRates, MemoryDisk, MirrorConfig, Scrubber, Store};

use super::super::VerifiedSegments;
use super::super::server::{SegmentQuery, read_segments};
use super::*;

const NETWORK_ID: NetworkId = NetworkId([1; 32]);
const CHUNK_SEGMENTS: u64 = 8;
const WINDOW_BLOCKS: u32 = 100;
/// The segment counts of the settled checkpoints. Four chunks end within them.
const CHECKPOINT_ENDS: [u64; 6] = [3, 8, 9, 22, 30, 35];
const LATE_HEIGHT: BaseHeight = BaseHeight(1_000);

/// A watcher's files: two copies of the store, and two of the archive.
struct Node {
    disks: [MemoryDisk; 2],
    directories: [TempDir; 2],
    segments: Vec<Segment>,
    tree: merkle::Tree,
}

/// Every fourth segment imports the base block of its index. The next has a forged signature.
fn build_segment(index: u64) -> Segment {
    let key = SecretKey::from_seed([1; 32]);
    let mut action = SignedAction::sign(&NETWORK_ID, &key, index, Action::Leave);
    action.signature.0[40] ^= u8::from(index % 4 == 1);
    match index % 4 {
        0 => Segment::Import(BaseHeight(index as u32)),
        _ => Segment::Operations(vec![encode(&Operation::from(action))]),
    }
}

fn store_page(data: &CheckpointData, segments: &[Segment], range: Range<u64>) -> LogId {
    let tree: merkle::Tree = segments.iter().map(Segment::compute_digest).collect();
    let log = LogId { root: tree.compute_root(), segment_count: tree.get_leaf_count() };
    let (proof, start) = (tree.prove_range(range.clone()).unwrap(), range.start);
    let segments = segments[start as usize..range.end as usize].to_vec();
    data.insert_segments(VerifiedSegments::verify_range(log, start, segments, &proof).unwrap())
        .unwrap();
    log
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn list_checkpoint_ranges() -> impl Iterator<Item = Range<u64>> {
    [0].into_iter().chain(CHECKPOINT_ENDS).zip(CHECKPOINT_ENDS).map(|(start, end)| start..end)
}

impl Node {
    /// Stores each checkpoint in pages of up to 5 segments, as every release has.
    fn new(seed: u64) -> Self {
        let segments: Vec<_> = (0..35).map(build_segment).collect();
        let node = Self {
            disks: [seed, !seed].map(MemoryDisk::new),
            directories: [(); 2].map(|()| TempDir::new().unwrap()),
            tree: segments.iter().map(Segment::compute_digest).collect(),
            segments,
        };
        let data = node.open_data();
        for Range { start, end } in list_checkpoint_ranges() {
            for start in (start..end).step_by(5) {
                store_page(&data, &node.segments[..end as usize], start..end.min(start + 5));
            }
        }
        node
    }

    fn open_data(&self) -> Arc<CheckpointData> {
        let [primary, mirror] = self.disks.clone().map(Arc::new);
        let owner = (NETWORK_ID, Address([2; 32]));
        let store =
            Store::open(primary, Some(MirrorConfig { disk: mirror, owner, is_mountable: false }));
        Scrubber::new(store.clone(), 0).run_tick().unwrap();
        let (window_blocks, chunk_segments) = (WINDOW_BLOCKS, CHUNK_SEGMENTS);
        let config = Config { locations: Vec::new(), window_blocks, chunk_segments };
        let [first, second] = self.directories.each_ref().map(TempDir::path);
        let archive = Archive::open(&config, NETWORK_ID, first, Some(second)).unwrap();
        Arc::new(CheckpointData::open(&store, archive, NETWORK_ID).unwrap())
    }

    fn get_log(&self, segment_count: u64) -> LogId {
        let digests = self.segments[..segment_count as usize].iter().map(Segment::compute_digest);
        LogId { root: digests.collect::<merkle::Tree>().compute_root(), segment_count }
    }

    fn build_checkpoint(&self, range: Range<u64>) -> CheckpointRecord {
        let mut log = merkle::Accumulator::default();
        self.segments[..range.start as usize].iter().for_each(|it| log.append(it.compute_digest()));
        CheckpointRecord {
            index: 0,
            height: BaseHeight(0),
            start: LogPosition {
                log,
                weight: 0,
                side_height: SideHeight(0),
                next_committee: Digest::ZERO,
            },
            segment_count: range.end,
            log_root: self.get_log(range.end).root,
            weight: 0,
            imported_height: BaseHeight(0),
            poster_key: OutputKey([0; 32]),
            availability: Availability::NotDemanded,
        }
    }

    /// Returns the first result that is not [`Progress::Advanced`].
    fn run_archiver(
        &self,
        data: &Arc<CheckpointData>,
        height: BaseHeight,
    ) -> anyhow::Result<Progress> {
        let mut archiver = Archiver::new(data.clone());
        loop {
            match archiver.run_step(self.get_log(35), height)? {
                Progress::Advanced => {}
                progress => return Ok(progress),
            }
        }
    }

    fn count_pages(&self) -> [usize; 2] {
        let is_page =
            |path: &PathBuf| path.starts_with("settlement-data") && path.extension().is_none();
        self.disks.each_ref().map(|disk| disk.list_files().into_iter().filter(is_page).count())
    }

    /// Checks what settlement, a dispute, a peer and the replica read of every checkpoint.
    #[track_caller]
    fn assert_readable(&self, data: &CheckpointData) {
        for range in list_checkpoint_ranges() {
            let log = self.get_log(range.end);
            let checkpoint = self.build_checkpoint(range.clone());
            assert!(data.is_stored(&checkpoint));
            assert_eq!(data.load_log(&checkpoint).unwrap().compute_root(), log.root);
            for index in range {
                let (segment, proof) =
                    (&self.segments[index as usize], self.tree.prove(index, log.segment_count));
                let stored = data.get_segment(&log, index).unwrap();
                assert_eq!(
                    (&stored.segment, data.prove_segment(&log, index)),
                    (segment, proof.clone())
                );
                let verdicts = vec![index % 4 != 1; segment.get_operations().len()];
                assert_eq!(stored.signature_verdicts, Some(verdicts));
                let query = SegmentQuery {
                    log_root: log.root,
                    segment_count: log.segment_count,
                    start: index,
                };
                assert_eq!(
                    read_segments(data, query).unwrap()[0],
                    (segment.clone(), proof.unwrap())
                );
                assert_eq!(
                    &data.read_settled_segments(self.get_log(35), index).unwrap()[0],
                    segment
                );
            }
        }
        assert_eq!(data.complete_requests(), []);
    }
}

#[test]
fn pages_leave_the_disk_after_the_window_and_stay_readable() {
    let node = Node::new(1);
    let data = node.open_data();
    let fork = [&node.segments[..3], &node.segments[..4]].concat();
    let void_log = store_page(&data, &fork, 3..7);
    // The last import of the first chunk is that of height 4.
    for (height, expected_count, expected_pages) in [(103, 0, 10), (104, 8, 8), (1_000, 32, 2)] {
        assert_eq!(node.run_archiver(&data, BaseHeight(height)).unwrap(), Progress::Idle);
        assert_eq!(data.archived.count_segments(), expected_count);
        assert_eq!(node.count_pages(), [expected_pages; 2]);
        node.assert_readable(&data);
        assert_eq!(data.get_segment(&void_log, 5).unwrap().segment, fork[5]);
    }
    assert!(data.get_segment(&LogId { segment_count: 8, ..void_log }, 5).is_none());
}

#[test]
fn either_volume_alone_has_all_data() {
    for lost_index in 0..2 {
        let node = Node::new(2);
        node.run_archiver(&node.open_data(), LATE_HEIGHT).unwrap();
        node.disks[lost_index].erase();
        fs::remove_dir_all(node.directories[lost_index].path()).unwrap();
        node.assert_readable(&node.open_data());
    }
}

#[test]
fn a_kill_at_any_request_to_the_archive_loses_nothing() {
    for request_count in 0.. {
        let node = Node::new(request_count);
        let data = node.open_data();
        data.archived.archive.limit_requests(request_count);
        node.run_archiver(&data, LATE_HEIGHT).ok();
        if node.count_pages() == [1; 2] && data.archived.count_segments() == 32 {
            return assert!(request_count > 24, "{request_count}");
        }
        node.disks.iter().for_each(MemoryDisk::lose_power);
        node.assert_readable(&node.open_data());
        node.run_archiver(&node.open_data(), LATE_HEIGHT).unwrap();
        assert_eq!(node.count_pages(), [1; 2]);
        node.assert_readable(&node.open_data());
    }
}

#[test]
fn failed_writes_and_power_losses_of_the_store_lose_nothing() {
    for seed in 0..20 {
        let (node, mut rng) = (Node::new(seed), rand::rngs::StdRng::seed_from_u64(seed));
        for _ in 0..6 {
            let (data, rate) = (node.open_data(), rng.random_range(0.01..0.2));
            let rates = FailureRates { write: rate, sync: rate, ..FailureRates::default() };
            node.disks.iter().for_each(|disk| disk.set_failure_rates(rates));
            node.run_archiver(&data, LATE_HEIGHT).ok();
            node.disks.iter().for_each(|disk| disk.set_failure_rates(FailureRates::default()));
            node.disks.iter().for_each(MemoryDisk::lose_power);
            node.assert_readable(&node.open_data());
        }
        node.run_archiver(&node.open_data(), LATE_HEIGHT).unwrap();
        assert_eq!(node.count_pages(), [1; 2]);
        // The mirror alone must suffice, whatever failed before.
        node.disks[0].erase();
        node.assert_readable(&node.open_data());
    }
}

#[test]
fn a_lost_chunk_is_reported_and_its_downloaded_pages_are_kept() {
    let node = Node::new(3);
    node.run_archiver(&node.open_data(), LATE_HEIGHT).unwrap();
    let paths = node.directories.iter().flat_map(|directory| list_files(directory.path()));
    let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    files.iter().for_each(|(bytes, path)| fs::write(path, &bytes[..bytes.len() - 1]).unwrap());

    let (data, [first_log, log]) = (node.open_data(), [3, 8].map(|count| node.get_log(count)));
    assert!(data.get_segment(&first_log, 0).is_none());
    assert_eq!(data.complete_requests(), [(first_log, 0..3)]);
    data.archived.archive.check_faults().unwrap_err();
    store_page(&data, &node.segments[..8], 3..8);
    node.run_archiver(&data, LATE_HEIGHT).unwrap();
    assert_eq!(data.get_segment(&log, 5).unwrap().segment, node.segments[5]);
    assert_eq!(node.count_pages(), [2; 2]);

    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    node.run_archiver(&data, LATE_HEIGHT).unwrap();
    assert_eq!(node.count_pages(), [1; 2]);
    node.assert_readable(&data);
}

#[test]
fn a_deleted_checkpoint_is_requested_before_the_archive_continues() {
    let node = Node::new(4);
    let data = node.open_data();
    let keys = data.store.list_keys(PAGES).unwrap().into_iter();
    keys.filter(|key| key.log.segment_count == 22)
        .for_each(|key| data.store.remove(PAGES, &key).unwrap());
    let data = node.open_data();
    let progress = node.run_archiver(&data, LATE_HEIGHT).unwrap();
    assert_eq!(progress, Progress::Missing(node.get_log(22), 9..22));
    store_page(&data, &node.segments[..22], 9..22);
    assert_eq!(node.run_archiver(&data, LATE_HEIGHT).unwrap(), Progress::Idle);
    assert_eq!(node.count_pages(), [1; 2]);
    node.assert_readable(&data);
}

#[test]
fn a_log_that_does_not_continue_the_archived_one_stays_local() {
    let node = Node::new(5);
    let data = node.open_data();
    node.run_archiver(&data, LATE_HEIGHT).unwrap();
    let fork: Vec<_> = (1..=40).map(build_segment).collect();
    let log = store_page(&data, &fork, 32..40);
    let error = Archiver::new(data.clone()).run_step(log, LATE_HEIGHT).unwrap_err();
    assert!(error.to_string().contains("does not continue"), "{error}");
    assert_eq!(data.get_segment(&log, 39).unwrap().segment, fork[39]);
}

#[test]
fn pages_leave_the_local_disk_while_the_mirror_fails_and_it_is_filled_afterwards() {
    let node = Node::new(6);
    let data = node.open_data();
    node.disks[1].set_failure_rates(FailureRates { write: 1.0, ..FailureRates::default() });
    node.run_archiver(&data, LATE_HEIGHT).unwrap_err();
    data.store.check_mirror().unwrap_err();
    let mirrored_files = list_files(node.directories[1].path());
    node.run_archiver(&data, LATE_HEIGHT).unwrap();
    assert_eq!((data.archived.count_segments(), node.count_pages()[0]), (32, 1));
    assert_eq!(list_files(node.directories[1].path()), mirrored_files);
    node.assert_readable(&data);

    node.disks[1].set_failure_rates(FailureRates::default());
    let data = node.open_data();
    let (archive, tree) = (data.archived.archive.clone(), data.archived.get_tree());
    let mut verifier = tovana_archive::Verifier::open(archive.clone(), "log", 0);
    let chunk_count = tree.count_chunks();
    assert!(verifier.run_step(chunk_count, move |it| tree.list_packs(&archive, it)).unwrap());
    node.disks[0].erase();
    fs::remove_dir_all(node.directories[0].path()).unwrap();
    node.assert_readable(&node.open_data());
}
