//! The sorted entries at the bottom of the tree.
//!
//! Keys and values are separate allocations. Nearly every write replaces a value, so the versions
//! of a tree share their keys, which are half of its memory (journal/state-memory.md).

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::entry::{Entry, Value};
use super::merge::Write;
use crate::Key;
use crate::node::get_side;

pub(super) const BUCKET_CAPACITY: usize = 16;
/// The two reference counts of an `Arc`.
pub(super) const ALLOCATION_HEADER_BYTES: usize = 2 * size_of::<usize>();

/// `keys` ascend strictly, and each has the value at its index.
#[derive(Clone, Default)]
pub(super) struct Bucket {
    pub keys: Arc<[Key]>,
    pub values: Arc<[Value]>,
}

/// Consecutive entries of a bucket.
#[derive(Clone, Copy)]
pub(super) struct BucketSlice<'a> {
    pub keys: &'a [Key],
    pub values: &'a [Value],
}

impl Bucket {
    pub fn from_entries(entries: &[Entry]) -> Self {
        Self {
            keys: entries.iter().map(|entry| entry.key).collect(),
            values: entries.iter().map(|entry| entry.value.clone()).collect(),
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn as_slice(&self) -> BucketSlice<'_> {
        BucketSlice { keys: &self.keys, values: &self.values }
    }

    pub fn find_value(&self, key: &Key) -> Option<&Value> {
        Some(&self.values[self.find_index(key)?])
    }

    /// A linear scan lets the processor fetch the cache lines concurrently.
    fn find_index(&self, key: &Key) -> Option<usize> {
        self.keys.iter().position(|candidate| candidate == key)
    }

    /// Applies the leading writes that only replace a value, and returns their number.
    pub fn overwrite_values(&mut self, writes: &[Write]) -> usize {
        let overwrite_value = |(key, value): &Write| {
            let (value, index) = (value.as_ref()?, self.find_index(key)?);
            Arc::make_mut(&mut self.values)[index] = value.clone();
            Some(())
        };
        writes.iter().map_while(overwrite_value).count()
    }

    /// Returns the entries after `writes`, whose keys ascend strictly. They may exceed the capacity.
    pub fn merge_entries(&self, writes: &[Write]) -> Vec<Entry> {
        let mut merged = Vec::with_capacity(self.len() + writes.len());
        let entries = self.as_slice().iter();
        let mut entries =
            entries.map(|(key, value)| Entry { key: *key, value: value.clone() }).peekable();
        for (key, value) in writes {
            while let Some(entry) = entries.next_if(|entry| entry.key < *key) {
                merged.push(entry);
            }
            entries.next_if(|entry| entry.key == *key);
            merged.extend(value.clone().map(|value| Entry { key: *key, value }));
        }
        merged.extend(entries);
        merged
    }

    /// All keys of `right` are above those of `self`.
    pub fn concatenate(&self, right: &Self) -> Self {
        Self {
            keys: self.keys.iter().chain(&*right.keys).copied().collect(),
            values: self.values.iter().chain(&*right.values).cloned().collect(),
        }
    }

    pub fn count_unshared_bytes(&self, other: Option<&Self>) -> usize {
        count_array_bytes(&self.keys, other.map(|other| &other.keys))
            + count_array_bytes(&self.values, other.map(|other| &other.values))
    }
}

fn count_array_bytes<T>(own: &Arc<[T]>, other: Option<&Arc<[T]>>) -> usize {
    let is_shared = other.is_some_and(|other| Arc::ptr_eq(own, other));
    if is_shared { 0 } else { ALLOCATION_HEADER_BYTES + size_of_val(&**own) }
}

impl<'a> BucketSlice<'a> {
    pub fn iter(self) -> impl Iterator<Item = (&'a Key, &'a Value)> {
        self.keys.iter().zip(self.values)
    }

    /// Splits entries whose keys share their first `depth` bits by the next bit.
    pub fn split_by_side(self, depth: usize) -> [Self; 2] {
        let index = self.keys.partition_point(|key| get_side(key, depth) == 0);
        let (keys, values) = (self.keys.split_at(index), self.values.split_at(index));
        [Self { keys: keys.0, values: values.0 }, Self { keys: keys.1, values: values.1 }]
    }
}
