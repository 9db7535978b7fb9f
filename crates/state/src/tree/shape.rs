//! The Merkle nodes of a bucket that has stubs, packed into blocks of 32 bytes.
//!
//! The blocks hold the number of nodes (2 bytes), one tag for each node in breadth-first order, and
//! then the digest of each stub in the same order. In that order, consecutive compressions are
//! independent, so the processor overlaps them.

use alloc::vec;
use alloc::vec::Vec;

use tovana_protocol::Digest;

use super::bucket::{BUCKET_CAPACITY, BucketSlice};
use super::item::{Item, Stub, split_items};
use super::prefix::Prefix;
use crate::node::encode_branch;

/// A lower tag is the index of a resident entry.
const EMPTY_TAG: u8 = BUCKET_CAPACITY as u8;
/// A higher tag is a stub, and exceeds this one by its number of entries.
const BRANCH_TAG: u8 = EMPTY_TAG + 1;
const COUNT_BYTES: usize = 2;
const BLOCK_BYTES: usize = size_of::<Digest>();

pub(super) struct Shape<'a> {
    tag_blocks: &'a [Digest],
    node_count: usize,
    stub_digests: &'a [Digest],
}

/// Appends the blocks of `items`, whose stubs are folded for a node at `depth`.
pub(super) fn encode_shape(items: &[Item], depth: usize, blocks: &mut Vec<Digest>) {
    let (mut tags, mut stub_digests) = (vec![0; COUNT_BYTES], Vec::with_capacity(items.len()));
    let residents: Vec<_> = items.iter().filter_map(Item::get_resident).collect();
    let mut nodes = Vec::with_capacity(3 * items.len());
    nodes.push((items, depth));
    while let Some(&(items, depth)) = nodes.get(tags.len() - COUNT_BYTES) {
        tags.push(match items {
            [] => EMPTY_TAG,
            [Item::Resident(entry)] => {
                residents.iter().take_while(|other| !core::ptr::eq(**other, entry)).count() as u8
            }
            [Item::Stub(stub)] => {
                stub_digests.push(stub.digest);
                BRANCH_TAG + stub.entry_count
            }
            _ => {
                nodes.extend(split_items(items, depth).map(|half| (half, depth + 1)));
                BRANCH_TAG
            }
        });
    }
    // Only resident entries have long paths: 16 of them have fewer than 2^13 nodes.
    tags[..COUNT_BYTES].copy_from_slice(&(nodes.len() as u16).to_le_bytes());
    tags.resize(tags.len().next_multiple_of(BLOCK_BYTES), 0);
    blocks.extend(tags.as_chunks().0.iter().copied().map(Digest));
    blocks.extend(stub_digests);
}

impl<'a> Shape<'a> {
    /// Returns `None` for a bucket without stubs, which has no blocks.
    pub fn parse(blocks: &'a [Digest]) -> Option<Self> {
        let [low, high, ..] = blocks.first()?.0;
        let node_count = usize::from(u16::from_le_bytes([low, high]));
        let (tag_blocks, stub_digests) =
            blocks.split_at((COUNT_BYTES + node_count).div_ceil(BLOCK_BYTES));
        Some(Self { tag_blocks, node_count, stub_digests })
    }

    fn get_tag(&self, node_index: usize) -> u8 {
        let offset = COUNT_BYTES + node_index;
        self.tag_blocks[offset / BLOCK_BYTES].0[offset % BLOCK_BYTES]
    }

    pub fn count_cold_entries(&self) -> u64 {
        let counts =
            (0..self.node_count).map(|index| self.get_tag(index).saturating_sub(BRANCH_TAG));
        counts.map(u64::from).sum()
    }

    pub fn compute_digest(&self, residents: BucketSlice) -> Digest {
        let mut digests = vec![Digest::ZERO; self.node_count];
        let (mut child_index, mut stub_index) = (self.node_count, self.stub_digests.len());
        for index in (0..self.node_count).rev() {
            digests[index] = match self.get_tag(index) {
                tag @ ..EMPTY_TAG => {
                    let index = usize::from(tag);
                    residents.values[index].encode_leaf(&residents.keys[index]).compress()
                }
                EMPTY_TAG => continue,
                BRANCH_TAG => {
                    child_index -= 2;
                    encode_branch(&[digests[child_index], digests[child_index + 1]]).compress()
                }
                _ => {
                    stub_index -= 1;
                    self.stub_digests[stub_index]
                }
            };
        }
        digests[0]
    }

    pub fn append_stubs(&self, prefix: Prefix, items: &mut Vec<Item>) {
        items.reserve(self.stub_digests.len());
        let (mut prefixes, mut stub_index) = (Vec::with_capacity(self.node_count), 0);
        prefixes.push(prefix);
        for index in 0..self.node_count {
            let prefix = prefixes[index];
            match self.get_tag(index) {
                ..=EMPTY_TAG => {}
                BRANCH_TAG => prefixes.extend(prefix.get_children()),
                tag => {
                    let (digest, entry_count) = (self.stub_digests[stub_index], tag - BRANCH_TAG);
                    items.push(Item::Stub(Stub { prefix, digest, entry_count }));
                    stub_index += 1;
                }
            }
        }
    }
}
