//! The blocks on disk. The indexes are rebuilt from them at start-up, and the mempool is not kept.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use bitcoin::Block;
use bitcoin::consensus::deserialize;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::NodeError;
use crate::Ledger;
use crate::ledger::block::StoredBlock;

const BLOCKS: TableDefinition<u32, &[u8]> = TableDefinition::new("blocks");
/// Blocks are read only once, at start-up.
const CACHE_BYTES: usize = 16 << 20;

pub(super) struct Store(Database);

impl Store {
    pub fn open(directory: &Path) -> Result<Self, redb::Error> {
        std::fs::create_dir_all(directory)?;
        let path = directory.join("blocks.redb");
        if !path.try_exists()? {
            // The library cannot open a file whose creation was interrupted.
            let staged_path = path.with_extension("new");
            File::create(&staged_path)?;
            drop(Database::create(&staged_path)?);
            std::fs::rename(staged_path, &path)?;
            File::open(directory)?.sync_all()?;
        }
        let store = Self(Database::builder().set_cache_size(CACHE_BYTES).create(path)?);
        store.write_blocks(0, &[])?;
        Ok(store)
    }

    /// Appends the stored blocks to `ledger`, which holds only block 0.
    pub fn restore_blocks(&self, ledger: &mut Ledger) -> Result<(), NodeError> {
        let transaction = self.0.begin_read().map_err(redb::Error::from)?;
        let table = transaction.open_table(BLOCKS).map_err(redb::Error::from)?;
        for row in table.iter().map_err(redb::Error::from)? {
            let (height, bytes) = row.map_err(redb::Error::from)?;
            let (height, tip_hash) = (height.value(), ledger.chain.get_tip().hash);
            match deserialize::<Block>(bytes.value()) {
                Ok(block) if height == 0 && block.block_hash() == tip_hash => {}
                Ok(block) if height == 0 => {
                    let stored = block.block_hash();
                    return Err(NodeError::OtherGenesis { stored, expected: tip_hash });
                }
                Ok(block) if block.header.prev_blockhash == tip_hash => {
                    ledger.restore_block(&block);
                }
                _ => return Err(NodeError::CorruptBlock { height }),
            }
        }
        Ok(())
    }

    /// Writes atomically and syncs. A reorg never shortens the chain, so nothing is ever removed.
    pub fn write_blocks(
        &self,
        first_height: u32,
        blocks: &[Arc<StoredBlock>],
    ) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        let mut table = transaction.open_table(BLOCKS)?;
        for (block, height) in blocks.iter().zip(first_height..) {
            table.insert(height, &block.bytes[..])?;
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}
