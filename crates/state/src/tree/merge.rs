//! Applies sorted writes to a subtree. Each node is copied at most once, and only if it is shared.

use alloc::sync::Arc;

use super::entry::Value;
use super::hashing::NodeRef;
use super::prefetch::{prefetch_paths, prefetch_reference_count};
use super::subtree::{Content, Subtree, concatenate_buckets, split_by_side};
use crate::Key;

/// The paths of this many writes fit in a core's cache together.
const WRITES_PER_JOB: usize = 128;
/// With fewer writes, waking another thread costs more than it saves.
const MIN_PARALLEL_WRITES: usize = 512;

/// A key, and its new value or `None` to remove it.
pub(super) type Write = (Key, Option<Value>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hashing {
    /// Each job hashes its nodes while they are in the cache.
    Eager,
    /// Leaves the nodes unhashed, because more writes will follow.
    Lazy,
}

/// `writes` have strictly ascending keys. Returns the change in the number of entries.
pub(super) fn merge_writes(
    subtree: &mut Subtree,
    writes: &[Write],
    depth: usize,
    hashing: Hashing,
) -> i64 {
    if writes.len() <= WRITES_PER_JOB {
        // Copying a branch updates the reference count of the child that stays shared.
        prefetch_paths(subtree, depth, writes.iter().map(|(key, _)| key), prefetch_reference_count);
        let change = merge_serially(subtree, writes, depth);
        if hashing == Hashing::Eager {
            NodeRef::new(subtree, depth).compute_digest();
        }
        return change;
    }
    merge_with(subtree, writes, depth, |[left, right], [left_writes, right_writes]| {
        let mut merge_left = || merge_writes(left, left_writes, depth + 1, hashing);
        let mut merge_right = || merge_writes(right, right_writes, depth + 1, hashing);
        if writes.len() < MIN_PARALLEL_WRITES {
            return merge_left() + merge_right();
        }
        let (left_change, right_change) = rayon::join(merge_left, merge_right);
        left_change + right_change
    })
}

pub(super) fn merge_serially(subtree: &mut Subtree, writes: &[Write], depth: usize) -> i64 {
    merge_with(subtree, writes, depth, |[left, right], [left_writes, right_writes]| {
        merge_serially(left, left_writes, depth + 1)
            + merge_serially(right, right_writes, depth + 1)
    })
}

fn merge_with(
    subtree: &mut Subtree,
    writes: &[Write],
    depth: usize,
    merge_children: impl FnOnce(&mut [Subtree; 2], [&[Write]; 2]) -> i64,
) -> i64 {
    if writes.is_empty() {
        return 0;
    }
    subtree.digest.take();
    match &mut subtree.content {
        Content::Branch(children) => {
            let children = Arc::make_mut(children);
            let change = merge_children(children, split_by_side(writes, depth, |(key, _)| key));
            if let Some(bucket) = concatenate_buckets(children) {
                subtree.content = bucket;
            }
            change
        }
        Content::Bucket(bucket) => {
            let applied_count = bucket.overwrite_values(writes);
            if applied_count == writes.len() {
                return 0;
            }
            let merged = bucket.merge_entries(&writes[applied_count..]);
            let change = merged.len() as i64 - bucket.len() as i64;
            *subtree = Subtree::build(&merged, depth);
            change
        }
    }
}
