//! The native backend: a tree in memory, with structural sharing and lazy hashing. With a
//! [`ColdStore`], the records that are rarely read move to disk.

mod bucket;
mod bucket_digest;
mod cold;
mod entry;
mod hashing;
mod item;
mod merge;
mod overlay;
mod prefetch;
mod prefix;
mod shape;
mod snapshot;
mod subtree;
mod walk;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::{fmt, mem};

use rayon::prelude::*;
use tovana_protocol::{Digest, Domain};

use self::bucket::Bucket;
use self::cold::ColdView;
pub use self::cold::{ColdError, ColdPolicy, ColdStore, catch_cold_error};
pub use self::entry::Entry;
use self::entry::Value;
use self::merge::{Counts, Merge, Mode, Write};
pub use self::overlay::Overlay;
use self::prefix::Prefix;
pub use self::snapshot::{MAX_VALUE_BYTES, SnapshotError, SnapshotForm};
use self::subtree::{Content, Subtree};
use self::walk::{Node, NodeKind};
use crate::node::get_side;
use crate::proof::Leaf;
use crate::{Key, MAX_INLINE_BYTES, PreimageMap, Proof, ReadStore, Store};

/// Cloning takes constant time. A write then copies only the nodes on its path. Many writes are
/// cheaper through an [`Overlay`].
#[derive(Clone)]
pub struct Tree {
    root: Subtree,
    counts: Counts,
    cold: ColdView,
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
        let counts = Counts { resident: entries.len() as i64, cold: 0 };
        Self { root: Subtree::build(entries, 0), counts, cold: ColdView::default() }
    }

    pub fn len(&self) -> u64 {
        (self.counts.resident + self.counts.cold) as u64
    }

    /// Returns the number of entries that are in memory.
    pub fn count_resident_entries(&self) -> u64 {
        self.counts.resident as u64
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the memory of the nodes that `other` does not share. Long values are not counted.
    pub fn count_unshared_bytes(&self, other: &Self) -> usize {
        self.root.count_unshared_bytes(Some(&other.root))
    }

    /// Iterates in ascending order of key.
    pub fn iter(&self) -> impl Iterator<Item = (Key, Vec<u8>)> {
        Prefix::partition_keys(self.len(), 1_024)
            .flat_map(|prefix| self.list_entries(&prefix).unwrap_or_else(|error| error.raise()))
            .map(|entry| (entry.key, entry.value.read(<[u8]>::to_vec)))
    }

    fn list_resident_entries(&self, prefix: &Prefix) -> Vec<Entry> {
        let buckets = self.root.descend_to(prefix).0.list_buckets();
        let entries = buckets.flat_map(|bucket| bucket.as_slice().list_entries());
        entries.filter(|entry| prefix.contains(&entry.key)).collect()
    }

    fn list_entries(&self, prefix: &Prefix) -> Result<Vec<Entry>, ColdError> {
        let mut entries = self.list_resident_entries(prefix);
        // The sort is stable, so a resident entry hides the record with its key.
        entries.extend(self.cold.list_entries(prefix)?);
        entries.sort_by_key(|entry| to_sort_key(&entry.key));
        entries.dedup_by_key(|entry| entry.key);
        Ok(entries)
    }

    /// Hashes the nodes that changed. Every clone that shares a node shares its digest.
    pub fn compute_root(&self) -> Digest {
        hashing::compute_root(&self.root)
    }

    /// Whether [`Self::compute_root`] has nothing left to hash.
    pub fn is_hashed(&self) -> bool {
        self.root.is_hashed()
    }

    pub fn prove(&self, key: &Key) -> Proof {
        self.compute_root();
        let (mut node, mut siblings) = (Node::new(self, Prefix::ROOT), Vec::new());
        loop {
            match node.open() {
                NodeKind::Empty => return Proof { siblings, leaf: None },
                NodeKind::Leaf(Entry { key, value }) => {
                    let leaf = Leaf { key, value: value.read(<[u8]>::to_vec) };
                    return Proof { siblings, leaf: Some(leaf) };
                }
                NodeKind::Branch(children) => {
                    let sibling;
                    [node, sibling] = order_children(children, key, node.prefix.depth);
                    siblings.push(sibling.compute_digest());
                }
            }
        }
    }

    /// Adds what a [`PartialTree`](crate::PartialTree) opens to read, set or remove `key`: the
    /// path, the value, and each sibling, which a removal may move up.
    pub fn collect_preimages(&self, key: &Key, preimages: &mut PreimageMap) {
        self.compute_root();
        let mut insert_node = |node: &Node| node.compute_preimage().map(|it| preimages.insert(it));
        let mut node = Node::new(self, Prefix::ROOT);
        insert_node(&node);
        while let NodeKind::Branch(children) = node.open() {
            children.iter().for_each(|child| _ = insert_node(child));
            [node, _] = order_children(children, key, node.prefix.depth);
        }
        self.read(key, |value| {
            if value.len() > MAX_INLINE_BYTES {
                preimages.insert_parts(Domain::StateLeaf, &[value]);
            }
        });
    }

    /// Starts to read the cold records among `keys`, so that the reads overlap.
    pub fn prefetch_cold_records(&self, keys: &[Key]) {
        keys.iter().for_each(|key| self.cold.prefetch_value(key));
    }

    fn apply_write(&mut self, write: Write) {
        let (merge, writes) = (Merge { mode: Mode::LazyHashing, cold: &self.cold }, [write]);
        self.counts = self.counts + merge.apply_serially(&mut self.root, &writes, 0);
        self.cold.record_removals(&writes);
    }

    fn apply_writes(&mut self, mut writes: Vec<Write>, mode: Mode) {
        writes.par_sort_unstable_by_key(|(key, _)| to_sort_key(key));
        let merge = Merge { mode, cold: &self.cold };
        self.counts = self.counts + merge.apply_writes(&mut self.root, &writes, 0);
        if mode != Mode::Eviction {
            self.cold.record_removals(&writes);
        }
    }

    fn prefetch_paths<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        prefetch::prefetch_paths(&self.root, 0, keys, |_| ());
    }
}

/// Returns the child of a branch at `depth` that is on the path of `key`, and then the other.
fn order_children<T>([left, right]: [T; 2], key: &Key, depth: usize) -> [T; 2] {
    if get_side(key, depth) == 0 { [left, right] } else { [right, left] }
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
        match self.root.find_value(key, 0) {
            Some(value) => Some(value.read(read)),
            None => self.cold.read_value(key).map(|value| read(&value)),
        }
    }

    fn read_hot<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.root.find_value(key, 0).map(|value| value.read(read))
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
        formatter.debug_struct("Tree").field("entry_count", &self.len()).finish_non_exhaustive()
    }
}
