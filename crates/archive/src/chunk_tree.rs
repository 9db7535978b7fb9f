//! The files of a log, and its Merkle tree.
//!
//! A chunk is an aligned run of segments whose length is a power of two, so it is one subtree of the
//! log. Each 64 chunks are listed in a file, each 64 such files in another, and so on. Only the
//! incomplete list of each depth stays with the owner.
//!
//! A chunk has up to two packs. One holds the segments and their digests, and is the same file for
//! every owner. The other holds rows that the owner attaches, such as headers.

use std::borrow::Cow;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Digest, Segment, encode, merkle};

use crate::pack::PackBuilder;
use crate::rows::push_rows;
use crate::{Archive, ArchiveError, PackId, Row};

const FANOUT_BITS: u32 = 6;
const FANOUT: u64 = 1 << FANOUT_BITS;
/// Bounds the time for which a repair delays the archiving of new chunks.
const COPIED_CHUNKS_PER_CALL: usize = 256;
/// The row of a segments pack that has the digests of its segments.
const DIGESTS_KEY: u64 = u64::MAX;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkTree {
    /// A chunk has `2^chunk_level` segments.
    chunk_level: u32,
    chunk_count: u64,
    /// For each depth, the nodes that no file lists yet. Those of depth 0 are chunks.
    open_lists: Vec<Vec<Node>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Node {
    /// The Merkle root of its segments.
    root: Digest,
    /// The rows of a chunk, or else the list of the node's children.
    pack: PackId,
    segments: Option<PackId>,
}

/// Returns the root of a log of `segment_count` segments. `read_node` gets the level and the index of
/// each of its largest complete subtrees, and of no other.
pub fn join_peaks<E>(
    segment_count: u64,
    mut read_node: impl FnMut(u32, u64) -> Result<Digest, E>,
) -> Result<Digest, E> {
    let mut root = None;
    for level in (0..u64::BITS).filter(|level| (segment_count >> level) & 1 == 1) {
        let peak = read_node(level, (segment_count >> level) - 1)?;
        root = Some(root.map_or(peak, |right| merkle::hash_node(&peak, &right)));
    }
    Ok(root.unwrap_or(Digest::ZERO))
}

impl ChunkTree {
    pub fn new(archive: &Archive) -> Self {
        let chunk_level = archive.get_config().chunk_segments.ilog2();
        Self { chunk_level, chunk_count: 0, open_lists: Vec::new() }
    }

    pub fn count_segments(&self) -> u64 {
        self.chunk_count << self.chunk_level
    }

    pub fn count_chunks(&self) -> u64 {
        self.chunk_count
    }

    pub fn get_chunk_index(&self, segment_index: u64) -> u64 {
        segment_index >> self.chunk_level
    }

    pub fn get_chunk_range(&self, chunk_index: u64) -> Range<u64> {
        chunk_index << self.chunk_level..(chunk_index + 1) << self.chunk_level
    }

    /// Returns the segments of the chunk that is appended next.
    pub fn get_next_range(&self) -> Range<u64> {
        self.get_chunk_range(self.chunk_count)
    }

    /// Archives the `segments` of [`Self::get_next_range`], with their `digests` and the owner's
    /// `rows`. Returns the longer tree, once every file has been read back from every copy.
    pub fn append_segments(
        &self,
        archive: &Archive,
        segments: impl IntoIterator<Item = Vec<u8>>,
        digests: &[Digest],
        rows: Vec<Row>,
    ) -> Result<Self, ArchiveError> {
        assert_eq!(digests.len() as u64, 1 << self.chunk_level);
        let mut builder = PackBuilder::new(Vec::new());
        push_rows(&mut builder, self.get_next_range().zip(segments));
        push_rows(&mut builder, [(DIGESTS_KEY, encode(&digests))]);
        let (segments, pack) = (Some(archive.write_pack(builder)?), archive.write_rows(rows)?);
        self.append_node(archive, Node { root: merkle::compute_root(digests), pack, segments })
    }

    /// As [`Self::append_segments`], for an owner that keeps no segments and proves none.
    pub fn append_rows(&self, archive: &Archive, rows: Vec<Row>) -> Result<Self, ArchiveError> {
        let pack = archive.write_rows(rows)?;
        self.append_node(archive, Node { root: Digest::ZERO, pack, segments: None })
    }

    /// Returns the pack with the owner's rows of the chunk that has `segment_index`.
    pub fn find_rows(&self, archive: &Archive, segment_index: u64) -> Result<PackId, ArchiveError> {
        Ok(self.find_chunk(archive, segment_index)?.pack)
    }

    pub fn read_segment(&self, archive: &Archive, index: u64) -> Result<Segment, ArchiveError> {
        self.read_segments_row(archive, index, index)
    }

    /// Returns the root of the subtree of `2^level` segments with this `index` in its level.
    pub fn read_merkle_node(
        &self,
        archive: &Archive,
        level: u32,
        index: u64,
    ) -> Result<Digest, ArchiveError> {
        let last_index = ((index + 1) << level) - 1;
        if last_index >= self.count_segments() {
            return Err(ArchiveError::NotArchived(last_index));
        }
        let (digests, height): (Vec<Digest>, _) = match level.checked_sub(self.chunk_level) {
            None => (self.read_segments_row(archive, last_index, DIGESTS_KEY)?, level),
            Some(height) => {
                let (depth, height) = (height / FANOUT_BITS, height % FANOUT_BITS);
                let siblings = self.list_siblings(archive, depth, index << height)?;
                (siblings.iter().map(|node| node.root).collect(), height)
            }
        };
        let list_length = if level < self.chunk_level { 1 << self.chunk_level } else { FANOUT };
        let start = ((index << height) % list_length) as usize;
        Ok(merkle::compute_root(&digests[start..start + (1 << height)]))
    }

    /// Proves segment `index` against the root of the first `segment_count` segments.
    pub fn prove_segment(
        &self,
        archive: &Archive,
        index: u64,
        segment_count: u64,
    ) -> Result<merkle::Proof, ArchiveError> {
        let mut result = Ok(());
        let proof = merkle::Proof::build(index, segment_count, &mut |level, index| {
            let node = result.clone().and_then(|()| self.read_merkle_node(archive, level, index));
            node.map_err(|error| result = Err(error)).unwrap_or(Digest::ZERO)
        });
        result.map(|()| proof)
    }

    /// Returns the root of the first `segment_count` segments.
    pub fn compute_root(
        &self,
        archive: &Archive,
        segment_count: u64,
    ) -> Result<Digest, ArchiveError> {
        join_peaks(segment_count, |level, index| self.read_merkle_node(archive, level, index))
    }

    /// Lists the files of a chunk, and the lists that begin with it. So the chunks together name
    /// every file.
    pub fn list_packs(
        &self,
        archive: &Archive,
        chunk_index: u64,
    ) -> Result<Vec<PackId>, ArchiveError> {
        let (mut packs, mut index) = (Vec::new(), chunk_index);
        for depth in (0..).take_while(|depth| *depth < self.open_lists.len() as u32) {
            if index < self.count_nodes(depth) {
                let node = self.find_node(archive, depth, index)?;
                packs.extend(node.segments.into_iter().chain([node.pack]));
            }
            if !index.is_multiple_of(FANOUT) {
                break;
            }
            index /= FANOUT;
        }
        Ok(packs)
    }

    /// Starts a repair of this tree. See [`Self::copy_next_chunks`].
    #[must_use]
    pub fn to_empty(&self) -> Self {
        Self { chunk_level: self.chunk_level, chunk_count: 0, open_lists: Vec::new() }
    }

    /// Appends some chunks of `source` that still have their files. Returns whether no location has
    /// the next one, whose data the owner must then get from a peer and append.
    pub fn copy_next_chunks(
        &mut self,
        archive: &Archive,
        source: &Self,
    ) -> Result<bool, ArchiveError> {
        for index in (self.chunk_count..source.chunk_count).take(COPIED_CHUNKS_PER_CALL) {
            let result = source.find_node(archive, 0, index).and_then(|node| {
                let mut packs = node.segments.into_iter().chain([node.pack]);
                packs.try_for_each(|pack| archive.complete_pack(pack)).map(|()| node)
            });
            // A listed location without even the first chunk may be an empty mount point.
            let is_mounted = index > 0 || archive.get_config().locations.is_empty();
            match result {
                Err(error) if error.is_absent() && is_mounted => return Ok(true),
                result => *self = self.append_node(archive, result?)?,
            }
        }
        Ok(false)
    }

    fn append_node(&self, archive: &Archive, mut node: Node) -> Result<Self, ArchiveError> {
        let mut tree = Self { chunk_count: self.chunk_count + 1, ..self.clone() };
        for list in &mut tree.open_lists {
            list.push(node);
            if (list.len() as u64) < FANOUT {
                return Ok(tree);
            }
            let children = std::mem::take(list);
            let roots: Vec<_> = children.iter().map(|child| child.root).collect();
            let pack = archive.write_value(Vec::new(), &children)?;
            node = Node { root: merkle::compute_root(&roots), pack, segments: None };
        }
        tree.open_lists.push(vec![node]);
        Ok(tree)
    }

    fn read_segments_row<T: BorshDeserialize>(
        &self,
        archive: &Archive,
        segment_index: u64,
        key: u64,
    ) -> Result<T, ArchiveError> {
        let pack = self.find_chunk(archive, segment_index)?.segments;
        let pack = pack.ok_or(ArchiveError::NotArchived(segment_index))?;
        archive.read_row(pack, key)?.ok_or(ArchiveError::Format(pack))
    }

    fn find_chunk(&self, archive: &Archive, segment_index: u64) -> Result<Node, ArchiveError> {
        if segment_index >= self.count_segments() {
            return Err(ArchiveError::NotArchived(segment_index));
        }
        self.find_node(archive, 0, self.get_chunk_index(segment_index))
    }

    fn count_nodes(&self, depth: u32) -> u64 {
        self.chunk_count >> (depth * FANOUT_BITS)
    }

    fn find_node(&self, archive: &Archive, depth: u32, index: u64) -> Result<Node, ArchiveError> {
        Ok(self.list_siblings(archive, depth, index)?[(index % FANOUT) as usize].clone())
    }

    /// Returns the list that has the existing node `index` of `depth`.
    fn list_siblings(
        &self,
        archive: &Archive,
        depth: u32,
        index: u64,
    ) -> Result<Cow<'_, [Node]>, ArchiveError> {
        if index / FANOUT == self.count_nodes(depth + 1) {
            return Ok(Cow::Borrowed(&self.open_lists[depth as usize]));
        }
        let parent = self.find_node(archive, depth + 1, index / FANOUT)?;
        archive.wait_for_read(archive.read_value(parent.pack)).map(Cow::Owned)
    }
}
