//! A tree with a cold store against one in memory, through evictions, restarts and damaged files.

use std::collections::BTreeSet;
use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tempfile::TempDir;
use tovana_protocol::{Digest, Domain};
use tovana_state::{
    ColdPolicy, ColdStore, Key, Overlay, PartialTree, PreimageMap, ReadStore, SnapshotForm, Store,
    Tree, catch_cold_error,
};

const HOT_VALUE_BYTES: usize = 16;
const POLICY: ColdPolicy = ColdPolicy {
    is_cold: |value| value.len() != HOT_VALUE_BYTES,
    list_cold_keys: |_| Vec::new(),
    min_batch_size: 4,
};

type Write = (Key, Option<Vec<u8>>);

/// A tree with cold records, and one with the same entries in memory.
#[derive(Clone)]
struct Pair {
    tree: Tree,
    expected: Tree,
}

/// One key in 16 shares a prefix of 224 bits with the others of its kind.
fn derive_key(index: u32) -> Key {
    let mut key = Digest::hash_value(Domain::StateKey, &index);
    if index.is_multiple_of(16) {
        key.0[..28].fill(7);
    }
    key
}

fn open_store(directory: &TempDir) -> ColdStore {
    ColdStore::open(directory.path().join("cold"), POLICY).unwrap()
}

fn open_mirrored_store(directory: &TempDir) -> ColdStore {
    open_store(directory).with_mirror(directory.path().join("mirror"))
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let paths: BTreeSet<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.into_iter().filter(|path| path.extension() != Some("retained".as_ref())).collect()
}

fn encode_snapshot(tree: &Tree, form: SnapshotForm) -> Vec<u8> {
    let mut bytes = Vec::new();
    tree.write_snapshot_as(form, &mut bytes).unwrap();
    bytes
}

fn copy_value(store: &impl ReadStore, key: &Key) -> Option<Vec<u8>> {
    store.read(key, <[u8]>::to_vec)
}

fn apply_writes(store: &mut impl Store, writes: &[Write]) {
    for (key, value) in writes {
        match value {
            Some(value) => store.set(*key, value),
            None => store.remove(key),
        }
    }
}

fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

impl Pair {
    fn new(store: &ColdStore) -> Self {
        Self { tree: store.create_tree(), expected: Tree::default() }
    }

    /// Has `hot_count` hot entries and `cold_count` evicted ones, in `generation_count` generations.
    fn build(store: &ColdStore, hot_count: u32, cold_count: u32, generation_count: u32) -> Self {
        let mut pair = Self::new(store);
        let build_write = |index: u32| {
            let length = if index < hot_count { HOT_VALUE_BYTES } else { 44 };
            (derive_key(index), Some(vec![index as u8; length]))
        };
        let writes: Vec<_> = (0..hot_count + cold_count).map(build_write).collect();
        for writes in writes.chunks(writes.len().div_ceil(generation_count as usize)) {
            pair.apply_writes(writes);
            pair.tree.evict_cold_records().unwrap();
        }
        pair.tree.retain_cold_files().unwrap();
        pair
    }

    fn apply_writes(&mut self, writes: &[Write]) {
        for tree in [&mut self.tree, &mut self.expected] {
            let mut overlay = Overlay::new(std::mem::take(tree));
            apply_writes(&mut overlay, writes);
            *tree = overlay.into_tree();
        }
    }

    fn check_equality(&self, keys: impl Iterator<Item = Key>) {
        let Self { tree, expected } = self;
        assert_eq!((tree.compute_root(), tree.len()), (expected.compute_root(), expected.len()));
        assert!(tree.iter().eq(expected.iter()));
        for key in keys {
            assert_eq!(copy_value(tree, &key), copy_value(expected, &key));
            assert_eq!(tree.prove(&key), expected.prove(&key));
        }
    }

    fn reload(&self, related: &Tree, bytes: &[u8]) -> Self {
        Self { tree: related.read_related_snapshot(bytes).unwrap(), ..self.clone() }
    }
}

fn generate_writes(random: &mut StdRng, key_count: u32, hot_fraction: f64) -> Vec<Write> {
    let removal_fraction = [0.1, 0.1, 0.3, 0.95][random.random_range(0..4)];
    let write_count = random.random_range(1..key_count / 2);
    let generate_write = |_| {
        let is_hot = random.random_bool(hot_fraction);
        let length = if is_hot { HOT_VALUE_BYTES } else { [0, 9, 44][random.random_range(0..3)] };
        let value = vec![random.random_range(0..3); length];
        let key = derive_key(random.random_range(0..key_count));
        (key, (!random.random_bool(removal_fraction)).then_some(value))
    };
    (0..write_count).map(generate_write).collect()
}

/// Any version may write, evict, adopt another's evictions, or be saved and loaded.
#[test]
fn every_version_equals_a_tree_in_memory() {
    for seed in 0..24 {
        let (mut random, directory) = (StdRng::seed_from_u64(seed), TempDir::new().unwrap());
        let (key_count, hot_fraction) =
            ([6, 60, 1_500][seed as usize % 3], [0.0, 0.03, 0.5, 0.9][seed as usize % 4]);
        let store = open_store(&directory);
        let mut versions = vec![Pair::new(&store)];
        for _ in 0..60 {
            let age =
                if random.random_bool(0.7) { 0 } else { random.random_range(0..versions.len()) };
            let mut pair = versions[versions.len() - 1 - age].clone();
            let writes = generate_writes(&mut random, key_count, hot_fraction);
            match random.random_range(0..10) {
                0..3 => pair.apply_writes(&writes),
                3 => {
                    let mut preimages = PreimageMap::default();
                    let writes = &writes[..writes.len().min(20)];
                    writes.iter().for_each(|it| pair.tree.collect_preimages(&it.0, &mut preimages));
                    let mut partial = PartialTree::new(preimages, pair.tree.compute_root());
                    apply_writes(&mut partial, writes);
                    apply_writes(&mut pair.tree, writes);
                    apply_writes(&mut pair.expected, writes);
                    assert_eq!(partial.compute_root(), pair.expected.compute_root());
                }
                4 | 5 => pair.tree.evict_cold_records().unwrap(),
                6 => pair.tree.write_cold_records(random.random_range(1..200)).unwrap(),
                7 => pair.tree.adopt_evictions().unwrap(),
                8 => pair.tree.evict_replayed_records().unwrap(),
                _ => {
                    let forms =
                        [SnapshotForm::Portable, SnapshotForm::Delta, SnapshotForm::CompactDelta];
                    pair.tree.retain_cold_files().unwrap();
                    let bytes = encode_snapshot(&pair.tree, forms[random.random_range(0..3)]);
                    let export = store.export_snapshot(Cursor::new(bytes.clone())).unwrap();
                    Tree::receive_snapshot(export, pair.expected.compute_root()).unwrap();
                    pair =
                        pair.reload(&versions[random.random_range(0..versions.len())].tree, &bytes);
                }
            }
            store.compact_files().unwrap();
            pair.check_equality(writes.iter().take(10).map(|(key, _)| *key));
            versions.push(pair);
        }
        for mut pair in versions {
            pair.apply_writes(&generate_writes(&mut random, key_count, hot_fraction));
            pair.check_equality((0..5).map(derive_key));
        }
    }
}

#[test]
fn only_hot_entries_stay_in_memory_and_their_writes_read_no_file() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let mut pair = Pair::build(&store, 1_000, 25_000, 40);
    assert_eq!(pair.tree.count_resident_entries(), 1_000);
    let count_bytes = |tree: &Tree| tree.count_unshared_bytes(&Tree::default());
    assert!(count_bytes(&pair.tree) < count_bytes(&pair.expected) / 5);
    store.compact_files().unwrap();
    let paths = list_files(&directory.path().join("cold"));
    assert!(paths.len() <= 3, "{paths:?}");

    paths.iter().for_each(|path| fs::write(path, []).unwrap());
    let writes: Vec<_> = (0..1_000).map(|it| (derive_key(it), Some(vec![1; 16]))).collect();
    pair.apply_writes(&writes);
    assert_eq!(pair.tree.compute_root(), pair.expected.compute_root());
    assert_eq!(pair.tree.prove(&derive_key(1)), pair.expected.prove(&derive_key(1)));
    assert_eq!(pair.tree.read_hot(&derive_key(1_001), |_| ()), None);
    store.check_health().unwrap();
    let is_filtered =
        |index: &u32| catch_cold_error(|| pair.tree.contains(&derive_key(*index))).is_ok();
    assert!((30_001..40_000).step_by(2).filter(is_filtered).count() > 4_800);
}

#[test]
fn a_corrupt_file_gives_an_error_and_never_a_wrong_answer() {
    for offset in (0..26_000).step_by(1_009) {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory);
        let pair = Pair::build(&store, 10, 320, 1);
        let delta = encode_snapshot(&pair.tree, SnapshotForm::Delta);
        flip_byte(&list_files(&directory.path().join("cold"))[0], offset);
        let mut error_counts = [0; 3];
        for key in (0..400).map(derive_key) {
            let set_value = |tree: &Tree| {
                let mut tree = tree.clone();
                tree.set(key, &[1]);
                tree.compute_root()
            };
            let checks: [&dyn Fn() -> bool; 3] = [
                &|| copy_value(&pair.tree, &key) == copy_value(&pair.expected, &key),
                &|| pair.tree.prove(&key) == pair.expected.prove(&key),
                &|| set_value(&pair.tree) == set_value(&pair.expected),
            ];
            for (check, error_count) in checks.iter().zip(&mut error_counts) {
                match catch_cold_error(check) {
                    Ok(is_equal) => assert!(is_equal),
                    Err(_) => *error_count += 1,
                }
            }
        }
        assert!(error_counts.iter().all(|count| *count > 0), "{error_counts:?}");
        pair.tree.write_snapshot(Vec::new()).unwrap_err();
        store.check_health().unwrap_err();
        open_store(&directory).create_tree().read_related_snapshot(&delta[..]).unwrap_err();
    }
}

#[test]
fn a_corrupt_delta_or_index_is_refused() {
    let directory = TempDir::new().unwrap();
    let mut pair = Pair::build(&open_store(&directory), 5, 100, 1);
    pair.apply_writes(&[(derive_key(50), None)]);
    let read_delta =
        |bytes: &[u8]| open_store(&directory).create_tree().read_related_snapshot(bytes);
    for form in [SnapshotForm::Delta, SnapshotForm::CompactDelta] {
        let delta = encode_snapshot(&pair.tree, form);
        assert!(read_delta(&delta).unwrap().iter().eq(pair.expected.iter()));
        for offset in 0..delta.len() {
            let mut bytes = delta.clone();
            bytes[offset] ^= 1;
            assert!(
                read_delta(&bytes).is_err() && read_delta(&delta[..offset]).is_err(),
                "{offset}"
            );
        }
        Tree::receive_snapshot(&delta[..], pair.tree.compute_root()).unwrap_err();
    }
    let delta = encode_snapshot(&pair.tree, SnapshotForm::Delta);
    let path = &list_files(&directory.path().join("cold"))[0];
    let bytes = fs::read(path).unwrap();
    for offset in 100 * 82..bytes.len() {
        fs::write(path, &bytes).unwrap();
        flip_byte(path, offset);
        assert!(read_delta(&delta).is_err(), "{offset}");
    }
}

/// Each file appears atomically, so a kill leaves the files before a merge, those after it, or both.
#[test]
fn every_snapshot_loads_after_a_kill_in_a_merge() {
    let directory = TempDir::new().unwrap();
    let (store, cold_directory) = (open_store(&directory), directory.path().join("cold"));
    let (mut pair, mut random) = (Pair::build(&store, 50, 500, 2), StdRng::seed_from_u64(1));
    let mut snapshots = Vec::new();
    for _ in 0..12 {
        pair.apply_writes(&generate_writes(&mut random, 700, 0.05));
        snapshots.push((pair.clone(), encode_snapshot(&pair.tree, SnapshotForm::Delta)));
        pair.tree.evict_cold_records().unwrap();
    }
    let read_files = || {
        let paths = list_files(&cold_directory).into_iter();
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect::<Vec<_>>()
    };
    let inputs = read_files();
    store.compact_files().unwrap();
    let outputs = read_files();
    assert!(inputs.len() > 8 && outputs.len() == 2);
    for deleted_count in 0..inputs.len() {
        inputs[deleted_count..].iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        fs::write(cold_directory.join(".tmp123"), [1]).unwrap();
        let empty = open_store(&directory).create_tree();
        for (pair, bytes) in &snapshots {
            pair.reload(&empty, bytes).check_equality((0..20).map(derive_key));
        }
        assert!(read_files() == outputs);
    }
}

#[test]
fn a_snapshot_of_a_lost_generation_is_refused_after_its_number_is_used_again() {
    let directory = TempDir::new().unwrap();
    let mut pair = Pair::build(&open_store(&directory), 5, 100, 1);
    let (start, first_delta) = (pair.clone(), encode_snapshot(&pair.tree, SnapshotForm::Delta));
    let evict_range = |pair: &mut Pair, start: u32| {
        pair.apply_writes(&Vec::from_iter(
            (start..start + 50).map(|it| (derive_key(it), Some(vec![]))),
        ));
        pair.tree.evict_cold_records().unwrap();
        encode_snapshot(&pair.tree, SnapshotForm::Delta)
    };
    let lost_delta = evict_range(&mut pair, 200);
    fs::remove_file(&list_files(&directory.path().join("cold"))[1]).unwrap();
    let mut pair = start.reload(&open_store(&directory).create_tree(), &first_delta);
    let new_delta = evict_range(&mut pair, 300);
    pair.tree.read_related_snapshot(&lost_delta[..]).unwrap_err();
    pair.reload(&pair.tree, &new_delta).check_equality((190..360).map(derive_key));
}

#[test]
fn either_copy_repairs_the_other() {
    let directory = TempDir::new().unwrap();
    let store = open_mirrored_store(&directory);
    let pair = Pair::build(&store, 10, 500, 1);
    store.update_mirror().unwrap();
    let paths = ["cold", "mirror"].map(|name| list_files(&directory.path().join(name)).remove(0));
    let expected = fs::read(&paths[0]).unwrap();
    for path in &paths {
        flip_byte(path, 5_000);
        pair.check_equality((0..600).map(derive_key));
        store.scrub_pages().and_then(|()| store.scrub_pages()).unwrap();
        store.compact_files().unwrap();
        assert!(fs::read(path).unwrap() == expected);
    }
    store.check_health().unwrap();
    let delta = encode_snapshot(&pair.tree, SnapshotForm::Delta);
    fs::remove_dir_all(directory.path().join("cold")).unwrap();
    let empty = open_mirrored_store(&directory).create_tree();
    pair.reload(&empty, &delta).check_equality((0..600).map(derive_key));
}

#[test]
fn a_large_portable_snapshot_spills_and_its_files_last_only_while_needed() {
    let directory = TempDir::new().unwrap();
    let (store, mut expected) = (open_store(&directory), Overlay::new(Tree::default()));
    (0..60_000).for_each(|index| expected.set(derive_key(index), &[index as u8; 200]));
    let expected = expected.into_tree();
    let (bytes, root) =
        (encode_snapshot(&expected, SnapshotForm::Portable), expected.compute_root());
    let receive = || store.create_tree().receive_related_snapshot(&bytes[..], root).unwrap();
    drop(receive());
    let (mut retained, temporary) = (receive(), receive());
    assert_eq!(list_files(&directory.path().join("cold")).len(), 2, "an abandoned load is deleted");
    assert!(retained.count_resident_entries() < 25_000);
    assert!(encode_snapshot(&retained, SnapshotForm::Portable) == bytes);
    retained.evict_cold_records().unwrap();
    assert_eq!(retained.count_resident_entries(), 0);
    assert!(encode_snapshot(&retained, SnapshotForm::Delta) == bytes);
    retained.retain_cold_files().unwrap();
    let delta = encode_snapshot(&retained, SnapshotForm::Delta);
    assert!(delta.len() < bytes.len() / 100);
    Tree::receive_snapshot(store.export_snapshot(Cursor::new(delta.clone())).unwrap(), root)
        .unwrap();
    drop(retained);
    for (tree, file_count) in [(Some(temporary), 3), (None, 2)] {
        store.compact_files().unwrap();
        assert_eq!(list_files(&directory.path().join("cold")).len(), file_count);
        drop(tree);
    }
    let tree = store.create_tree().read_related_snapshot(&delta[..]).unwrap();
    let mut replay = Pair { tree, expected };
    replay.apply_writes(&Vec::from_iter((59_000..61_000).map(|it| (derive_key(it), Some(vec![])))));
    replay.tree.evict_replayed_records().unwrap();
    assert!(replay.tree.count_resident_entries() == 0 && replay.tree.has_temporary_cold_files());
    replay.tree.retain_cold_files().unwrap();
    store.release_other_files(&replay.tree).unwrap();
    store.compact_files().unwrap();
    assert_eq!(list_files(&directory.path().join("cold")).len(), 1);
    replay.check_equality((58_990..59_010).map(derive_key));
}
