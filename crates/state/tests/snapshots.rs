//! Snapshots of many chunks, from honest and lying sources.

use std::io::{self, Read};

use tovana_protocol::{Digest, Domain};
use tovana_state::{Entry, Key, MAX_VALUE_BYTES, SnapshotError, Store, Tree};

/// One batch of chunks, and the chunk that completes it.
const MAX_UNVERIFIED_BYTES: usize = 7 << 20;
const HEADER_BYTES: usize = 37;

fn derive_key(index: u32) -> Key {
    Digest::hash_value(Domain::StateKey, &index)
}

fn build_tree(entry_count: u32, value: &[u8]) -> Tree {
    Tree::from_entries((0..entry_count).map(|index| Entry::new(derive_key(index), value)).collect())
}

fn encode_snapshot(tree: &Tree) -> Vec<u8> {
    let mut bytes = Vec::new();
    tree.write_snapshot(&mut bytes).unwrap();
    bytes
}

fn encode_chunk(keys: impl Iterator<Item = Key>) -> Vec<u8> {
    let entries: Vec<u8> = keys.flat_map(|key| [&key.0[..], &[0; 4]].concat()).collect();
    [&[1][..], &(entries.len() as u32).to_le_bytes(), &entries].concat()
}

#[test]
fn false_data_is_refused_soon_after_its_first_byte() {
    let tree = build_tree(40_000, &[7; 500]);
    let (root, bytes) = (tree.compute_root(), encode_snapshot(&tree));
    assert!(Tree::receive_snapshot(bytes.as_slice(), root).unwrap().iter().eq(tree.iter()));

    // The other tree has the same shape, so every length and tag of the forgery is valid.
    let other_bytes = encode_snapshot(&build_tree(40_000, &[8; 500]));
    for true_length in [0, HEADER_BYTES, HEADER_BYTES + 65, 1_000, 5_000_000] {
        let forgery = bytes[..true_length].chain(&other_bytes[true_length..]).chain(io::repeat(1));
        let mut source = forgery.take(u64::MAX);
        let error = Tree::receive_snapshot(&mut source, root).unwrap_err();
        assert!(matches!(error, SnapshotError::WrongDigest { .. }), "{error}");
        assert!(((u64::MAX - source.limit()) as usize) < true_length + MAX_UNVERIFIED_BYTES);
    }

    let endless_chunk = bytes[..HEADER_BYTES].chain(io::repeat(1));
    let error = Tree::receive_snapshot(endless_chunk, root).unwrap_err();
    assert!(matches!(error, SnapshotError::ChunkTooLong(_)), "{error}");
}

#[test]
fn chunk_with_keys_that_differ_only_above_it_is_refused() {
    let tree = build_tree(2_048, &[]);
    let keys =
        [0, 0x80].map(|first| Digest(std::array::from_fn(|at| if at == 0 { first } else { 0 })));
    let mut bytes = encode_snapshot(&tree)[..HEADER_BYTES + 65].to_vec();
    bytes.extend(encode_chunk(keys.into_iter()).repeat(2));
    let error = Tree::receive_snapshot(bytes.as_slice(), tree.compute_root()).unwrap_err();
    assert!(matches!(error, SnapshotError::UnorderedKey(_)), "{error}");
}

#[test]
fn longest_values_are_split_over_chunks() {
    let tree = build_tree(5, &vec![3; MAX_VALUE_BYTES]);
    let copy = Tree::receive_snapshot(encode_snapshot(&tree).as_slice(), tree.compute_root());
    assert!(copy.unwrap().iter().eq(tree.iter()));
}

#[test]
fn version_1_is_read_from_files_only() {
    let tree = build_tree(100, &[]);
    let root = tree.compute_root();
    let entries = &encode_chunk(tree.iter().map(|(key, _)| key))[5..];
    let bytes = [b"TVST\x01", &root.0[..], &tree.len().to_le_bytes(), entries].concat();
    assert_eq!(Tree::read_snapshot(bytes.as_slice()).unwrap().compute_root(), root);
    let error = Tree::receive_snapshot(bytes.as_slice(), root).unwrap_err();
    assert!(matches!(error, SnapshotError::UnsupportedVersion(1)), "{error}");
}

#[test]
fn versions_that_differ_in_every_value_share_their_keys() {
    let original = build_tree(20_000, &[0; 16]);
    let mut changed = original.clone();
    (0..20_000).for_each(|index| changed.set(derive_key(index), &[1]));
    let loaded = original.read_related_snapshot(encode_snapshot(&changed).as_slice()).unwrap();
    for tree in [changed, loaded] {
        let key_bytes = 20_000 * 32;
        let total_bytes = tree.count_unshared_bytes(&Tree::default());
        assert!(tree.count_unshared_bytes(&original) < total_bytes - key_bytes);
    }
}

#[test]
fn related_snapshot_shares_unchanged_subtrees() {
    let original = build_tree(20_000, &[0; 16]);
    let mut changed = original.clone();
    (0..20).for_each(|index| changed.set(derive_key(index), &[1; 16]));
    let bytes = encode_snapshot(&changed);
    original.compute_root();
    let copy = original.read_related_snapshot(bytes.as_slice()).unwrap();
    assert!(copy.iter().eq(changed.iter()));
    assert_eq!(copy.len(), changed.len());
    assert!(
        copy.count_unshared_bytes(&original) < copy.count_unshared_bytes(&Tree::default()) / 20
    );
}
