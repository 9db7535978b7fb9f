//! What the guard reads from its disks, and the checkpoint data that it writes to them.

use std::path::Path;
use std::sync::{Arc, LazyLock};

use tovana_archive::Archive;
use tovana_guard::settlement::{CheckpointData, ProvedSegment, VerifiedSegments};
use tovana_guard::side_chain::LogId;
use tovana_protocol::{Address, FormatVersion, NetworkId, Segment, encode, merkle};
use tovana_storage::{MemoryDisk, MirrorConfig, RecordTable, Scrubber, Store, disk};
use tovana_transport::decode_prefix;

use crate::Target;

const NETWORK_ID: NetworkId = NetworkId([1; 32]);
const TABLE: RecordTable<u16, Vec<u64>> = RecordTable::new("table");
const SEGMENT_COUNT: u64 = 21;
/// Past 0, so that proofs have siblings on both sides.
const FIRST_INDEX: u64 = 3;

static LOG: LazyLock<(LogId, Vec<ProvedSegment>)> = LazyLock::new(|| {
    let segments = (0..SEGMENT_COUNT).map(|index| Segment::Operations(vec![vec![index as u8]]));
    let tree: merkle::Tree = segments.clone().map(|segment| segment.compute_digest()).collect();
    let proofs = (0..).map_while(|index| tree.prove(index, SEGMENT_COUNT));
    (
        LogId { root: tree.compute_root(), segment_count: SEGMENT_COUNT },
        segments.zip(proofs).collect(),
    )
});

/// The first byte chooses the file, and whether it gets a valid checksum. The others fill it.
pub const RECORD_STORE: Target = Target {
    name: "record-store",
    check_input: |input| {
        let Some((&selector, bytes)) = input.split_first() else { return false };
        let [primary, mirror] = [0, 1].map(MemoryDisk::new);
        let open_store = || {
            let (disk, owner) = (Arc::new(mirror.clone()), (NETWORK_ID, Address([2; 32])));
            let config = MirrorConfig { disk, owner, is_mountable: true };
            Store::open(Arc::new(primary.clone()), Some(config))
        };
        open_store().insert(TABLE, &0, &vec![7]).expect("the disks inject no failure");
        let named_path =
            format!("table/record-{}", String::from_utf8_lossy(bytes).replace('/', ""));
        let (disk, path) = match selector / 2 % 4 {
            0 => (&primary, "table/record-0000"),
            1 => (&mirror, "table/record-0000"),
            2 => (&mirror, "owner/record-"),
            _ => (&mirror, named_path.as_str()),
        };
        let result = match selector % 2 {
            0 => disk::write_checksummed(disk, Path::new(path), bytes),
            _ => disk::replace_file(disk, Path::new(path), |file| file.write_all(bytes)),
        };
        result.expect("the disks inject no failure");

        let store = open_store();
        let value = store.get(TABLE, &0).ok();
        assert!(selector % 8 == 0 || value == Some(Some(vec![7])), "the intact copy was not read");
        Scrubber::new(store.clone(), 0).run_tick().expect("the primary copy can be listed");
        assert_eq!(store.get(TABLE, &0).ok(), value);
        store.list(TABLE).is_ok()
    },
    list_seeds: || {
        (0..8_u8).map(|selector| encode(&(selector, FormatVersion::V1, vec![9_u64]))).collect()
    },
};

/// Two responses, which may come from two peers.
pub const CHECKPOINT_PAGE: Target = Target {
    name: "checkpoint-page",
    check_input: |input| {
        let Some((segments, end)) = join_responses(input) else { return false };
        let ((log, expected), store) = (&*LOG, Store::open(Arc::new(MemoryDisk::new(0)), None));
        // Nothing is archived, so the directory is never accessed.
        let archive = Archive::open(&Default::default(), NETWORK_ID, "unused".as_ref(), None);
        let archive = archive.expect("the default config is valid");
        let data = CheckpointData::open(&store, archive, NETWORK_ID).expect("the store is empty");
        data.insert_segments(segments).expect("the disk injects no failure");
        for index in FIRST_INDEX..end {
            let segment = data.get_segment(log, index).map(|stored| stored.segment);
            let actual = segment.zip(data.prove_segment(log, index));
            assert_eq!(actual.as_ref(), Some(&expected[index as usize]));
        }
        true
    },
    list_seeds: || {
        let proved = &LOG.1[FIRST_INDEX as usize..];
        let build_seed = |(middle, end)| encode(&(&proved[..middle], &proved[middle..end]));
        [(1, 2), (2, 3), (5, 6), (13, 18)].map(build_seed).into()
    },
};

/// Also returns the index after the last segment.
fn join_responses(input: &[u8]) -> Option<(VerifiedSegments, u64)> {
    let first: Vec<ProvedSegment> = decode_prefix(input).ok()?;
    let second: Vec<ProvedSegment> = decode_prefix(&input[encode(&first).len()..]).ok()?;
    let middle = FIRST_INDEX + first.len() as u64;
    let end = middle + second.len() as u64;
    let mut segments = VerifiedSegments::verify(LOG.0, FIRST_INDEX, first)?;
    segments.append(VerifiedSegments::verify(LOG.0, middle, second)?);
    Some((segments, end))
}
