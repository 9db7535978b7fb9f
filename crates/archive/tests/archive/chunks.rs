//! An archived log gives the segments and proofs of the same log in memory.

use std::collections::BTreeSet;

use tovana_archive::{ArchiveError, ChunkTree};
use tovana_protocol::{encode, merkle};

use crate::fixture::*;

/// So many chunks need a list of lists.
#[test]
fn every_depth_of_the_tree_gives_the_true_segments_and_proofs() {
    const CHUNK_COUNT: u64 = 64 * 64 + 64 + 3;
    const SEGMENT_COUNT: u64 = CHUNK_COUNT * CHUNK_SEGMENTS;
    // The test would otherwise wait for 8,000 syncs.
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let tree = build_tree(&open_directories(&[directory.path()]), CHUNK_COUNT);
    assert!(encode(&tree).len() < 1_000);

    let archive = open_directories(&[directory.path()]);
    let digests: Vec<_> = (0..SEGMENT_COUNT).map(|it| build_segment(it).compute_digest()).collect();
    let expected: merkle::Tree = digests.iter().copied().collect();
    let boundaries = [1, CHUNK_SEGMENTS, 256, 512, 16_384, 16_640, SEGMENT_COUNT - 1];
    let indexes: Vec<_> = boundaries.into_iter().flat_map(|index| [index - 1, index]).collect();
    for &index in &indexes {
        assert_eq!(tree.read_segment(&archive, index).unwrap(), build_segment(index));
        let rows = tree.find_rows(&archive, index).unwrap();
        assert_eq!(archive.read_row(rows, index).unwrap(), Some(2 * index));
        let root = tree.compute_root(&archive, index).unwrap();
        assert_eq!(root, merkle::compute_root(&digests[..index as usize]));
        for count in indexes.iter().map(|last| last + 1).filter(|count| *count > index) {
            assert_eq!(
                tree.prove_segment(&archive, index, count).ok(),
                expected.prove(index, count)
            );
        }
    }
    let result = tree.read_segment(&archive, SEGMENT_COUNT);
    assert!(matches!(result, Err(ArchiveError::NotArchived(_))));
    assert!(tree.compute_root(&archive, SEGMENT_COUNT + 1).is_err());

    let packs = (0..CHUNK_COUNT).flat_map(|index| tree.list_packs(&archive, index).unwrap());
    assert_eq!(packs.collect::<BTreeSet<_>>().len(), list_files(directory.path()).len());
}

#[test]
fn two_owners_of_one_log_share_the_file_of_its_segments() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directories(&[directory.path()]);
    build_tree(&archive, 1);
    let segments: Vec<_> = (0..CHUNK_SEGMENTS).map(build_segment).collect();
    let digests: Vec<_> = segments.iter().map(|segment| segment.compute_digest()).collect();
    let (tree, segments) = (ChunkTree::new(&archive), segments.iter().map(encode));
    tree.append_segments(&archive, segments, &digests, Vec::new()).unwrap();
    assert_eq!(list_files(directory.path()).len(), 3);
}

#[test]
fn rows_are_found_across_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directories(&[directory.path()]);
    let build_value = |key: u64| vec![key as u8; 100_000];
    let id = archive.write_rows((1..40).map(|it| (2 * it, encode(&build_value(2 * it))))).unwrap();
    for key in 0..82u64 {
        let next_key = Some(key.next_multiple_of(2).max(2)).filter(|key| *key < 80);
        let expected = next_key.map(|key| (key, build_value(key)));
        assert!(archive.read_next_row(id, key).unwrap() == expected, "key {key}");
        assert_eq!(archive.read_row::<Vec<u8>>(id, key).unwrap().is_some(), next_key == Some(key));
    }
}
