//! Both backends against a `BTreeMap`, and the decoders against corrupted input.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tovana_protocol::{Digest, Domain, decode, encode};
use tovana_state::{
    Entry, Key, Oracle, Overlay, PartialTree, PreimageMap, Proof, ReadStore, Store, Tree,
};

type Write = (Key, Option<Vec<u8>>);

/// Few distinct keys, half of which share a prefix of 248 bits.
fn generate_key() -> impl Strategy<Value = Key> {
    (any::<bool>(), 0..60u8).prop_map(|(is_deep, index)| match is_deep {
        true => Digest(std::array::from_fn(|position| if position == 31 { index } else { 7 })),
        false => Digest::hash_value(Domain::StateKey, &index),
    })
}

fn generate_writes() -> impl Strategy<Value = Vec<Write>> {
    // Trailing zeros are not stored.
    let padded = (vec(any::<u8>(), 0..17), 0..20usize)
        .prop_map(|(start, zero_count)| [start, vec![0; zero_count]].concat());
    let value = prop_oneof![vec(any::<u8>(), 0..130), padded];
    vec((generate_key(), proptest::option::of(value)), 0..150)
}

fn apply_writes(store: &mut impl Store, writes: &[Write]) {
    for (key, value) in writes {
        match value {
            Some(value) => store.set(*key, value),
            None => store.remove(key),
        }
    }
}

fn build_tree(writes: &[Write]) -> Tree {
    let mut tree = Tree::default();
    apply_writes(&mut tree, writes);
    tree
}

fn copy_value(store: &impl ReadStore, key: &Key) -> Option<Vec<u8>> {
    store.read(key, <[u8]>::to_vec)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn root_depends_only_on_entries(writes in generate_writes()) {
        let tree = build_tree(&writes);
        let model: BTreeMap<_, _> = writes.iter().cloned().collect();
        let expected: Vec<_> =
            model.iter().filter_map(|(key, value)| Some((*key, value.clone()?))).collect();
        prop_assert_eq!(&tree.iter().collect::<Vec<_>>(), &expected);
        prop_assert_eq!(tree.len(), expected.len() as u64);

        let stale_entries = expected.iter().map(|(key, _)| Entry::new(*key, b"overwritten"));
        let entries = expected.iter().rev().map(|(key, value)| Entry::new(*key, value));
        let rebuilt = Tree::from_entries(stale_entries.chain(entries).collect());
        prop_assert_eq!(rebuilt.compute_root(), tree.compute_root());
    }

    #[test]
    fn partial_tree_agrees_with_tree(first in generate_writes(), second in generate_writes()) {
        let original = build_tree(&first);
        let original_root = original.compute_root();
        let mut preimages = PreimageMap::default();
        second.iter().for_each(|(key, _)| original.collect_preimages(key, &mut preimages));

        let (mut tree, mut partial) = (original.clone(), PartialTree::new(preimages, original_root));
        for write in second.chunks(1) {
            prop_assert_eq!(copy_value(&partial, &write[0].0), copy_value(&tree, &write[0].0));
            apply_writes(&mut tree, write);
            apply_writes(&mut partial, write);
            prop_assert_eq!(partial.compute_root(), tree.compute_root());
        }
        prop_assert!(original.iter().eq(build_tree(&first).iter()), "a clone changed the original");
    }

    #[test]
    fn overlay_agrees_with_tree(first in generate_writes(), second in generate_writes()) {
        let original = build_tree(&first);
        let (mut expected, mut overlay) = (original.clone(), Overlay::new(original.clone()));
        for write in second.chunks(1) {
            overlay.prefetch(&[write[0].0]);
            overlay.load_values(second.iter().step_by(3).map(|(key, _)| *key).collect());
            prop_assert_eq!(copy_value(&overlay, &write[0].0), copy_value(&expected, &write[0].0));
            apply_writes(&mut expected, write);
            apply_writes(&mut overlay, write);
        }
        let merged = overlay.into_tree();
        prop_assert_eq!((merged.compute_root(), merged.len()), (expected.compute_root(), expected.len()));
        prop_assert!(original.iter().eq(build_tree(&first).iter()), "a merge changed the original");
    }

    #[test]
    fn corrupted_proof_never_gives_another_value(
        writes in generate_writes(), key in generate_key(), index: Index, mask in 1..=255u8,
    ) {
        let tree = build_tree(&writes);
        let (root, proof, expected) = (tree.compute_root(), tree.prove(&key), copy_value(&tree, &key));
        prop_assert_eq!(proof.verify(&root, &key), Ok(expected.as_deref()));

        let mut bytes = encode(&proof);
        *index.get_mut(&mut bytes) ^= mask;
        prop_assert!(!decode::<Proof>(&bytes).is_ok_and(|proof| proof.verify(&root, &key).is_ok()));
    }

    #[test]
    fn snapshot_round_trips_and_detects_corruption(
        writes in generate_writes(), index: Index, mask in 1..=255u8,
    ) {
        let (tree, mut bytes) = (build_tree(&writes), Vec::new());
        tree.write_snapshot(&mut bytes)?;
        prop_assert!(Tree::read_snapshot(bytes.as_slice())?.iter().eq(tree.iter()));
        prop_assert!(Tree::read_snapshot(&bytes[..index.index(bytes.len())]).is_err());
        *index.get_mut(&mut bytes) ^= mask;
        prop_assert!(Tree::read_snapshot(bytes.as_slice()).is_err());
    }
}

#[test]
fn messages_open_at_every_padding_length() {
    for length in 0..200 {
        let (mut preimages, message) = (PreimageMap::default(), Vec::from_iter(0..length));
        let digest = preimages.insert_parts(Domain::Operation, &[&message]);
        assert_eq!(digest, Digest::hash_parts(Domain::Operation, &[&message]));
        assert_eq!(preimages.open_parts(&digest), message);
    }
}

#[test]
fn parallel_hashing_agrees_with_partial_tree() {
    let keys = || (0..40_000u32).map(|index| Digest::hash_value(Domain::StateKey, &index));
    let tree = Tree::from_entries(keys().map(|key| Entry::new(key, &key.0[..16])).collect());
    let mut partial = PartialTree::new(PreimageMap::default(), Digest::ZERO);
    keys().for_each(|key| partial.set(key, &key.0[..16]));
    assert_eq!(tree.compute_root(), partial.compute_root());
}

#[test]
fn parallel_merges_agree_with_a_bulk_build() {
    let derive_key = |index: u32| Digest::hash_value(Domain::StateKey, &index);
    let (mut tree, mut model) = (Tree::default(), BTreeMap::new());
    // The first round outgrows the write set, and the last one leaves few entries.
    for (write_count, removal_percent) in [(150_000, 0), (5_000, 30), (150_000, 99)] {
        let (parent, parent_root) = (tree.clone(), tree.compute_root());
        let mut overlay = Overlay::new(tree);
        for index in 0..write_count {
            let key = derive_key(index);
            if index % 100 < removal_percent {
                overlay.remove(&key);
                model.remove(&key);
            } else {
                let value = vec![removal_percent as u8; index as usize % 40];
                overlay.set(key, &value);
                model.insert(key, Entry::new(key, &value));
            }
        }
        tree = overlay.into_tree();
        let expected = Tree::from_entries(model.values().cloned().collect());
        assert_eq!((tree.compute_root(), tree.len()), (expected.compute_root(), expected.len()));
        let parent_entries = parent.iter().map(|(key, value)| Entry::new(key, &value));
        assert_eq!(Tree::from_entries(parent_entries.collect()).compute_root(), parent_root);
    }
}
