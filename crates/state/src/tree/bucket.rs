//! The sorted entries at the bottom of the tree.
//!
//! Keys and values are separate allocations. Nearly every write replaces a value, so the versions
//! of a tree share their keys, which are half of its memory (journal/state-memory.md).

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::entry::{Entry, Value};
use super::item::Item;
use super::merge::Write;
use super::prefix::Prefix;
use super::shape::{Shape, encode_shape};
use super::to_sort_key;
use crate::Key;

pub(super) const BUCKET_CAPACITY: usize = 16;
/// The two reference counts of an `Arc`.
pub(super) const ALLOCATION_HEADER_BYTES: usize = 2 * size_of::<usize>();

#[derive(Clone, Default)]
pub(super) struct Bucket {
    /// The strictly ascending key of each value, and then the blocks of the [`Shape`], if the bucket
    /// has stubs. Both change only with the set of resident keys, so one allocation holds them.
    pub keys: Arc<[Key]>,
    pub values: Arc<[Value]>,
}

/// The resident entries of a bucket.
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

    /// The stubs of `items` are folded for a node at `depth`.
    pub fn from_items(items: &[Item], depth: usize) -> Self {
        let residents = items.iter().filter_map(Item::get_resident);
        let keys: Vec<_> = residents.clone().map(|entry| entry.key).collect();
        let keys =
            if keys.len() < items.len() { encode_shape(&keys, items, depth) } else { keys.into() };
        Self { keys, values: residents.map(|entry| entry.value.clone()).collect() }
    }

    /// Returns the number of resident entries.
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn get_shape_blocks(&self) -> &[Key] {
        &self.keys[self.len()..]
    }

    pub fn get_shape(&self) -> Option<Shape<'_>> {
        Shape::parse(self.get_shape_blocks())
    }

    pub fn list_items(&self, prefix: Prefix) -> Vec<Item> {
        let mut items: Vec<_> = self.as_slice().list_entries().map(Item::Resident).collect();
        if let Some(shape) = self.get_shape() {
            shape.append_stubs(prefix, &mut items);
            items.sort_unstable_by_key(|item| to_sort_key(item.get_start()));
        }
        items
    }

    pub fn as_slice(&self) -> BucketSlice<'_> {
        BucketSlice { keys: &self.keys[..self.len()], values: &self.values }
    }

    pub fn find_value(&self, key: &Key) -> Option<&Value> {
        Some(&self.values[self.find_index(key)?])
    }

    /// A linear scan lets the processor fetch the cache lines concurrently.
    fn find_index(&self, key: &Key) -> Option<usize> {
        self.as_slice().keys.iter().position(|candidate| candidate == key)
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
        let mut entries = self.as_slice().list_entries().peekable();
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

    pub fn list_entries(self) -> impl Iterator<Item = Entry> {
        self.iter().map(|(key, value)| Entry { key: *key, value: value.clone() })
    }
}
