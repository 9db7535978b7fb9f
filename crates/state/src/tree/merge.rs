//! Applies sorted writes to a subtree. Each node is copied at most once, and only if it is shared.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::{Add, Sub};

use super::bucket::{BUCKET_CAPACITY, Bucket};
use super::cold::ColdView;
use super::entry::{Entry, Value};
use super::item::{Item, fold_stubs};
use super::prefetch::{prefetch_paths, prefetch_reference_count};
use super::prefix::Prefix;
use super::subtree::{Content, MAX_BUCKET_STUBS, Subtree, concatenate_buckets, split_by_side};
use super::to_sort_key;
use crate::Key;

/// The paths of this many writes fit in a core's cache together.
const WRITES_PER_JOB: usize = 128;
/// With fewer writes, waking another thread costs more than it saves.
const MIN_PARALLEL_WRITES: usize = 512;

/// A key, and its new value or `None` to remove it.
pub(super) type Write = (Key, Option<Value>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// Each job hashes its nodes while they are in the cache.
    EagerHashing,
    /// Leaves the nodes unhashed, because more writes will follow.
    LazyHashing,
    /// Each write has no value, and replaces a resident entry with a stub. No digest changes.
    Eviction,
}

/// A number of entries, or a change in it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counts {
    pub resident: i64,
    pub cold: i64,
}

pub(super) struct Merge<'a> {
    pub mode: Mode,
    pub cold: &'a ColdView,
}

impl Add for Counts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { resident: self.resident + other.resident, cold: self.cold + other.cold }
    }
}

impl Sub for Counts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { resident: self.resident - other.resident, cold: self.cold - other.cold }
    }
}

impl Counts {
    pub fn from_items(items: &[Item]) -> Self {
        let resident = items.iter().filter_map(Item::get_resident).count() as i64;
        Self {
            resident,
            cold: items.iter().map(Item::count_entries).sum::<u64>() as i64 - resident,
        }
    }
}

impl Merge<'_> {
    /// `writes` have strictly ascending keys.
    pub fn apply_writes(&self, subtree: &mut Subtree, writes: &[Write], depth: usize) -> Counts {
        if writes.len() <= WRITES_PER_JOB {
            let keys = writes.iter().map(|(key, _)| key);
            // Copying a branch updates the reference count of the child that stays shared.
            prefetch_paths(subtree, depth, keys.clone(), prefetch_reference_count);
            self.cold.prefetch_stubs(keys.filter_map(|key| subtree.find_stub(key, depth)));
            let change = self.apply_serially(subtree, writes, depth);
            if self.mode == Mode::EagerHashing {
                subtree.compute_digest(depth);
            }
            return change;
        }
        let merge_children =
            |[left, right]: &mut [Subtree; 2], [left_writes, right_writes]: [&[Write]; 2]| {
                let mut merge_left = || self.apply_writes(left, left_writes, depth + 1);
                let mut merge_right = || self.apply_writes(right, right_writes, depth + 1);
                if writes.len() < MIN_PARALLEL_WRITES {
                    return merge_left() + merge_right();
                }
                let (left_change, right_change) = rayon::join(merge_left, merge_right);
                left_change + right_change
            };
        let change = self.apply_with(subtree, writes, depth, merge_children);
        // A child that earlier writes left unhashed is hashed later, in parallel.
        if matches!(&subtree.content, Content::Branch(it) if it.iter().all(Subtree::is_hashed)) {
            subtree.compute_digest(depth);
        }
        change
    }

    pub fn apply_serially(&self, subtree: &mut Subtree, writes: &[Write], depth: usize) -> Counts {
        self.apply_with(subtree, writes, depth, |[left, right], [left_writes, right_writes]| {
            self.apply_serially(left, left_writes, depth + 1)
                + self.apply_serially(right, right_writes, depth + 1)
        })
    }

    fn apply_with(
        &self,
        subtree: &mut Subtree,
        writes: &[Write],
        depth: usize,
        merge_children: impl FnOnce(&mut [Subtree; 2], [&[Write]; 2]) -> Counts,
    ) -> Counts {
        let Some((first_key, _)) = writes.first() else { return Counts::default() };
        if self.mode != Mode::Eviction {
            subtree.digest.take();
        }
        match &mut subtree.content {
            Content::Branch(children) => {
                let children = Arc::make_mut(children);
                let change = merge_children(children, split_by_side(writes, depth, |(key, _)| key));
                if let Some(bucket) = concatenate_buckets(children, first_key, depth) {
                    subtree.content = bucket;
                }
                change
            }
            Content::Bucket(bucket) => {
                let applied_count = bucket.overwrite_values(writes);
                if applied_count == writes.len() {
                    return Counts::default();
                }
                let prefix = Prefix::new(first_key, depth);
                let (rebuilt, change) =
                    self.rebuild_bucket(bucket, &writes[applied_count..], prefix);
                subtree.content = rebuilt.content;
                change
            }
        }
    }

    fn rebuild_bucket(
        &self,
        bucket: &Bucket,
        writes: &[Write],
        prefix: Prefix,
    ) -> (Subtree, Counts) {
        if bucket.get_shape().is_none() && self.mode != Mode::Eviction {
            let merged = bucket.merge_entries(writes);
            let resident = merged.len() as i64 - bucket.len() as i64;
            return (Subtree::build(&merged, prefix.depth), Counts { resident, cold: 0 });
        }
        if let Some(result) = self.insert_entries(bucket, writes, prefix) {
            return result;
        }
        let (merged, change) = self.merge_items(bucket.list_items(prefix), writes);
        (Subtree::from_items(&merged, prefix), change)
    }

    /// Visits only the paths of `writes`. Returns `None` unless the writes remove
    /// nothing, and the bucket has room for them.
    fn insert_entries(
        &self,
        bucket: &Bucket,
        writes: &[Write],
        prefix: Prefix,
    ) -> Option<(Subtree, Counts)> {
        let shape = bucket.get_shape().filter(|shape| shape.count_stubs() < MAX_BUCKET_STUBS)?;
        let has_room = bucket.len() + writes.len() <= BUCKET_CAPACITY;
        if !has_room || writes.iter().any(|(_, value)| value.is_none()) {
            return None;
        }
        let (keys, values): (Vec<_>, Vec<_>) =
            bucket.merge_entries(writes).into_iter().map(|entry| (entry.key, entry.value)).unzip();
        let mut change = Counts::default();
        let merge_node = |item: Option<Item>, writes: &[Write], prefix, folded: &mut Vec<Item>| {
            let (merged, node_change) = self.merge_items(Vec::from_iter(item), writes);
            change = change + node_change;
            fold_stubs(&merged, prefix, folded);
        };
        let keys =
            shape.insert_entries(bucket.as_slice(), (&keys, writes), prefix.depth, merge_node);
        Some((Subtree::new(Content::Bucket(Bucket { keys, values: values.into() })), change))
    }

    fn merge_items(&self, mut remaining: Vec<Item>, writes: &[Write]) -> (Vec<Item>, Counts) {
        let old_counts = Counts::from_items(&remaining);
        let mut merged = Vec::with_capacity(2 * remaining.len() + writes.len());
        // The next item is the last, so that an opened stub's entries can take its position.
        remaining.reverse();
        for (key, value) in writes {
            let mut previous = None;
            while let Some(item) =
                remaining.pop_if(|it| to_sort_key(it.get_start()) <= to_sort_key(key))
            {
                match item {
                    Item::Resident(entry) if entry.key == *key => previous = Some(entry),
                    Item::Stub(stub) if stub.prefix == Prefix::from_key(key) => {}
                    Item::Stub(stub) if stub.prefix.contains(key) => {
                        if value.is_none() && !self.cold.may_contain(key) {
                            remaining.push(item);
                            break;
                        }
                        remaining.extend(self.cold.split_stub(&stub).into_iter().rev());
                    }
                    item => merged.push(item),
                }
            }
            merged.extend(match self.mode {
                Mode::Eviction => previous.as_ref().map(Item::from_cold_entry),
                _ => value.clone().map(|value| Item::Resident(Entry { key: *key, value })),
            });
        }
        merged.extend(remaining.into_iter().rev());
        let change = Counts::from_items(&merged) - old_counts;
        (merged, change)
    }
}
