//! Walks that overlap their cache misses.
//!
//! One path is a chain of dependent misses. Descending one level at a time for many paths makes
//! the misses of each level independent, so the processor overlaps them.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::hint::black_box;

use super::entry::Value;
use super::subtree::{Content, Subtree};
use crate::Key;
use crate::node::get_side;

/// The children of this many branches fit in a core's first-level cache together.
const BRANCHES_PER_RELEASE: usize = 32;

/// Loads the paths of `keys` below `subtree`, and calls `visit_sibling` beside each level.
pub(super) fn prefetch_paths<'a>(
    subtree: &Subtree,
    mut depth: usize,
    keys: impl Iterator<Item = &'a Key>,
    visit_sibling: impl Fn(&Subtree),
) {
    let mut paths: Vec<_> = keys.map(|key| (key, subtree)).collect();
    let mut buckets = Vec::with_capacity(paths.len());
    while !paths.is_empty() {
        paths.retain_mut(|(key, subtree)| match &subtree.content {
            Content::Branch(children) => {
                let side = get_side(key, depth);
                visit_sibling(&children[1 - side]);
                *subtree = &children[side];
                true
            }
            Content::Bucket(bucket) => {
                buckets.push(bucket);
                false
            }
        });
        depth += 1;
    }
    for bucket in buckets {
        black_box(bucket.as_slice().keys.iter().fold(0, |checksum, key| checksum ^ key.0[0]));
        prefetch_values(&bucket.values);
    }
}

/// A branch spans up to four cache lines, and moving its children reads them all.
#[inline]
fn prefetch_fields(subtree: &Subtree) {
    black_box((subtree.is_hashed(), matches!(subtree.content, Content::Branch(_))));
}

fn prefetch_values(values: &[Value]) {
    black_box(values.iter().filter(|value| matches!(value, Value::Long(_))).count());
}

/// An atomic update waits for its cache line alone, but plain loads overlap.
#[inline]
pub(super) fn prefetch_reference_count(subtree: &Subtree) {
    black_box(match &subtree.content {
        Content::Bucket(bucket) => {
            Arc::strong_count(&bucket.keys) ^ Arc::strong_count(&bucket.values)
        }
        Content::Branch(children) => Arc::strong_count(children),
    });
}

/// Drops `children`, and frees the nodes below them that no other tree shares.
pub(super) fn release_nodes(children: [Subtree; 2]) {
    let (mut stack, mut batch) = (vec![children], Vec::new());
    while !stack.is_empty() {
        batch.extend(stack.drain(stack.len().saturating_sub(BRANCHES_PER_RELEASE)..).flatten());
        batch.iter().for_each(prefetch_reference_count);
        for subtree in &batch {
            match &subtree.content {
                Content::Bucket(bucket) if Arc::strong_count(&bucket.values) == 1 => {
                    prefetch_values(&bucket.values);
                }
                Content::Branch(children) if Arc::strong_count(children) == 1 => {
                    children.iter().for_each(prefetch_fields);
                }
                _ => {}
            }
        }
        stack.extend(batch.drain(..).filter_map(|subtree| match subtree.content {
            Content::Bucket(_) => None,
            Content::Branch(children) => Arc::into_inner(children),
        }));
    }
}
