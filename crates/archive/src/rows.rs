//! Packs that map integers to encoded values.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf as _, BufMut as _, Bytes};
use tovana_protocol::{decode, encode};

use crate::pack::PackBuilder;
use crate::{Archive, ArchiveError, PackId};

/// A larger block compresses repeated addresses better, and makes the read of one row slower.
const TARGET_BLOCK_BYTES: usize = 256 << 10;

/// A key and an encoded value.
pub type Row = (u64, Vec<u8>);

impl Archive {
    /// Writes `rows`, whose keys ascend, as one file. Equal rows make the same file at every node.
    pub fn write_rows(&self, rows: impl IntoIterator<Item = Row>) -> Result<PackId, ArchiveError> {
        let mut builder = PackBuilder::new(Vec::new());
        push_rows(&mut builder, rows);
        self.write_pack(builder)
    }

    pub fn read_row<T: BorshDeserialize>(
        &self,
        id: PackId,
        key: u64,
    ) -> Result<Option<T>, ArchiveError> {
        let row = self.wait_for_read(self.find_row(id, key))?.filter(|row| row.0 == key);
        row.map(|(_, value)| decode_value(id, &value)).transpose()
    }

    /// Returns the first row whose key is at least `min_key`.
    pub fn read_next_row<T: BorshDeserialize>(
        &self,
        id: PackId,
        min_key: u64,
    ) -> Result<Option<(u64, T)>, ArchiveError> {
        let row = self.wait_for_read(self.find_row(id, min_key))?;
        row.map(|(key, value)| Ok((key, decode_value(id, &value)?))).transpose()
    }

    /// Writes a file with one value. Files with different labels have different names.
    pub(crate) fn write_value(
        &self,
        label: Vec<u8>,
        value: &impl BorshSerialize,
    ) -> Result<PackId, ArchiveError> {
        let mut builder = PackBuilder::new(label);
        push_rows(&mut builder, [(0, encode(value))]);
        self.write_pack(builder)
    }

    pub(crate) async fn read_value<T: BorshDeserialize>(
        &self,
        id: PackId,
    ) -> Result<T, ArchiveError> {
        decode_value(id, &self.find_row(id, 0).await?.ok_or(ArchiveError::Format(id))?.1)
    }

    async fn find_row(
        &self,
        id: PackId,
        min_key: u64,
    ) -> Result<Option<(u64, Bytes)>, ArchiveError> {
        let table = self.read_table(id).await?;
        for index in table.find_block((0, min_key))..table.count_blocks() {
            let mut block = self.read_block(id, &table, index).await?;
            while !block.is_empty() {
                let row = split_row(&mut block).ok_or(ArchiveError::Format(id))?;
                if row.0 >= min_key {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }
}

/// A block is a sequence of rows, each with its key and the length of its value.
pub(crate) fn push_rows(builder: &mut PackBuilder, rows: impl IntoIterator<Item = Row>) {
    let mut rows = rows.into_iter().peekable();
    while let Some(&(first_key, _)) = rows.peek() {
        let mut block = Vec::new();
        while block.len() < TARGET_BLOCK_BYTES
            && let Some((key, value)) = rows.next()
        {
            block.put_u64_le(key);
            block.put_u32_le(value.len() as u32);
            block.put_slice(&value);
        }
        builder.push_block((0, first_key), &block);
    }
}

fn split_row(block: &mut Bytes) -> Option<(u64, Bytes)> {
    let (key, length) = (block.try_get_u64_le().ok()?, block.try_get_u32_le().ok()? as usize);
    (length <= block.len()).then(|| (key, block.split_to(length)))
}

fn decode_value<T: BorshDeserialize>(id: PackId, bytes: &[u8]) -> Result<T, ArchiveError> {
    decode(bytes).map_err(|_| ArchiveError::Format(id))
}
