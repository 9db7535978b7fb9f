//! The format of every archived file.
//!
//! A pack is a table followed by blocks. Each block is one Zstandard frame. The table has the first
//! key, the end and the SHA-256 of each block, and its own SHA-256 names the file. So a reader that
//! knows the name can verify any one block.

use std::fmt::{self, Display};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest as _, Sha256};
use tovana_protocol::{Digest, FormatVersion, decode, encode};

const COMPRESSION_LEVEL: i32 = 3;

/// The order of the blocks in a pack.
pub(crate) type Key = (u128, u64);

/// The name of a file, and the commitment to its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PackId {
    table_hash: Digest,
    table_bytes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Table {
    version: FormatVersion,
    /// Keeps a pack that will be deleted from having the name of another with the same blocks.
    label: Vec<u8>,
    blocks: Vec<BlockEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BlockEntry {
    first_key: Key,
    /// Counted from the end of the table.
    end_offset: u64,
    hash: Digest,
}

pub(crate) struct PackBuilder {
    table: Table,
    body: Vec<u8>,
}

impl PackId {
    pub(crate) fn get_table_range(self) -> Range<u64> {
        0..self.table_bytes.into()
    }

    /// Returns `None` unless `bytes` are the table of this pack.
    pub(crate) fn verify_table(self, bytes: &[u8]) -> Option<Table> {
        (compute_hash(bytes) == self.table_hash).then(|| decode(bytes).ok())?
    }
}

/// The path of the file. 4,096 subdirectories keep each within what a file system can index.
impl Display for PackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.table_hash.to_string();
        write!(formatter, "{}/{name}", &name[..3])
    }
}

impl Table {
    pub fn count_blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn get_first_key(&self, index: usize) -> Option<Key> {
        Some(self.blocks.get(index)?.first_key)
    }

    /// Returns the last block that starts at or before `key`, or else the first.
    pub fn find_block(&self, key: Key) -> usize {
        self.blocks.partition_point(|block| block.first_key <= key).saturating_sub(1)
    }

    /// Returns the position of the blocks `indexes` in the file `id`.
    pub fn get_byte_range(&self, id: PackId, indexes: Range<usize>) -> Range<u64> {
        let get_start = |index: usize| {
            let offset = index.checked_sub(1).map_or(0, |index| self.blocks[index].end_offset);
            u64::from(id.table_bytes) + offset
        };
        get_start(indexes.start)..get_start(indexes.end)
    }

    /// Splits `bytes` into the compressed blocks `indexes`. Returns `None` if any is wrong.
    pub fn verify_blocks(
        &self,
        id: PackId,
        indexes: Range<usize>,
        mut bytes: Bytes,
    ) -> Option<Vec<Bytes>> {
        let verify_block = |index: usize| {
            let range = self.get_byte_range(id, index..index + 1);
            let length = (range.end - range.start) as usize;
            let block = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            (compute_hash(&block) == self.blocks[index].hash).then_some(block)
        };
        indexes.map(verify_block).collect()
    }
}

impl PackBuilder {
    pub fn new(label: Vec<u8>) -> Self {
        let table = Table { version: FormatVersion::V1, label, blocks: Vec::new() };
        Self { table, body: Vec::new() }
    }

    /// Keys must ascend.
    pub fn push_block(&mut self, first_key: Key, content: &[u8]) {
        let block = zstd::bulk::compress(content, COMPRESSION_LEVEL);
        let block = block.expect("the library sizes the output buffer");
        self.body.extend_from_slice(&block);
        let (end_offset, hash) = (self.body.len() as u64, compute_hash(&block));
        self.table.blocks.push(BlockEntry { first_key, end_offset, hash });
    }

    pub fn finish(self) -> (PackId, Bytes) {
        let table = encode(&self.table);
        let id = PackId { table_hash: compute_hash(&table), table_bytes: table.len() as u32 };
        (id, [table, self.body].concat().into())
    }
}

fn compute_hash(bytes: &[u8]) -> Digest {
    Digest(Sha256::digest(bytes).into())
}
