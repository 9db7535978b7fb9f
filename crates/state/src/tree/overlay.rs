//! A flat write set in front of a tree.
//!
//! A write to a [`Tree`] walks and copies a path on the calling thread. An overlay keeps only the
//! last value of each key in a hash map, and merges them into the tree at once, in parallel.

use std::collections::HashMap;

use foldhash::fast::RandomState;

use super::Tree;
use super::entry::Value;
use super::merge::Hashing;
use crate::{Key, ReadStore, Store};

/// At this many written keys the overlay merges by itself, which bounds it to about 15 MB.
const MAX_WRITE_COUNT: usize = 100_000;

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

    /// Returns the tree with all writes, and hashes most of what they changed.
    pub fn into_tree(mut self) -> Tree {
        self.merge_writes(Hashing::Eager);
        self.tree
    }

    fn merge_writes(&mut self, hashing: Hashing) {
        self.tree.apply_writes(self.writes.drain().collect(), hashing);
    }

    fn record_write(&mut self, key: Key, value: Option<Value>) {
        self.writes.insert(key, value);
        if self.writes.len() >= MAX_WRITE_COUNT {
            self.merge_writes(Hashing::Lazy);
        }
    }
}

impl ReadStore for Overlay {
    fn prefetch(&self, keys: &[Key]) {
        self.tree.prefetch_paths(keys.iter().filter(|key| !self.writes.contains_key(key)));
    }

    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.writes.get(key) {
            Some(value) => value.as_ref().map(|value| read(value.as_bytes())),
            None => self.tree.read(key, read),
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
