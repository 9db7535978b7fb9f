//! The Merkle nodes of a bucket that has stubs, packed into blocks of 32 bytes.
//!
//! The blocks hold the number of nodes (2 bytes), one tag for each node in breadth-first order, and
//! then the digest of each stub in the same order. In that order, consecutive compressions are
//! independent, so the processor overlaps them.

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use tovana_protocol::Digest;

use super::bucket::{BUCKET_CAPACITY, BucketSlice};
use super::item::{Item, Stub, split_items};
use super::merge::Write;
use super::prefix::Prefix;
use super::subtree::{MAX_BUCKET_STUBS, split_by_side};
use crate::Key;
use crate::node::{encode_branch, get_side};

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

/// Writes the nodes of a shape in breadth-first order.
struct Encoder<'a> {
    resident_keys: &'a [Key],
    tags: Vec<u8>,
    stub_digests: Vec<Digest>,
}

/// What a node of a new shape is made from.
enum Source<'a> {
    /// The node at an index of the old shape, and the writes below it.
    Node(usize, &'a [Write]),
    /// A range of the items that have replaced old nodes.
    Items(Range<usize>),
}

/// Returns `resident_keys`, followed by the blocks of `items`, whose stubs are folded for `depth`.
pub(super) fn encode_shape(resident_keys: &[Key], items: &[Item], depth: usize) -> Arc<[Key]> {
    let (mut encoder, mut queue) = (Encoder::new(resident_keys), VecDeque::from([(items, depth)]));
    while let Some((items, depth)) = queue.pop_front() {
        if !encoder.push_items(items) {
            queue.extend(split_items(items, depth).map(|half| (half, depth + 1)));
        }
    }
    encoder.finish()
}

impl<'a> Encoder<'a> {
    fn new(resident_keys: &'a [Key]) -> Self {
        let mut tags = Vec::with_capacity(3 * MAX_BUCKET_STUBS);
        tags.resize(COUNT_BYTES, 0);
        Self { resident_keys, tags, stub_digests: Vec::with_capacity(MAX_BUCKET_STUBS) }
    }

    fn push_resident(&mut self, key: &Key) {
        self.tags.push(self.resident_keys.iter().take_while(|other| *other != key).count() as u8);
    }

    fn push_stub(&mut self, digest: Digest, tag: u8) {
        self.stub_digests.push(digest);
        self.tags.push(tag);
    }

    /// Returns `false` for a branch, whose children must follow.
    fn push_items(&mut self, items: &[Item]) -> bool {
        match items {
            [] => self.tags.push(EMPTY_TAG),
            [Item::Resident(entry)] => self.push_resident(&entry.key),
            [Item::Stub(stub)] => self.push_stub(stub.digest, BRANCH_TAG + stub.entry_count),
            _ => self.tags.push(BRANCH_TAG),
        }
        items.len() <= 1
    }

    fn finish(mut self) -> Arc<[Key]> {
        // Each path of up to 512 nodes ends in two items, and a bucket has under 256 of them.
        let node_count = u16::try_from(self.tags.len() - COUNT_BYTES).expect("a bucket is small");
        self.tags[..COUNT_BYTES].copy_from_slice(&node_count.to_le_bytes());
        self.tags.resize(self.tags.len().next_multiple_of(BLOCK_BYTES), 0);
        let tag_blocks = self.tags.as_chunks().0.iter().copied().map(Digest);
        self.resident_keys.iter().copied().chain(tag_blocks).chain(self.stub_digests).collect()
    }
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

    /// Returns, for each node, the index of its left child if it is a branch, or that of its digest if
    /// it is a stub.
    fn list_links(&self) -> Vec<usize> {
        let (mut child_index, mut stub_index) = (1, 0);
        let take_link = |index| {
            let tag = self.get_tag(index);
            let link = if tag == BRANCH_TAG { child_index } else { stub_index };
            child_index += 2 * usize::from(tag == BRANCH_TAG);
            stub_index += usize::from(tag > BRANCH_TAG);
            link
        };
        (0..self.node_count).map(take_link).collect()
    }

    pub fn count_stubs(&self) -> usize {
        self.stub_digests.len()
    }

    /// Returns the position of the stub on the path of `key`, in a bucket at `depth`.
    pub fn find_stub(&self, key: &Key, mut depth: usize) -> Option<Prefix> {
        let (links, mut index) = (self.list_links(), 0);
        while self.get_tag(index) == BRANCH_TAG {
            (index, depth) = (links[index] + get_side(key, depth), depth + 1);
        }
        (self.get_tag(index) > BRANCH_TAG).then(|| Prefix::new(key, depth))
    }

    /// As [`encode_shape`], after `writes` that remove nothing. It copies the nodes that they do not
    /// reach, and lets `merge_node` append the folded items that replace each of the others.
    pub fn insert_entries(
        &self,
        residents: BucketSlice,
        (resident_keys, writes): (&[Key], &[Write]),
        depth: usize,
        mut merge_node: impl FnMut(Option<Item>, &[Write], Prefix, &mut Vec<Item>),
    ) -> Arc<[Key]> {
        let (links, mut encoder, mut items) =
            (self.list_links(), Encoder::new(resident_keys), Vec::new());
        let mut queue = VecDeque::with_capacity(MAX_BUCKET_STUBS);
        queue.push_back((Source::Node(0, writes), depth));
        while let Some((source, depth)) = queue.pop_front() {
            let (index, writes) = match source {
                Source::Node(index, writes) => (index, writes),
                Source::Items(range) => {
                    if !encoder.push_items(&items[range.clone()]) {
                        let middle =
                            range.start + split_items(&items[range.clone()], depth)[0].len();
                        let halves = [range.start..middle, middle..range.end];
                        queue.extend(halves.map(|half| (Source::Items(half), depth + 1)));
                    }
                    continue;
                }
            };
            match (self.get_tag(index), writes.first()) {
                (BRANCH_TAG, _) => {
                    encoder.tags.push(BRANCH_TAG);
                    let [left, right] = split_by_side(writes, depth, |(key, _)| key);
                    queue.push_back((Source::Node(links[index], left), depth + 1));
                    queue.push_back((Source::Node(links[index] + 1, right), depth + 1));
                }
                (tag @ ..EMPTY_TAG, None) => {
                    encoder.push_resident(&residents.keys[usize::from(tag)])
                }
                (EMPTY_TAG, None) => encoder.tags.push(EMPTY_TAG),
                (tag, None) => encoder.push_stub(self.stub_digests[links[index]], tag),
                (tag, Some((key, _))) => {
                    let (prefix, start) = (Prefix::new(key, depth), items.len());
                    let item = match tag {
                        ..EMPTY_TAG => residents.list_entries().nth(tag.into()).map(Item::Resident),
                        EMPTY_TAG => None,
                        _ => {
                            let digest = self.stub_digests[links[index]];
                            Some(Item::Stub(Stub { prefix, digest, entry_count: tag - BRANCH_TAG }))
                        }
                    };
                    merge_node(item, writes, prefix, &mut items);
                    queue.push_front((Source::Items(start..items.len()), depth));
                }
            }
        }
        encoder.finish()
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
