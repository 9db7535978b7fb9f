//! Reads a snapshot, and never holds more than one batch of chunks that it has not verified.

use alloc::vec;
use alloc::vec::Vec;
use std::io::{self, Read};

use rayon::prelude::*;
use tovana_protocol::Digest;

use super::packed::{decode_subtree, verify_checksum};
use super::{
    BRANCH_TAG, CHUNK_TAG, DELTA_VERSION, MAGIC, MAX_CHUNK_BYTES, MAX_VALUE_BYTES, PACKED_TAG,
    SnapshotError, VERSION,
};
use crate::node::{KEY_BITS, encode_branch};
use crate::tree::cold::ColdView;
use crate::tree::item::Item;
use crate::tree::merge::Counts;
use crate::tree::prefix::Prefix;
use crate::tree::subtree::Subtree;
use crate::tree::to_sort_key;
use crate::{ColdStore, Entry, Tree};

/// Chunks are verified in parallel, in batches of about this size.
const BATCH_BYTES: usize = 4 << 20;
/// Ends a batch of chunks that are nearly empty.
const MAX_BATCH_CHUNKS: usize = 256;

pub(super) struct Chunk {
    pub prefix: Prefix,
    expected: Digest,
    is_packed: bool,
    bytes: Vec<u8>,
}

pub(super) enum StoredNode {
    Branch([Digest; 2]),
    Chunk(Chunk),
}

pub(super) struct VerifiedChunk {
    pub subtree: Subtree,
    pub counts: Counts,
    /// The entries that are yet to be written to disk.
    spilled: Vec<Entry>,
}

impl Tree {
    /// Reads a portable snapshot into memory, and checks it against the root in its own header.
    pub fn read_snapshot(reader: impl Read) -> Result<Self, SnapshotError> {
        Self::default().read_related_snapshot(reader)
    }

    /// Reads a snapshot of this node in any form. The result shares the subtrees that `self` has
    /// too, and keeps its cold records in the store of `self`.
    pub fn read_related_snapshot(&self, mut reader: impl Read) -> Result<Self, SnapshotError> {
        let store = self.cold.get_store();
        match (read_header(&mut reader)?, store) {
            ((VERSION, root), _) => read_nodes(reader, root, self, ColdView::new(store)),
            ((DELTA_VERSION, root), Some(store)) => {
                let cold = read_view(&mut reader, store)?;
                read_nodes(reader, root, self, cold)
            }
            ((1, root), _) => {
                let mut tree = read_version_1(reader, root)?;
                tree.cold = ColdView::new(store);
                Ok(tree)
            }
            ((version, _), _) => Err(SnapshotError::UnsupportedVersion(version)),
        }
    }

    /// Reads a portable snapshot from a source that is not trusted, into memory. Fails within a few
    /// megabytes of the first byte that is not part of the tree with root `expected`.
    pub fn receive_snapshot(reader: impl Read, expected: Digest) -> Result<Self, SnapshotError> {
        Self::default().receive_related_snapshot(reader, expected)
    }

    /// As [`Self::receive_snapshot`], with the result of [`Self::read_related_snapshot`].
    pub fn receive_related_snapshot(
        &self,
        mut reader: impl Read,
        expected: Digest,
    ) -> Result<Self, SnapshotError> {
        let (version, root) = read_header(&mut reader)?;
        if version != VERSION {
            return Err(SnapshotError::UnsupportedVersion(version));
        }
        check_digest(root, expected)?;
        read_nodes(reader, root, self, ColdView::new(self.cold.get_store()))
    }
}

pub(super) fn read_header(reader: &mut impl Read) -> Result<(u8, Digest), SnapshotError> {
    let magic = read_array(reader)?;
    if magic != MAGIC {
        return Err(SnapshotError::UnknownFormat(magic));
    }
    let [version] = read_array(reader)?;
    Ok((version, Digest(read_array(reader)?)))
}

pub(super) fn read_view(
    reader: &mut impl Read,
    store: &ColdStore,
) -> Result<ColdView, SnapshotError> {
    let reference = borsh::from_slice(verify_checksum(&read_unbounded(reader)?)?)?;
    Ok(ColdView::open(store, reference)?)
}

/// `cold` is the view of a delta, or else a new one.
fn read_nodes(
    mut reader: impl Read,
    root: Digest,
    related: &Tree,
    mut cold: ColdView,
) -> Result<Tree, SnapshotError> {
    // The position and digest of the nodes to come, and the finished subtrees that lack a sibling.
    let (mut unread, mut finished) = (vec![(Prefix::ROOT, root)], Vec::<(Prefix, Subtree)>::new());
    let (is_delta, mut counts, mut spill) = (!cold.is_empty(), Counts::default(), None);
    while !unread.is_empty() {
        // The first batch stays in memory, so that a small snapshot creates no file.
        if !is_delta && spill.is_none() && !finished.is_empty() {
            spill = cold.begin_first_generation()?;
        }
        let store = cold.get_store().filter(|_| spill.is_some());
        let chunks = read_batch(&mut reader, &mut unread, is_delta)?;
        let verified: Vec<_> =
            chunks.par_iter().map(|it| it.verify(related, &cold, store)).collect();
        for (chunk, result) in chunks.iter().zip(verified) {
            let VerifiedChunk { mut subtree, counts: chunk_counts, spilled } = result?;
            let mut prefix = chunk.prefix;
            while let Some((left_prefix, left)) = finished.pop_if(|it| it.0.depth == prefix.depth) {
                prefix = Prefix { depth: prefix.depth - 1, ..left_prefix };
                subtree = Subtree::join([left, subtree], prefix);
            }
            finished.push((prefix, subtree));
            counts = counts + chunk_counts;
            if let Some(writer) = &mut spill {
                spilled.iter().try_for_each(|entry| writer.append_entry(entry, 1))?;
            }
        }
    }
    if let Some(writer) = spill.filter(|_| counts.cold > 0) {
        cold.finish_first_generation(writer)?;
    }
    let (_, subtree) = finished.pop().expect("the last chunk completes the root");
    let tree = Tree { root: subtree, counts, cold };
    check_digest(tree.compute_root(), root).map(|()| tree)
}

/// Verifies branches at once, and returns the chunks between them.
fn read_batch(
    reader: &mut impl Read,
    unread: &mut Vec<(Prefix, Digest)>,
    is_delta: bool,
) -> Result<Vec<Chunk>, SnapshotError> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && chunks.len() < MAX_BATCH_CHUNKS
        && let Some(node) = read_node(reader, unread, is_delta)?
    {
        if let StoredNode::Chunk(chunk) = node {
            byte_count += chunk.bytes.len();
            chunks.push(chunk);
        }
    }
    Ok(chunks)
}

/// Reads the last node of `unread`, and replaces a branch there with its children.
pub(super) fn read_node(
    reader: &mut impl Read,
    unread: &mut Vec<(Prefix, Digest)>,
    is_delta: bool,
) -> Result<Option<StoredNode>, SnapshotError> {
    let Some((prefix, expected)) = unread.pop() else { return Ok(None) };
    let ([tag], mut bytes) = (read_array(reader)?, Vec::new());
    match tag {
        BRANCH_TAG if prefix.depth < KEY_BITS => {
            let digests = [read_array(reader)?, read_array(reader)?].map(Digest);
            check_digest(encode_branch(&digests).compress(), expected)?;
            unread.extend(prefix.get_children().into_iter().zip(digests).rev());
            return Ok(Some(StoredNode::Branch(digests)));
        }
        CHUNK_TAG => read_bytes(reader, &mut bytes, MAX_CHUNK_BYTES, SnapshotError::ChunkTooLong)?,
        PACKED_TAG if is_delta => bytes = read_unbounded(reader)?,
        _ => return Err(SnapshotError::InvalidNode { tag, depth: prefix.depth }),
    }
    Ok(Some(StoredNode::Chunk(Chunk { prefix, expected, is_packed: tag == PACKED_TAG, bytes })))
}

impl Chunk {
    /// The entries that are cold for `spill_store` become stubs.
    pub fn verify(
        &self,
        related: &Tree,
        cold: &ColdView,
        spill_store: Option<&ColdStore>,
    ) -> Result<VerifiedChunk, SnapshotError> {
        let mut chunk = match self.is_packed {
            true => self.decode_packed()?,
            false => self.decode_entries(cold, spill_store)?,
        };
        check_digest(chunk.subtree.compute_digest(self.prefix.depth), self.expected)?;
        let (counterpart, depth) = related.root.descend_to(&self.prefix);
        if depth == self.prefix.depth {
            chunk.subtree.share_nodes(counterpart, chunk.counts.cold + related.counts.cold > 0);
        }
        Ok(chunk)
    }

    fn decode_packed(&self) -> Result<VerifiedChunk, SnapshotError> {
        let mut counts = Counts::default();
        let subtree = decode_subtree(&mut verify_checksum(&self.bytes)?, &mut counts);
        let error = SnapshotError::InvalidNode { tag: PACKED_TAG, depth: self.prefix.depth };
        Ok(VerifiedChunk { subtree: subtree.ok_or(error)?, counts, spilled: Vec::new() })
    }

    fn decode_entries(
        &self,
        cold: &ColdView,
        spill_store: Option<&ColdStore>,
    ) -> Result<VerifiedChunk, SnapshotError> {
        let mut entries = read_entries(&mut self.bytes.as_slice(), |rest, _| !rest.is_empty())?;
        let mut ends = entries.first().into_iter().chain(entries.last());
        if let Some(outside) = ends.find(|entry| !self.prefix.contains(&entry.key)) {
            return Err(SnapshotError::UnorderedKey(outside.key));
        }
        let is_cold =
            |entry: &mut Entry| spill_store.is_some_and(|it| entry.value.read(|v| it.is_cold(v)));
        let spilled: Vec<_> = entries.extract_if(.., is_cold).collect();
        let stored = cold.list_entries(&self.prefix)?;
        if spilled.is_empty() && stored.is_empty() {
            let counts = Counts { resident: entries.len() as i64, cold: 0 };
            let subtree = Subtree::build(&entries, self.prefix.depth);
            return Ok(VerifiedChunk { subtree, counts, spilled });
        }
        let mut items: Vec<_> = entries.into_iter().map(Item::Resident).collect();
        items.extend(spilled.iter().chain(&stored).map(Item::from_cold_entry));
        // The sort is stable, so a resident entry hides the record with its key.
        items.sort_by_key(|item| to_sort_key(item.get_start()));
        items.dedup_by_key(|item| *item.get_start());
        let subtree = Subtree::from_items(&items, self.prefix);
        Ok(VerifiedChunk { subtree, counts: Counts::from_items(&items), spilled })
    }
}

fn read_version_1(mut reader: impl Read, root: Digest) -> Result<Tree, SnapshotError> {
    let entry_count = u64::from_le_bytes(read_array(&mut reader)?);
    let entries = read_entries(&mut reader, |_, read_count| (read_count as u64) < entry_count)?;
    let tree = Tree::from_sorted_entries(&entries);
    check_digest(tree.compute_root(), root).map(|()| tree)
}

/// `has_next` receives the reader and the number of entries so far.
fn read_entries<R: Read>(
    reader: &mut R,
    has_next: impl Fn(&R, usize) -> bool,
) -> Result<Vec<Entry>, SnapshotError> {
    let (mut entries, mut value) = (Vec::<Entry>::new(), Vec::new());
    while has_next(reader, entries.len()) {
        let key = Digest(read_array(reader)?);
        if entries.last().is_some_and(|previous| previous.key >= key) {
            return Err(SnapshotError::UnorderedKey(key));
        }
        read_bytes(reader, &mut value, MAX_VALUE_BYTES, SnapshotError::ValueTooLong)?;
        entries.push(Entry::new(key, &value));
    }
    Ok(entries)
}

/// Reads a length, and then replaces `bytes` with that many.
fn read_bytes(
    reader: &mut impl Read,
    bytes: &mut Vec<u8>,
    max_length: usize,
    build_error: fn(usize) -> SnapshotError,
) -> Result<(), SnapshotError> {
    let length = u32::from_le_bytes(read_array(reader)?) as usize;
    if length > max_length {
        return Err(build_error(length));
    }
    bytes.resize(length, 0);
    Ok(reader.read_exact(bytes)?)
}

/// Reads a length and that many bytes of a local file. Allocates no more than the file has.
fn read_unbounded(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let length = u32::from_le_bytes(read_array(reader)?);
    let mut bytes = Vec::with_capacity(MAX_CHUNK_BYTES.min(length as usize));
    reader.take(length.into()).read_to_end(&mut bytes)?;
    (bytes.len() == length as usize).then_some(bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn check_digest(actual: Digest, expected: Digest) -> Result<(), SnapshotError> {
    (actual == expected).then_some(()).ok_or(SnapshotError::WrongDigest { actual, expected })
}
