//! Measures the size of the log and the index while old history moves to the archive.
//!
//! ```sh
//! cargo nextest run -p tovana-replica --lib --run-ignored only --no-capture store::benchmark
//! ```
//!
//! It uses the real stores with generated rows. Signatures and digests are random bytes.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_archive::Archive;
use tovana_ledger::statement::SegmentEntries;
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::{
    Action, Address, Amount, CertifiedHeader, Digest, Era, FinalityCertificate, FormatVersion,
    Header, NetworkId, Operation, Segment, Signature, SignedAction, StateCommitment, decode,
    encode, merkle,
};

use super::{Commit, HeaderRecord, Index, Log, LogBatch};
use crate::segment::{CheckedSegment, HashedSegment};

const ACCOUNT_COUNT: u64 = 20_000_000;
/// One block at 3,000 transfers a second.
const SEGMENT_TRANSFERS: u16 = 90;
const VOTE_COUNT: u8 = 27;
const CHUNK_SEGMENTS: u64 = 1_024;
const WINDOW_CHUNKS: u64 = 8;
const CHUNKS_PER_REPORT: u64 = 16;
const REPORT_COUNT: u64 = 13;

fn derive_address(index: u64) -> Address {
    Address(ChaCha8Rng::seed_from_u64(index).random())
}

/// Accounts are uniformly distributed, which compresses worst.
fn build_segment(rng: &mut ChaCha8Rng, nonces: &mut [u8]) -> (Segment, SegmentEntries) {
    let (mut operations, mut entries) = (Vec::new(), encode(&u32::from(SEGMENT_TRANSFERS)));
    for operation_index in 0..SEGMENT_TRANSFERS {
        let [sender, recipient] = [(); 2].map(|()| rng.random_range(0..ACCOUNT_COUNT));
        let amount = Amount(rng.random_range(1..100_000));
        let nonce = &mut nonces[sender as usize];
        *nonce += 1;
        operations.push(encode(&Operation::from(SignedAction {
            version: FormatVersion::V1,
            network_prefix: [1; 4],
            sender: derive_address(sender),
            nonce: u64::from(*nonce),
            action: Action::Transfer { recipient: derive_address(recipient), amount },
            signature: Signature(rng.random()),
        })));
        let balances = [(); 2].map(|()| Amount(rng.random_range(0..10_000_000)));
        entries.extend(encode(&(0u8, operation_index, Amount(10), balances)));
    }
    (Segment::Operations(operations), decode(&entries).unwrap())
}

fn build_record(rng: &mut ChaCha8Rng, template: &Header, segment_count: u64) -> HeaderRecord {
    let [parent, body_digest, log_root, parent_state_root, tree_root] =
        rng.random::<[_; 5]>().map(Digest);
    let header = Header {
        segment_count,
        parent,
        body_digest,
        log_root,
        parent_state_root,
        ..template.clone()
    };
    let votes = (0..VOTE_COUNT).map(|index| (index, Signature(rng.random()))).collect();
    HeaderRecord {
        certified: CertifiedHeader {
            header,
            certificate: FinalityCertificate {
                epoch: 0,
                view: segment_count,
                parent_view: segment_count - 1,
                votes,
            },
        },
        parent_state: StateCommitment { tree_root, log_root: template.log_root, segment_count },
    }
}

/// Leaves out the journals, whose size is bounded.
fn measure_directory(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| measure_directory(&entry.path())).sum(),
        Err(_) if path.extension().is_some_and(|extension| extension == "jnl") => 0,
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

fn archive_next_chunk(log: &Log, index: &Index, archive: &Archive) {
    let chunk = index.read_next_chunk(log).unwrap();
    let mut next = index.get_archived().append_chunk(archive, chunk).map(Some).unwrap();
    while let Some(value) = next {
        index.set_archived(value.clone()).unwrap();
        next = value.delete_obsolete_files(archive).unwrap();
        next = next.or_else(|| value.advance_merge(archive).unwrap());
    }
    log.delete_uploaded_chunk(log.upload_next_chunk().unwrap()).unwrap();
}

#[test]
#[ignore = "a benchmark, which writes 4 GB"]
fn measure_disk_growth() {
    let directory = tempfile::tempdir().unwrap();
    let (root, network_id) = (directory.path(), NetworkId([1; 32]));
    let archive = Archive::open(&Default::default(), network_id, root, None).unwrap();
    let index_archive = archive.open_directory("index");
    let template =
        Header::from_genesis(&TestNetwork::from_era(Era::NEWEST, Default::default(), 1, 1).genesis);
    let (mut rng, mut nonces) = (ChaCha8Rng::seed_from_u64(1), vec![0; ACCOUNT_COUNT as usize]);
    let mut accumulator = merkle::Accumulator::default();
    println!("transfers, archived transfers, open ms, log, index, archived log, archived index");
    for _ in 0..REPORT_COUNT {
        let start_time = Instant::now();
        let log = Log::open(&root.join("log"), &archive).unwrap();
        let index = Index::open(&root.join("index"), &index_archive).unwrap();
        let open_ms = start_time.elapsed().as_millis();
        for _ in 0..CHUNKS_PER_REPORT {
            let (start, mut statements) = (accumulator.get_leaf_count(), Vec::new());
            for segment_count in start + 1..=start + CHUNK_SEGMENTS {
                let (segment, entries) = build_segment(&mut rng, &mut nonces);
                let (hashed, record) =
                    (HashedSegment::new(segment), build_record(&mut rng, &template, segment_count));
                let (digest, mut batch) = (hashed.digest, LogBatch::new(&log));
                let segments = vec![Arc::new(CheckedSegment { hashed, operations: Vec::new() })];
                batch.set_head(&record);
                batch.insert_commits(accumulator.clone(), &[Commit { record, segments }]);
                batch.write().unwrap();
                accumulator.append(digest);
                statements.push(entries);
            }
            index.insert_segments(&log, start..start + CHUNK_SEGMENTS).unwrap();
            index.insert_statements(&log, start, &statements).unwrap();
            if start >= WINDOW_CHUNKS * CHUNK_SEGMENTS {
                archive_next_chunk(&log, &index, &index_archive);
            }
        }
        let counts = [accumulator.get_leaf_count(), log.count_archived_segments()];
        let archived = root.join("archive").join(network_id.to_string());
        let sizes = [root, &archived]
            .map(|it| ["log", "index"].map(|name| measure_directory(&it.join(name))));
        println!("{:?} {open_ms} {sizes:?}", counts.map(|it| it * u64::from(SEGMENT_TRANSFERS)));
    }
}
