//! The digests of subtrees.

use alloc::vec::Vec;

use rayon::prelude::*;
use tovana_protocol::Digest;

use super::bucket_digest::compute_bucket_digest;
use super::subtree::{Content, Subtree};
use crate::node::encode_branch;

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
            subtree.compute_digest(PARALLEL_HASH_DEPTH);
        });
    }
    root.compute_digest(0)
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

impl Subtree {
    pub fn compute_digest(&self, depth: usize) -> Digest {
        *self.digest.get_or_init(|| match &self.content {
            Content::Bucket(bucket) => match bucket.get_shape() {
                None => compute_bucket_digest(bucket.as_slice(), depth),
                Some(shape) => shape.compute_digest(bucket.as_slice()),
            },
            Content::Branch(children) => {
                let digests = children.each_ref().map(|child| child.compute_digest(depth + 1));
                encode_branch(&digests).compress()
            }
        })
    }
}
