//! A flat write set in front of a tree.
//!
//! A write to a [`Tree`] walks and copies a path on the calling thread. An overlay keeps only the
//! last value of each key in a hash map, and merges them into the tree at once, in parallel.

use alloc::vec::Vec;
use std::collections::HashMap;

use foldhash::fast::RandomState;
use rayon::prelude::*;

use super::entry::Value;
use super::merge::Mode;
use super::{Tree, to_sort_key};
use crate::{Key, ReadStore, Store};

/// At this many written keys the overlay merges by itself, which bounds it to about 15 MB.
const MAX_WRITE_COUNT: usize = 100_000;
/// With many cold records, the limit is one write for this many of them, so 5 bytes a record. A full
/// merge then reads the files nearly in order, and opens each stub and each bucket only once.
const COLD_RECORDS_PER_WRITE: usize = 32;
/// The paths of this many keys fit in a core's cache together.
const KEYS_PER_GROUP: usize = 128;
/// With fewer keys, waking another thread costs more than it saves.
const MIN_GROUPS_PER_JOB: usize = 2;

/// Merges run on the current `rayon` pool. Dropping an overlay leaves the tree's clones unchanged.
#[derive(Debug)]
pub struct Overlay {
    tree: Tree,
    /// `None` stands for a removal.
    writes: HashMap<Key, Option<Value>, RandomState>,
}

impl Overlay {
    pub fn new(tree: Tree) -> Self {
        Self { tree, writes: HashMap::default() }
    }

    /// Copies the values of `keys`, which are about to be written, into the write set. The cache
    /// misses then fall on all cores, and not on the thread that reads and writes them.
    pub fn load_values(&mut self, mut keys: Vec<Key>) {
        if self.writes.len() + keys.len() >= self.get_max_write_count() {
            self.merge_writes(Mode::LazyHashing);
        }
        keys.retain(|key| !self.writes.contains_key(key));
        keys.par_sort_unstable_by_key(to_sort_key);
        keys.dedup();
        let tree = &self.tree;
        let load_group = |keys: &[Key]| {
            tree.prefetch(keys);
            let find_value = |key: &Key| Some((*key, Some(tree.root.find_value(key, 0)?.clone())));
            keys.iter().filter_map(find_value).collect::<Vec<_>>()
        };
        let groups = keys.par_chunks(KEYS_PER_GROUP).with_min_len(MIN_GROUPS_PER_JOB);
        let groups: Vec<_> = groups.map(load_group).collect();
        self.writes.reserve(keys.len());
        self.writes.extend(groups.into_iter().flatten());
    }

    /// Returns the tree with all writes, and hashes most of what they changed.
    pub fn into_tree(mut self) -> Tree {
        self.merge_writes(Mode::EagerHashing);
        self.tree
    }

    fn get_max_write_count(&self) -> usize {
        MAX_WRITE_COUNT.max(self.tree.counts.cold as usize / COLD_RECORDS_PER_WRITE)
    }

    fn merge_writes(&mut self, mode: Mode) {
        self.tree.apply_writes(self.writes.drain().collect(), mode);
    }

    fn record_write(&mut self, key: Key, value: Option<Value>) {
        self.writes.insert(key, value);
        if self.writes.len() >= self.get_max_write_count() {
            self.merge_writes(Mode::LazyHashing);
        }
    }
}

impl ReadStore for Overlay {
    fn prefetch(&self, keys: &[Key]) {
        self.tree.prefetch_paths(keys.iter().filter(|key| !self.writes.contains_key(key)));
    }

    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.writes.get(key) {
            Some(value) => value.as_ref().map(|value| value.read(read)),
            None => self.tree.read(key, read),
        }
    }

    fn read_hot<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.writes.get(key) {
            Some(value) => value.as_ref().map(|value| value.read(read)),
            None => self.tree.read_hot(key, read),
        }
    }
}

impl Store for Overlay {
    fn set(&mut self, key: Key, value: &[u8]) {
        self.record_write(key, Some(Value::new(value)));
    }

    fn remove(&mut self, key: &Key) {
        self.record_write(*key, None);
    }
}
