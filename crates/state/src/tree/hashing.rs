//! The Merkle nodes of a subtree, and their digests.

use alloc::vec::Vec;

use rayon::prelude::*;
use tovana_protocol::Digest;

use super::bucket::BucketSlice;
use super::bucket_digest::compute_bucket_digest;
use super::entry::Value;
use super::subtree::{Content, Subtree};
use crate::{Key, Preimage, node};

/// Subtrees at this depth are the unit of parallel hashing.
const PARALLEL_HASH_DEPTH: usize = 8;
/// With fewer changed subtrees, waking the thread pool costs more than it saves.
const MIN_PARALLEL_HASH_SUBTREES: usize = 224;

/// A job never waits for another one: a worker that steals while it initializes a digest could
/// take a job that needs the same digest, and deadlock.
pub(super) fn compute_root(root: &Subtree) -> Digest {
    let mut changed = Vec::new();
    collect_changed_subtrees(root, 0, &mut changed);
    if changed.len() >= MIN_PARALLEL_HASH_SUBTREES {
        changed.par_iter().for_each(|subtree| {
            NodeRef::new(subtree, PARALLEL_HASH_DEPTH).compute_digest();
        });
    }
    NodeRef::new(root, 0).compute_digest()
}

fn collect_changed_subtrees<'a>(
    subtree: &'a Subtree,
    depth: usize,
    changed: &mut Vec<&'a Subtree>,
) {
    if subtree.is_hashed() {
        return;
    }
    if depth == PARALLEL_HASH_DEPTH {
        changed.push(subtree);
    } else if let Content::Branch(children) = &subtree.content {
        for child in children.iter() {
            collect_changed_subtrees(child, depth + 1, changed);
        }
    }
}

/// A node of the Merkle tree, whether it is materialized or inside a bucket.
#[derive(Clone, Copy)]
pub(super) struct NodeRef<'a> {
    pub depth: usize,
    target: Target<'a>,
}

#[derive(Clone, Copy)]
enum Target<'a> {
    Subtree(&'a Subtree),
    Entries(BucketSlice<'a>),
}

pub(super) enum NodeKind<'a> {
    Empty,
    Leaf(&'a Key, &'a Value),
    Branch([NodeRef<'a>; 2]),
}

impl<'a> NodeRef<'a> {
    pub fn new(subtree: &'a Subtree, depth: usize) -> Self {
        Self { depth, target: Target::Subtree(subtree) }
    }

    pub fn get_kind(self) -> NodeKind<'a> {
        let depth = self.depth + 1;
        let entries = match self.target {
            Target::Entries(entries) => entries,
            Target::Subtree(subtree) => match &subtree.content {
                Content::Bucket(bucket) => bucket.as_slice(),
                Content::Branch(children) => {
                    return NodeKind::Branch(children.each_ref().map(|it| Self::new(it, depth)));
                }
            },
        };
        match entries.keys {
            [] => NodeKind::Empty,
            [key] => NodeKind::Leaf(key, &entries.values[0]),
            _ => NodeKind::Branch(
                (entries.split_by_side(self.depth))
                    .map(|half| Self { depth, target: Target::Entries(half) }),
            ),
        }
    }

    /// Lists the entries below this node, in ascending order of key.
    pub fn list_entries(self) -> impl Iterator<Item = (&'a Key, &'a Value)> {
        let mut stack = alloc::vec![self.target];
        let buckets = core::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Target::Entries(entries) => return Some(entries),
                    Target::Subtree(subtree) => match &subtree.content {
                        Content::Bucket(bucket) => return Some(bucket.as_slice()),
                        Content::Branch(children) => {
                            stack.extend(children.iter().rev().map(Target::Subtree));
                        }
                    },
                }
            }
        });
        buckets.flat_map(BucketSlice::iter)
    }

    /// Returns `None` for an empty subtree.
    pub fn compute_preimage(self) -> Option<Preimage> {
        match self.get_kind() {
            NodeKind::Empty => None,
            NodeKind::Leaf(key, value) => Some(value.encode_leaf(key)),
            NodeKind::Branch([left, right]) => {
                Some(node::encode_branch(&[left.compute_digest(), right.compute_digest()]))
            }
        }
    }

    pub fn compute_digest(self) -> Digest {
        match self.target {
            Target::Entries(entries) => compute_bucket_digest(entries, self.depth),
            Target::Subtree(subtree) => *subtree.digest.get_or_init(|| match &subtree.content {
                Content::Bucket(bucket) => compute_bucket_digest(bucket.as_slice(), self.depth),
                Content::Branch(children) => {
                    let hash_child = |child| Self::new(child, self.depth + 1).compute_digest();
                    node::encode_branch(&children.each_ref().map(hash_child)).compress()
                }
            }),
        }
    }
}
