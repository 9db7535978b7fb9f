//! The position of a node: the leading bits that all keys below it share.

use tovana_protocol::Digest;

use super::to_sort_key;
use crate::Key;
use crate::node::KEY_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Prefix {
    /// The lowest key with this prefix.
    pub start: Key,
    pub depth: usize,
}

impl Prefix {
    pub const ROOT: Self = Self { start: Digest::ZERO, depth: 0 };

    /// Returns the first `depth` bits of `key`.
    pub fn new(key: &Key, depth: usize) -> Self {
        let mut start = *key;
        if let [byte, rest @ ..] = &mut start.0[depth / 8..] {
            *byte &= !(u8::MAX >> (depth % 8));
            rest.fill(0);
        }
        Self { start, depth }
    }

    pub fn from_key(key: &Key) -> Self {
        Self { start: *key, depth: KEY_BITS }
    }

    /// Lists, in ascending order, the prefixes that split `total` units into parts of about
    /// `min_part` to twice that.
    pub fn partition_keys(total: u64, min_part: u64) -> impl Iterator<Item = Self> {
        let depth = (total / min_part).max(1).ilog2();
        (0..1u64 << depth).map(move |index| {
            let mut start = Digest::ZERO;
            start.0[..8].copy_from_slice(&index.unbounded_shl(u64::BITS - depth).to_be_bytes());
            Self { start, depth: depth as usize }
        })
    }

    pub fn get_children(self) -> [Self; 2] {
        let (mut right, depth) = (self.start, self.depth + 1);
        right.0[self.depth / 8] |= 0x80 >> (self.depth % 8);
        [Self { depth, ..self }, Self { start: right, depth }]
    }

    pub fn contains(&self, key: &Key) -> bool {
        count_common_bits(&self.start, key) >= self.depth
    }
}

pub(super) fn count_common_bits(left: &Key, right: &Key) -> usize {
    let (left, right) = (to_sort_key(left), to_sort_key(right));
    let count = match left.0 ^ right.0 {
        0 => u128::BITS + (left.1 ^ right.1).leading_zeros(),
        difference => difference.leading_zeros(),
    };
    count as usize
}
