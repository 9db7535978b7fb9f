//! Copy-on-write subtrees.
//!
//! The bottom levels are not materialized: a bucket holds up to [`BUCKET_CAPACITY`] sorted entries
//! and one cached digest. That trades a few compressions per write for a third of the memory.
//! A subtree's digest is stored in its parent, so each level is one allocation.

use alloc::sync::Arc;
use alloc::vec::Vec;
use std::sync::OnceLock;

use tovana_protocol::Digest;

use super::Entry;
use super::bucket::{ALLOCATION_HEADER_BYTES, BUCKET_CAPACITY, Bucket};
use super::entry::Value;
use super::item::{Item, fold_stubs, split_items};
use super::prefix::Prefix;
use crate::Key;
use crate::node::get_side;

const MIN_PARALLEL_BUILD_ENTRIES: usize = 1 << 14;
/// A write hashes one branch for each stub of its bucket.
pub(super) const MAX_BUCKET_STUBS: usize = 128;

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
        Self::new(Content::Branch(Arc::new(if entries.len() < MIN_PARALLEL_BUILD_ENTRIES {
            [build_left(), build_right()]
        } else {
            rayon::join(build_left, build_right).into()
        })))
    }

    /// All of `items` are under `prefix`.
    pub fn from_items(items: &[Item], prefix: Prefix) -> Self {
        let mut folded = Vec::with_capacity(items.len());
        fold_stubs(items, prefix, &mut folded);
        Self::from_folded_items(&folded, prefix.depth)
    }

    fn from_folded_items(items: &[Item], depth: usize) -> Self {
        let resident_count = items.iter().filter_map(Item::get_resident).count();
        if resident_count <= BUCKET_CAPACITY && items.len() - resident_count <= MAX_BUCKET_STUBS {
            return Self::new(Content::Bucket(Bucket::from_items(items, depth)));
        }
        let halves = split_items(items, depth);
        Self::new(Content::Branch(halves.map(|it| Self::from_folded_items(it, depth + 1)).into()))
    }

    /// Returns the parent of `children`, which is a bucket if they hold few entries.
    pub fn join(children: [Self; 2], prefix: Prefix) -> Self {
        let bucket = concatenate_buckets(&children, &prefix.start, prefix.depth);
        Self::new(bucket.unwrap_or_else(|| Content::Branch(children.into())))
    }

    /// Finds a resident entry in a subtree at `depth`.
    #[inline]
    pub fn find_value(&self, key: &Key, mut depth: usize) -> Option<&Value> {
        let mut subtree = self;
        loop {
            match &subtree.content {
                Content::Branch(children) => subtree = &children[get_side(key, depth)],
                Content::Bucket(bucket) => return bucket.find_value(key),
            }
            depth += 1;
        }
    }

    /// Returns the position of the stub on the path of `key`, in a subtree at `depth`.
    pub fn find_stub(&self, key: &Key, depth: usize) -> Option<Prefix> {
        match &self.content {
            Content::Branch(children) => children[get_side(key, depth)].find_stub(key, depth + 1),
            Content::Bucket(bucket) if bucket.find_value(key).is_some() => None,
            Content::Bucket(bucket) => bucket.get_shape()?.find_stub(key, depth),
        }
    }

    /// Lists the buckets in ascending order of key.
    pub fn list_buckets(&self) -> impl Iterator<Item = &Bucket> {
        let mut stack = alloc::vec![self];
        core::iter::from_fn(move || {
            loop {
                match &stack.pop()?.content {
                    Content::Bucket(bucket) => return Some(bucket),
                    Content::Branch(children) => stack.extend(children.iter().rev()),
                }
            }
        })
    }

    /// Returns the node of `prefix` below this root, or the bucket that contains it.
    pub fn descend_to(&self, prefix: &Prefix) -> (&Self, usize) {
        let (mut subtree, mut depth) = (self, 0);
        while let (true, Content::Branch(children)) = (depth < prefix.depth, &subtree.content) {
            (subtree, depth) = (&children[get_side(&prefix.start, depth)], depth + 1);
        }
        (subtree, depth)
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
    /// in `other`, if they are equal. If either tree `has_stubs`, equal digests do not imply that
    /// the same entries are resident, so only buckets are compared.
    pub fn share_nodes(&mut self, other: &Self, has_stubs: bool) {
        let is_equal = self.is_hashed() && self.digest == other.digest;
        if is_equal && !has_stubs {
            self.content = other.content.clone();
            return;
        }
        match (&mut self.content, &other.content) {
            (Content::Branch(children), Content::Branch(other_children)) => {
                for (child, other) in Arc::make_mut(children).iter_mut().zip(&**other_children) {
                    child.share_nodes(other, has_stubs);
                }
            }
            (Content::Bucket(own), Content::Bucket(other)) if own.keys == other.keys => {
                own.keys = Arc::clone(&other.keys);
                if is_equal {
                    own.values = Arc::clone(&other.values);
                }
            }
            _ => {}
        }
    }

    fn get_child(&self, side: usize) -> Option<&Self> {
        match &self.content {
            Content::Bucket(_) => None,
            Content::Branch(children) => Some(&children[side]),
        }
    }
}

/// Returns one bucket for both `children`, if it would be at most half full. Their parent is at
/// `depth` on the path of `key`.
#[inline]
pub(super) fn concatenate_buckets(
    children: &[Subtree; 2],
    key: &Key,
    depth: usize,
) -> Option<Content> {
    match children.each_ref().map(|child| &child.content) {
        [Content::Bucket(left), Content::Bucket(right)]
            if left.len() + right.len() <= BUCKET_CAPACITY / 2
                && left.keys.len() + right.keys.len() <= MAX_BUCKET_STUBS / 2 =>
        {
            let prefix = Prefix::new(key, depth);
            let [left_prefix, right_prefix] = prefix.get_children();
            let items = [left.list_items(left_prefix), right.list_items(right_prefix)].concat();
            Some(Subtree::from_items(&items, prefix).content)
        }
        _ => None,
    }
}

/// Splits `items`, whose ascending keys share their first `depth` bits, by the next bit.
pub(super) fn split_by_side<T>(items: &[T], depth: usize, get_key: fn(&T) -> &Key) -> [&[T]; 2] {
    items.split_at(items.partition_point(|item| get_side(get_key(item), depth) == 0)).into()
}
