//! Reads a snapshot, and never holds more than one batch of chunks that it has not verified.

use alloc::vec;
use alloc::vec::Vec;
use std::io::{self, Read};

use rayon::prelude::*;
use tovana_protocol::Digest;

use super::{
    BRANCH_TAG, CHUNK_TAG, MAGIC, MAX_CHUNK_BYTES, MAX_VALUE_BYTES, SnapshotError, VERSION,
};
use crate::node::{KEY_BITS, encode_branch, get_side};
use crate::tree::hashing::NodeRef;
use crate::tree::subtree::Subtree;
use crate::{Entry, Tree};

/// Chunks are verified in parallel, in batches of about this size.
const BATCH_BYTES: usize = 4 << 20;
/// Ends a batch of chunks that are nearly empty.
const MAX_BATCH_CHUNKS: usize = 256;

struct Chunk {
    depth: usize,
    expected: Digest,
    bytes: Vec<u8>,
}

impl Tree {
    /// Reads a file of this node, and checks it against the root in its own header.
    pub fn read_snapshot(reader: impl Read) -> Result<Self, SnapshotError> {
        Self::default().read_related_snapshot(reader)
    }

    /// As [`Self::read_snapshot`], and the result shares the subtrees that `self` has too.
    pub fn read_related_snapshot(&self, mut reader: impl Read) -> Result<Self, SnapshotError> {
        match read_header(&mut reader)? {
            (VERSION, root) => read_nodes(reader, root, self),
            (1, root) => read_version_1(reader, root),
            (version, _) => Err(SnapshotError::UnsupportedVersion(version)),
        }
    }

    /// Reads a snapshot from a source that is not trusted. Fails within a few megabytes of the
    /// first byte that is not part of the tree with root `expected`.
    pub fn receive_snapshot(
        mut reader: impl Read,
        expected: Digest,
    ) -> Result<Self, SnapshotError> {
        let (version, root) = read_header(&mut reader)?;
        if version != VERSION {
            return Err(SnapshotError::UnsupportedVersion(version));
        }
        check_digest(root, expected)?;
        read_nodes(reader, root, &Self::default())
    }
}

fn read_header(reader: &mut impl Read) -> Result<(u8, Digest), SnapshotError> {
    let magic = read_array(reader)?;
    if magic != MAGIC {
        return Err(SnapshotError::UnknownFormat(magic));
    }
    let [version] = read_array(reader)?;
    Ok((version, Digest(read_array(reader)?)))
}

fn read_nodes(mut reader: impl Read, root: Digest, related: &Tree) -> Result<Tree, SnapshotError> {
    // The depth and digest of the nodes to come, and the finished subtrees that lack a sibling.
    let (mut unread, mut finished) = (vec![(0, root)], Vec::<(usize, Subtree)>::new());
    let mut entry_count = 0;
    while !unread.is_empty() {
        let chunks = read_batch(&mut reader, &mut unread)?;
        let verified: Vec<_> = chunks.par_iter().map(|chunk| chunk.verify(related)).collect();
        for (chunk, result) in chunks.iter().zip(verified) {
            let (mut depth, (mut subtree, count)) = (chunk.depth, result?);
            while let Some((_, left)) = finished.pop_if(|(left_depth, _)| *left_depth == depth) {
                (depth, subtree) = (depth - 1, Subtree::join([left, subtree]));
            }
            finished.push((depth, subtree));
            entry_count += count;
        }
    }
    let (_, subtree) = finished.pop().expect("the last chunk completes the root");
    let tree = Tree { root: subtree, entry_count };
    check_digest(tree.compute_root(), root).map(|()| tree)
}

/// Verifies branches at once, and returns the chunks between them.
fn read_batch(
    reader: &mut impl Read,
    unread: &mut Vec<(usize, Digest)>,
) -> Result<Vec<Chunk>, SnapshotError> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && chunks.len() < MAX_BATCH_CHUNKS
        && let Some((depth, expected)) = unread.pop()
    {
        match read_array(reader)? {
            [BRANCH_TAG] if depth < KEY_BITS => {
                let [left, right] = [read_array(reader)?, read_array(reader)?].map(Digest);
                check_digest(encode_branch(&[left, right]).compress(), expected)?;
                unread.extend([(depth + 1, right), (depth + 1, left)]);
            }
            [CHUNK_TAG] => {
                let mut bytes = Vec::new();
                read_bytes(reader, &mut bytes, MAX_CHUNK_BYTES, SnapshotError::ChunkTooLong)?;
                byte_count += bytes.len();
                chunks.push(Chunk { depth, expected, bytes });
            }
            [tag] => return Err(SnapshotError::InvalidNode { tag, depth }),
        }
    }
    Ok(chunks)
}

impl Chunk {
    /// Returns the subtree and its number of entries.
    fn verify(&self, related: &Tree) -> Result<(Subtree, u64), SnapshotError> {
        let entries = read_entries(&mut self.bytes.as_slice(), |rest, _| !rest.is_empty())?;
        let mut counterpart = Some(&related.root);
        if let Some((first, last)) = entries.first().zip(entries.last()) {
            for depth in 0..self.depth {
                let side = get_side(&first.key, depth);
                if side != get_side(&last.key, depth) {
                    return Err(SnapshotError::UnorderedKey(last.key));
                }
                counterpart = counterpart.and_then(|subtree| subtree.get_child(side));
            }
        }
        let mut subtree = Subtree::build(&entries, self.depth);
        check_digest(NodeRef::new(&subtree, self.depth).compute_digest(), self.expected)?;
        if let Some(counterpart) = counterpart {
            subtree.share_nodes(counterpart);
        }
        Ok((subtree, entries.len() as u64))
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

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn check_digest(actual: Digest, expected: Digest) -> Result<(), SnapshotError> {
    (actual == expected).then_some(()).ok_or(SnapshotError::WrongDigest { actual, expected })
}
