//! Copy-on-write subtrees.
//!
//! The bottom levels are not materialized: a bucket holds up to [`BUCKET_CAPACITY`] sorted entries
//! and one cached digest. That trades a few compressions per write for a third of the memory.
//! A subtree's digest is stored in its parent, so each level is one allocation.

use alloc::sync::Arc;
use std::sync::OnceLock;

use tovana_protocol::Digest;

use super::Entry;
use super::bucket::{ALLOCATION_HEADER_BYTES, BUCKET_CAPACITY, Bucket};
use crate::Key;
use crate::node::get_side;

const MIN_PARALLEL_BUILD_ENTRIES: usize = 1 << 14;

#[derive(Clone)]
pub(super) struct Subtree {
    pub digest: OnceLock<Digest>,
    pub content: Content,
}

#[derive(Clone)]
pub(super) enum Content {
    Bucket(Bucket),
    /// Holds at least two entries.
    Branch(Arc<[Subtree; 2]>),
}

const _: () = assert!(ALLOCATION_HEADER_BYTES + size_of::<[Subtree; 2]>() == 160);

impl Subtree {
    pub fn new(content: Content) -> Self {
        Self { digest: OnceLock::new(), content }
    }

    /// `entries` have strictly ascending keys that share their first `depth` bits.
    pub fn build(entries: &[Entry], depth: usize) -> Self {
        if entries.len() <= BUCKET_CAPACITY {
            return Self::new(Content::Bucket(Bucket::from_entries(entries)));
        }
        let [build_left, build_right] = split_by_side(entries, depth, |entry| &entry.key)
            .map(|half| move || Self::build(half, depth + 1));
        Self::join(if entries.len() < MIN_PARALLEL_BUILD_ENTRIES {
            [build_left(), build_right()]
        } else {
            rayon::join(build_left, build_right).into()
        })
    }

    /// Returns the parent of `children`, which is a bucket if they hold few entries.
    pub fn join(children: [Self; 2]) -> Self {
        Self::new(
            concatenate_buckets(&children).unwrap_or_else(|| Content::Branch(children.into())),
        )
    }

    pub fn is_hashed(&self) -> bool {
        self.digest.get().is_some()
    }

    pub fn count_unshared_bytes(&self, other: Option<&Self>) -> usize {
        use Content::{Branch, Bucket};
        match (&self.content, other.map(|other| &other.content)) {
            (Bucket(own), Some(Bucket(other))) => own.count_unshared_bytes(Some(other)),
            (Bucket(own), _) => own.count_unshared_bytes(None),
            (Branch(own), Some(Branch(other))) if Arc::ptr_eq(own, other) => 0,
            (Branch(children), _) => {
                let count_side = |side: usize| {
                    children[side].count_unshared_bytes(other.and_then(|it| it.get_child(side)))
                };
                ALLOCATION_HEADER_BYTES + size_of_val(&**children) + count_side(0) + count_side(1)
            }
        }
    }

    /// Replaces each hashed subtree, and the keys of each bucket, with those at the same position
    /// in `other`, if they are equal.
    pub fn share_nodes(&mut self, other: &Self) {
        if self.is_hashed() && self.digest == other.digest {
            self.content = other.content.clone();
            return;
        }
        match (&mut self.content, &other.content) {
            (Content::Branch(children), Content::Branch(other_children)) => {
                for (child, other) in Arc::make_mut(children).iter_mut().zip(&**other_children) {
                    child.share_nodes(other);
                }
            }
            (Content::Bucket(own), Content::Bucket(other)) if own.keys == other.keys => {
                own.keys = Arc::clone(&other.keys);
            }
            _ => {}
        }
    }

    pub fn get_child(&self, side: usize) -> Option<&Self> {
        match &self.content {
            Content::Bucket(_) => None,
            Content::Branch(children) => Some(&children[side]),
        }
    }
}

/// Returns one bucket for both `children`, if it would be at most half full.
pub(super) fn concatenate_buckets(children: &[Subtree; 2]) -> Option<Content> {
    match children.each_ref().map(|child| &child.content) {
        [Content::Bucket(left), Content::Bucket(right)]
            if left.len() + right.len() <= BUCKET_CAPACITY / 2 =>
        {
            Some(Content::Bucket(left.concatenate(right)))
        }
        _ => None,
    }
}

/// Splits `items`, whose ascending keys share their first `depth` bits, by the next bit.
pub(super) fn split_by_side<T>(items: &[T], depth: usize, get_key: fn(&T) -> &Key) -> [&[T]; 2] {
    items.split_at(items.partition_point(|item| get_side(get_key(item), depth) == 0)).into()
}
