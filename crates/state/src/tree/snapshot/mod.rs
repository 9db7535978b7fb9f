//! The snapshot format: the top of the Merkle tree in pre-order, with chunks of entries as leaves.
//!
//! Each node comes after the digest that it must have, so a reader verifies a snapshot as it
//! arrives. The format is self-delimiting, and integers are little-endian.
//!
//! | Item | Fields, with their bytes |
//! |---|---|
//! | snapshot | `TVST` (4), version 2 (1), root (32), node |
//! | branch node | 0 (1), left digest (32), right digest (32), left node, right node |
//! | chunk node | 1 (1), length (4), entries in ascending order of key |
//! | entry | key (32), value length (4), value |
//!
//! Version 1 has an entry count (8) and all entries in place of the node. It is still read.
//!
//! Version 3 is a delta: it leaves out the cold records, and names their generation after the root.
//! Its chunk nodes have only resident entries. In place of them it may have packed nodes,
//! which also have the stubs.

mod export;
mod packed;
mod reader;
mod writer;

use std::io;

use tovana_protocol::Digest;

const MAGIC: [u8; 4] = *b"TVST";
const VERSION: u8 = 2;
const DELTA_VERSION: u8 = 3;
const BRANCH_TAG: u8 = 0;
const CHUNK_TAG: u8 = 1;
const PACKED_TAG: u8 = 2;

/// The longest value that a snapshot may hold.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
const MAX_CHUNK_BYTES: usize = 2 * MAX_VALUE_BYTES;

/// A tree without [retained files](crate::Tree::retain_cold_files) is always written as [`Self::Portable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotForm {
    /// Has every entry, so any node can read it.
    Portable,
    /// Needs the tree's [`ColdStore`](crate::ColdStore), but loads without reading its records.
    Delta,
    /// A delta without the digests of the stubs. Loading it reads and hashes all cold records.
    CompactDelta,
}

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("cannot read the state snapshot: {0}")]
    Io(#[from] io::Error),
    #[error("state snapshot starts with {0:02x?}; expected {MAGIC:02x?}")]
    UnknownFormat([u8; 4]),
    #[error("state snapshot has version {0}; expected {VERSION}")]
    UnsupportedVersion(u8),
    #[error("state snapshot has a node with tag {tag} at depth {depth}")]
    InvalidNode { tag: u8, depth: usize },
    #[error("state snapshot has a chunk of {0} bytes; the limit is {MAX_CHUNK_BYTES}")]
    ChunkTooLong(usize),
    #[error("state snapshot has a value of {0} bytes; the limit is {MAX_VALUE_BYTES}")]
    ValueTooLong(usize),
    #[error("a part of the state snapshot has a wrong checksum")]
    WrongChecksum,
    #[error(transparent)]
    Cold(#[from] crate::ColdError),
    #[error("state snapshot has key {0} out of order")]
    UnorderedKey(Digest),
    #[error("a node of the state snapshot hashes to {actual}; expected {expected}")]
    WrongDigest { actual: Digest, expected: Digest },
}
