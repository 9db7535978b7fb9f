use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tovana_ledger::schedule::{Availability, LogPosition};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Action, Address, BaseHeight, Operation, SecretKey, Segment, SideHeight, SignedAction, decode,
    encode,
};
use tovana_storage::{MemoryDisk, Scrubber};
use tovana_transport::peer::Peer;

use super::download::{DownloadError, Downloader};
use super::service::store_pending_checkpoints;
use super::*;
use crate::side_chain::SegmentSource;

const NETWORK_ID: NetworkId = NetworkId([1; 32]);
const SEGMENT_COUNT: u64 = 21;

/// Serves two segments at a time, below `served_count`.
struct TestLog {
    id: LogId,
    proved: Vec<ProvedSegment>,
    served_count: AtomicU64,
}

struct UnresponsiveReplica;

impl TestLog {
    /// Each segment has a valid action, a malformed operation and a forged action.
    fn new(seed: u8) -> Arc<Self> {
        let build_segment = |nonce| {
            let key = SecretKey::from_seed([seed; 32]);
            let valid = SignedAction::sign(&NETWORK_ID, &key, nonce, Action::Leave);
            let mut forged = valid.clone();
            forged.signature.0[40] ^= 1;
            let [valid, forged] = [valid, forged].map(|action| encode(&Operation::from(action)));
            Segment::Operations(vec![valid, vec![0xff], forged])
        };
        let segments: Vec<_> = (0..SEGMENT_COUNT).map(build_segment).collect();
        let tree: merkle::Tree = segments.iter().map(Segment::compute_digest).collect();
        let proofs = (0..).map_while(|index| tree.prove(index, SEGMENT_COUNT));
        Arc::new(Self {
            id: LogId { root: tree.compute_root(), segment_count: SEGMENT_COUNT },
            proved: segments.into_iter().zip(proofs).collect(),
            served_count: SEGMENT_COUNT.into(),
        })
    }

    fn list_segments(&self, range: Range<u64>) -> Vec<ProvedSegment> {
        range.map(|index| self.proved[index as usize].clone()).collect()
    }

    fn insert_into(&self, data: &CheckpointData, range: Range<u64>) {
        let segments = VerifiedSegments::verify(self.id, range.start, self.list_segments(range));
        data.insert_segments(segments.unwrap()).unwrap();
    }

    fn assert_stored(&self, data: &CheckpointData, range: Range<u64>) {
        for (index, (segment, proof)) in range.clone().zip(self.list_segments(range)) {
            let stored = data.get_segment(&self.id, index).unwrap();
            assert_eq!(stored.segment, segment);
            assert_eq!(stored.signature_verdicts.unwrap(), [true, true, false]);
            assert_eq!(data.prove_segment(&self.id, index), Some(proof));
        }
    }
}

impl SegmentSource for TestLog {
    fn read_segments(&self, _: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>> {
        let end = self.served_count.load(Ordering::Relaxed).min(start + 2);
        std::future::ready(self.list_segments(start..end)).boxed()
    }
}

impl SegmentSource for UnresponsiveReplica {
    fn read_segments(&self, _: LogId, _: u64) -> BoxFuture<'_, Vec<ProvedSegment>> {
        std::future::pending().boxed()
    }
}

fn open_data(disk: &MemoryDisk) -> Arc<CheckpointData> {
    // These tests archive nothing, so the directory is never accessed.
    let archive = Archive::open(&Default::default(), NETWORK_ID, "unused".as_ref(), None).unwrap();
    let store = Store::open(Arc::new(disk.clone()), None);
    Arc::new(CheckpointData::open(&store, archive, NETWORK_ID).unwrap())
}

fn build_downloader(
    data: &Arc<CheckpointData>,
    replica: Arc<dyn SegmentSource>,
    peers: Vec<Peer>,
) -> Downloader {
    Downloader::new(data.clone(), replica, watch::channel(peers).1, Address([0; 32]))
}

#[test]
fn every_range_is_stored_with_its_proofs_and_signature_verdicts() {
    let log = TestLog::new(1);
    for start in 0..SEGMENT_COUNT {
        for end in start + 1..=SEGMENT_COUNT {
            let disk = MemoryDisk::new(0);
            log.insert_into(&open_data(&disk), start..end);
            disk.lose_power();
            log.assert_stored(&open_data(&disk), start..end);
        }
    }
}

#[test]
fn stored_segments_extend_only_their_own_prefix() {
    let (log, data) = (TestLog::new(1), open_data(&MemoryDisk::new(0)));
    log.insert_into(&data, 7..SEGMENT_COUNT);
    for (source, expected) in [(log.clone(), true), (TestLog::new(2), false)] {
        let mut prefix = merkle::Accumulator::default();
        // A void checkpoint may be admitted again behind a fork, with a later start.
        for (index, (segment, _)) in source.proved.iter().enumerate() {
            assert_eq!(data.has_extension(&prefix, log.id), expected && index >= 7);
            prefix.append(segment.compute_digest());
        }
    }
}

#[test]
fn settled_log_is_read_across_its_checkpoints() {
    let (log, data) = (TestLog::new(1), open_data(&MemoryDisk::new(0)));
    let segments: Vec<_> = log.proved.iter().map(|(segment, _)| segment.clone()).collect();
    for range in [0..4, 4..9, 9..segments.len()] {
        let tree: merkle::Tree =
            segments[..range.end].iter().map(Segment::compute_digest).collect();
        let id = LogId { root: tree.compute_root(), segment_count: tree.get_leaf_count() };
        let start = range.start as u64;
        let proof = tree.prove_range(start..id.segment_count).unwrap();
        let verified = VerifiedSegments::verify_range(id, start, segments[range].into(), &proof);
        data.insert_segments(verified.unwrap()).unwrap();
    }
    for range in [0..4, 3..4, 4..9, 10..segments.len()] {
        assert_eq!(
            data.read_settled_segments(log.id, range.start as u64).unwrap(),
            segments[range]
        );
    }
    assert_eq!(data.read_settled_segments(log.id, SEGMENT_COUNT), None);
}

#[test]
fn overlapping_pages_cover_a_range() {
    let (log, data) = (TestLog::new(1), open_data(&MemoryDisk::new(0)));
    for (range, expected) in [(5..7, Some(2)), (2..12, Some(12)), (13..21, Some(12)), (9..15, None)]
    {
        log.insert_into(&data, range);
        assert_eq!(data.find_missing(log.id, 2..SEGMENT_COUNT), expected);
    }
    log.assert_stored(&data, 2..SEGMENT_COUNT);
}

#[test]
fn a_mutated_response_is_refused_or_stores_the_true_segments() {
    let (log, mut rng) = (TestLog::new(1), rand::rngs::StdRng::seed_from_u64(1));
    let mut refused_count = 0;
    for _ in 0..2_000 {
        let mut bytes = encode(&log.list_segments(3..6));
        let index = rng.random_range(0..bytes.len());
        bytes[index] ^= 1 << rng.random_range(0..8);
        let data = open_data(&MemoryDisk::new(0));
        match decode(&bytes).ok().and_then(|it| VerifiedSegments::verify(log.id, 3, it)) {
            Some(segments) => {
                data.insert_segments(segments).unwrap();
                log.assert_stored(&data, 3..6);
            }
            None => refused_count += 1,
        }
    }
    assert!(refused_count > 1_000, "{refused_count}");
    assert!(VerifiedSegments::verify(log.id, 4, log.list_segments(3..6)).is_none());
}

/// A quorum can put any digest in its log, and then post the segments beside it.
#[test]
fn segments_verify_beside_a_subtree_with_the_zero_digest() {
    let (segment, sibling) = (Segment::Operations(vec![vec![1]]), Digest([1; 32]));
    let siblings = vec![sibling, Digest::ZERO];
    let proof = merkle::Proof { leaf_index: 2, leaf_count: 4, siblings };
    let log =
        LogId { root: proof.compute_root(segment.compute_digest()).unwrap(), segment_count: 4 };
    let data = open_data(&MemoryDisk::new(0));
    let segments = VerifiedSegments::verify(log, 2, vec![(segment, proof.clone())]);
    data.insert_segments(segments.expect("the proof is valid")).unwrap();
    assert_eq!(data.prove_segment(&log, 2), Some(proof));
}

/// The sender chooses `leaf_index` and `leaf_count`, and so the side that each sibling seems to have.
#[test]
fn a_proof_with_a_false_position_is_refused_or_joins_into_a_true_page() {
    let log = TestLog::new(1);
    let (segment, proof) = log.proved[4].clone();
    let [first, second, left, third, fourth] = proof.siblings[..] else { unreachable!() };
    let siblings = vec![left, first, second, third, fourth];
    let forged = merkle::Proof { leaf_index: 0, leaf_count: 32, siblings };
    for proof in [forged, merkle::Proof { leaf_index: 0, ..proof }] {
        let Some(next) = VerifiedSegments::verify(log.id, 4, vec![(segment.clone(), proof)]) else {
            continue;
        };
        let mut segments = VerifiedSegments::verify(log.id, 0, log.list_segments(0..4)).unwrap();
        segments.append(next);
        let data = open_data(&MemoryDisk::new(0));
        data.insert_segments(segments).unwrap();
        log.assert_stored(&data, 0..5);
    }
}

#[tokio::test]
async fn a_peer_makes_up_for_a_forked_or_unresponsive_replica() {
    let (log, peer_data) = (TestLog::new(1), open_data(&MemoryDisk::new(0)));
    log.insert_into(&peer_data, 0..SEGMENT_COUNT);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, server::build_routes(peer_data)).into_future());
    let peer = Peer { address: Address([1; 32]), p2p_address: None, url };

    for replica in [TestLog::new(2) as Arc<dyn SegmentSource>, Arc::new(UnresponsiveReplica)] {
        let data = open_data(&MemoryDisk::new(0));
        let downloader = build_downloader(&data, replica, vec![peer.clone()]);
        downloader.store_range(log.id, 4..SEGMENT_COUNT, u64::MAX).await.unwrap();
        log.assert_stored(&data, 4..SEGMENT_COUNT);
    }
}

#[tokio::test]
async fn a_download_keeps_partial_progress_and_stops_past_the_stated_size() {
    let (log, disk) = (TestLog::new(1), MemoryDisk::new(0));
    let download = async |max_byte_count| {
        let downloader = build_downloader(&open_data(&disk), log.clone(), Vec::new());
        downloader.store_range(log.id, 0..SEGMENT_COUNT, max_byte_count).await
    };
    log.served_count.store(9, Ordering::Relaxed);
    assert!(matches!(download(u64::MAX).await, Err(DownloadError::Unavailable { index: 9, .. })));
    log.served_count.store(SEGMENT_COUNT, Ordering::Relaxed);
    assert!(matches!(download(1_000).await, Err(DownloadError::TooLarge { .. })));
    download(u64::MAX).await.unwrap();
    assert_eq!(disk.list_files().len(), 2);
    log.assert_stored(&open_data(&disk), 0..SEGMENT_COUNT);
}

#[test]
fn a_corrupt_page_is_requested_before_it_is_read() {
    let (log, disk) = (TestLog::new(1), MemoryDisk::new(0));
    let data = open_data(&disk);
    log.insert_into(&data, 4..9);
    disk.corrupt_file(&disk.list_files()[0]).unwrap();
    Scrubber::new(data.store.clone(), 0).run_tick().unwrap();
    assert_eq!(data.replace_lost_pages().unwrap(), [(log.id, 4..9)]);

    assert!(data.get_segment(&log.id, 5).is_none());
    assert_eq!(data.complete_requests(), [(log.id, 5..SEGMENT_COUNT)]);
    assert!(!data.wait_for_request(&log.id.root, Duration::ZERO));
    log.insert_into(&data, 4..SEGMENT_COUNT);
    assert_eq!([data.replace_lost_pages().unwrap(), data.complete_requests()], [[], []]);
    assert!(data.wait_for_request(&log.id.root, Duration::ZERO));
    data.store.check_primary().unwrap();
}

#[test]
fn the_pages_of_an_earlier_mirror_are_converted() {
    let (log, disk) = (TestLog::new(1), MemoryDisk::new(0));
    let (data, key) = (open_data(&disk), (log.id.root, 4_u64));
    let page = log.list_segments(4..SEGMENT_COUNT);
    data.store.insert(RecordTable::new("segment-pages"), &key, &page).unwrap();
    data.store.insert(RecordTable::new("checkpoints"), &key, &()).unwrap();
    migration::import_mirror(&data).unwrap();
    assert_eq!(disk.list_files().len(), 1);
    log.assert_stored(&data, 4..SEGMENT_COUNT);
}

/// Serves `own_log` at once, and any other log as a peer that sends one segment a second.
struct SlowSource {
    own_log: Arc<TestLog>,
    slow_tree: merkle::Tree,
}

impl SegmentSource for SlowSource {
    fn read_segments(&self, log: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>> {
        if log == self.own_log.id {
            return self.own_log.read_segments(log, start);
        }
        let proved = (SLOW_SEGMENT, self.slow_tree.prove(start, log.segment_count).unwrap());
        tokio::time::sleep(Duration::from_secs(1)).map(|()| vec![proved]).boxed()
    }
}

const SLOW_SEGMENT: Segment = Segment::Import(BaseHeight(1));

fn build_checkpoint(index: u64, log: LogId) -> CheckpointRecord {
    let start = LogPosition {
        log: merkle::Accumulator::default(),
        weight: 0,
        side_height: SideHeight(0),
        next_committee: Digest::ZERO,
    };
    CheckpointRecord {
        index,
        height: BaseHeight(1),
        start,
        segment_count: log.segment_count,
        log_root: log.root,
        weight: u64::MAX,
        imported_height: BaseHeight(0),
        poster_key: OutputKey([1; 32]),
        availability: Availability::NotDemanded,
    }
}

/// The slow checkpoint becomes void, and the node's own one replaces it.
#[tokio::test(start_paused = true)]
async fn checkpoint_that_is_served_slowly_stalls_no_later_download() {
    let (own_log, data) = (TestLog::new(1), open_data(&MemoryDisk::new(0)));
    let slow_tree: merkle::Tree = vec![SLOW_SEGMENT.compute_digest(); 4_000].into_iter().collect();
    let slow_log = LogId { root: slow_tree.compute_root(), segment_count: 4_000 };
    let own_checkpoint = build_checkpoint(1, own_log.id);
    let downloader = build_downloader(&data, Arc::new(SlowSource { own_log, slow_tree }), vec![]);
    let (pending, views) = watch::channel(vec![build_checkpoint(0, slow_log)]);
    let replace_checkpoint = async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        pending.send_replace(vec![own_checkpoint.clone()]);
        tokio::time::sleep(Duration::from_secs(300)).await;
    };
    tokio::select! {
        result = store_pending_checkpoints(&data, &downloader, views, Vec::clone) => result.unwrap(),
        () = replace_checkpoint => {}
    }
    assert!(data.is_stored(&own_checkpoint));
}
