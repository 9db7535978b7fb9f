//! Hashes a bucket one level at a time, from the leaves up.
//!
//! The processor overlaps independent compressions: they take 41 ns each, against 66 ns in a chain.

use tovana_protocol::Digest;

use super::bucket::{BUCKET_CAPACITY, BucketSlice};
use super::prefix::count_common_bits;
use crate::node::{encode_branch, get_side};

/// `entries` are a bucket without stubs at `top_depth`.
pub(super) fn compute_bucket_digest(entries: BucketSlice, top_depth: usize) -> Digest {
    // A node's digest and its number of entries are kept at the index of its first entry.
    let (mut digests, mut lengths) = ([Digest::ZERO; BUCKET_CAPACITY], [1; BUCKET_CAPACITY]);
    for (digest, (key, value)) in digests.iter_mut().zip(entries.iter()) {
        *digest = value.encode_leaf(key).compress();
    }
    // The depth of the branch between each entry and the next.
    let mut split_depths = [None; BUCKET_CAPACITY];
    for (split_depth, [left, right]) in split_depths.iter_mut().zip(entries.keys.array_windows()) {
        *split_depth = Some(count_common_bits(left, right));
    }
    let end_depth = split_depths.iter().flatten().max().map_or(0, |depth| depth + 1);
    for depth in (top_depth..end_depth).rev() {
        let mut index = 0;
        while index < entries.keys.len() {
            let next = index + lengths[index];
            if split_depths[next - 1] == Some(depth) {
                digests[index] = encode_branch(&[digests[index], digests[next]]).compress();
                lengths[index] += lengths[next];
            } else if lengths[index] > 1 {
                let mut children = [Digest::ZERO; 2];
                children[get_side(&entries.keys[index], depth)] = digests[index];
                digests[index] = encode_branch(&children).compress();
            }
            index += lengths[index];
        }
    }
    digests[0]
}
