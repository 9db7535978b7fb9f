//! The native backend: the whole tree in memory, with structural sharing and lazy hashing.

mod bucket;
mod bucket_digest;
mod entry;
mod hashing;
mod merge;
mod overlay;
mod prefetch;
mod snapshot;
mod subtree;

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::{fmt, mem};

use rayon::prelude::*;
use tovana_protocol::{Digest, Domain};

use self::bucket::Bucket;
pub use self::entry::Entry;
use self::entry::Value;
use self::hashing::{NodeKind, NodeRef};
use self::merge::{Hashing, Write};
pub use self::overlay::Overlay;
pub use self::snapshot::{MAX_VALUE_BYTES, SnapshotError};
use self::subtree::{Content, Subtree};
use crate::node::get_side;
use crate::proof::Leaf;
use crate::{Key, MAX_INLINE_BYTES, PreimageMap, Proof, ReadStore, Store};

/// Cloning takes constant time. A write then copies only the nodes on its path. Many writes are
/// cheaper through an [`Overlay`].
#[derive(Clone)]
pub struct Tree {
    root: Subtree,
    entry_count: u64,
}

impl Tree {
    /// Of entries with equal keys, the last one is kept.
    pub fn from_entries(mut entries: Vec<Entry>) -> Self {
        entries.par_sort_by_key(|entry| to_sort_key(&entry.key));
        entries.dedup_by(|later, earlier| {
            let is_duplicate = later.key == earlier.key;
            if is_duplicate {
                mem::swap(later, earlier);
            }
            is_duplicate
        });
        Self::from_sorted_entries(&entries)
    }

    fn from_sorted_entries(entries: &[Entry]) -> Self {
        Self { root: Subtree::build(entries, 0), entry_count: entries.len() as u64 }
    }

    pub fn len(&self) -> u64 {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the memory of the nodes that `other` does not share. Long values are not counted.
    pub fn count_unshared_bytes(&self, other: &Self) -> usize {
        self.root.count_unshared_bytes(Some(&other.root))
    }

    /// Iterates in ascending order of key.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, Vec<u8>)> {
        NodeRef::new(&self.root, 0)
            .list_entries()
            .map(|(key, value)| (key, value.read(<[u8]>::to_vec)))
    }

    /// Hashes the nodes that changed. Every clone that shares a node shares its digest.
    pub fn compute_root(&self) -> Digest {
        hashing::compute_root(&self.root)
    }

    pub fn prove(&self, key: &Key) -> Proof {
        self.compute_root();
        let (mut node, mut siblings) = (NodeRef::new(&self.root, 0), Vec::new());
        loop {
            match node.get_kind() {
                NodeKind::Empty => return Proof { siblings, leaf: None },
                NodeKind::Leaf(key, value) => {
                    let leaf = Leaf { key: *key, value: value.read(<[u8]>::to_vec) };
                    return Proof { siblings, leaf: Some(leaf) };
                }
                NodeKind::Branch(children) => {
                    let side = get_side(key, node.depth);
                    siblings.push(children[1 - side].compute_digest());
                    node = children[side];
                }
            }
        }
    }

    /// Adds what a [`PartialTree`](crate::PartialTree) opens to read, set or remove `key`: the
    /// path, the value, and each sibling, which a removal may move up.
    pub fn collect_preimages(&self, key: &Key, preimages: &mut PreimageMap) {
        self.compute_root();
        let mut node = NodeRef::new(&self.root, 0);
        let mut nodes = vec![node];
        while let NodeKind::Branch(children) = node.get_kind() {
            nodes.extend(children);
            node = children[get_side(key, node.depth)];
        }
        for preimage in nodes.into_iter().filter_map(|node| node.compute_preimage()) {
            preimages.insert(preimage);
        }
        self.read(key, |value| {
            if value.len() > MAX_INLINE_BYTES {
                preimages.insert_parts(Domain::StateLeaf, &[value]);
            }
        });
    }

    fn find_value(&self, key: &Key) -> Option<&Value> {
        let (mut subtree, mut depth) = (&self.root, 0);
        loop {
            match &subtree.content {
                Content::Branch(children) => subtree = &children[get_side(key, depth)],
                Content::Bucket(bucket) => return bucket.find_value(key),
            }
            depth += 1;
        }
    }

    fn apply_write(&mut self, write: Write) {
        let change = merge::merge_serially(&mut self.root, &[write], 0);
        self.entry_count = self.entry_count.strict_add_signed(change);
    }

    fn apply_writes(&mut self, mut writes: Vec<Write>, hashing: Hashing) {
        writes.par_sort_unstable_by_key(|(key, _)| to_sort_key(key));
        let change = merge::merge_writes(&mut self.root, &writes, 0, hashing);
        self.entry_count = self.entry_count.strict_add_signed(change);
    }

    fn prefetch_paths<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        prefetch::prefetch_paths(&self.root, 0, keys, |_| ());
    }
}

/// Has the order of `key`, and compares without a call to `memcmp`.
fn to_sort_key(key: &Key) -> (u128, u128) {
    let halves = key.0.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

impl ReadStore for Tree {
    fn prefetch(&self, keys: &[Key]) {
        self.prefetch_paths(keys.iter());
    }

    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.find_value(key).map(|value| value.read(read))
    }
}

impl Store for Tree {
    fn set(&mut self, key: Key, value: &[u8]) {
        self.apply_write((key, Some(Value::new(value))));
    }

    fn remove(&mut self, key: &Key) {
        if self.contains(key) {
            self.apply_write((*key, None));
        }
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        let content = mem::replace(&mut self.root.content, Content::Bucket(Bucket::default()));
        if let Content::Branch(children) = content
            && let Some(children) = Arc::into_inner(children)
        {
            prefetch::release_nodes(children);
        }
    }
}

impl Default for Tree {
    fn default() -> Self {
        Self::from_sorted_entries(&[])
    }
}

impl fmt::Debug for Tree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Tree")
            .field("entry_count", &self.entry_count)
            .finish_non_exhaustive()
    }
}
