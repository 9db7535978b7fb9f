//! The chain on disk: the blocks, and an index that trails them. The mempool is not kept.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bitcoin::consensus::deserialize;
use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, Txid};
use bytes::Bytes;
use parking_lot::RwLock;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::NodeError;
use super::index::Index;
use crate::Ledger;
use crate::ledger::block::verify_commitments;
use crate::ledger::rows::Rows;

const BLOCKS: TableDefinition<u32, &[u8]> = TableDefinition::new("blocks");
/// Exists once a block has been stored.
const MARKER_FILE: &str = "blocks.created";
/// Blocks are read only once, at start-up.
const CACHE_BYTES: usize = 16 << 20;
/// The chain's rows in memory move to the index at this size.
const MAX_CHANGED_BYTES: usize = 16 << 20;

pub(super) struct Store {
    blocks: Database,
    index: Arc<Index>,
    marker_path: PathBuf,
}

impl Store {
    /// Verifies every stored block, and returns a ledger that ends with the last one.
    pub fn open(directory: &Path, genesis: &Block) -> Result<(Self, Ledger), NodeError> {
        // A failed read of the index panics.
        match catch_unwind(AssertUnwindSafe(|| Self::open_once(directory, genesis))) {
            Ok(Err(NodeError::Index(error))) if Index::invalidate(directory).is_ok() => {
                tracing::warn!(%error, "cannot open the chain index; rebuilding it");
            }
            Ok(result) => return result,
            Err(_) => drop(Index::invalidate(directory)),
        }
        Self::open_once(directory, genesis)
    }

    fn open_once(directory: &Path, genesis: &Block) -> Result<(Self, Ledger), NodeError> {
        let (blocks, marker_path) = (open_blocks(directory)?, directory.join(MARKER_FILE));
        let store = Self { blocks, index: Arc::new(Index::open(directory)?), marker_path };
        store.write_blocks([])?;
        let ledger = RwLock::new(Ledger::from_rows(Rows::from_stored(store.index.clone())));
        let block_count = store.restore_blocks(&ledger, genesis.block_hash())?;
        ledger.write().truncate_chain(block_count);
        store.flush_index(&ledger)?;
        let mut ledger = ledger.into_inner();
        ledger.set_spill_directory(directory.to_owned());
        if block_count == 0 {
            ledger.connect_genesis(genesis);
        }
        Ok((store, ledger))
    }

    /// Makes the stored blocks a prefix of the chain of `ledger`, and counts them.
    fn restore_blocks(
        &self,
        ledger: &RwLock<Ledger>,
        genesis_hash: BlockHash,
    ) -> Result<u32, NodeError> {
        let transaction = self.blocks.begin_read().map_err(redb::Error::from)?;
        let table = transaction.open_table(BLOCKS).map_err(redb::Error::from)?;
        let (mut height, mut hash) = (0, BlockHash::all_zeros());
        for row in table.iter().map_err(redb::Error::from)? {
            let (key, bytes) = row.map_err(redb::Error::from)?;
            let verified =
                verify_block(bytes.value(), height, hash).filter(|_| key.value() == height);
            let (block, txids) = verified.ok_or(NodeError::CorruptBlock { height })?;
            hash = block.block_hash();
            if height == 0 && hash != genesis_hash {
                return Err(NodeError::OtherGenesis { stored: hash, expected: genesis_hash });
            }
            // The index lacks the last blocks, or ends on a branch that a reorg has replaced.
            if ledger.read().chain.get_summary(height).is_none_or(|indexed| indexed.hash != hash) {
                ledger.write().truncate_chain(height);
                ledger.write().chain.connect_block(&block, &txids);
                self.flush_index(ledger)?;
            }
            height += 1;
        }
        Ok(height)
    }

    /// Writes atomically and syncs. A reorg never shortens the chain, so nothing is ever removed.
    pub fn write_blocks(
        &self,
        blocks: impl IntoIterator<Item = (u32, Bytes)>,
    ) -> Result<(), redb::Error> {
        let mut transaction = self.blocks.begin_write()?;
        // The library otherwise takes a corrupt last commit for an interrupted one, and drops it.
        transaction.set_two_phase_commit(true);
        let mut table = transaction.open_table(BLOCKS)?;
        for (height, bytes) in blocks {
            table.insert(height, &bytes[..])?;
        }
        let has_blocks = table.first()?.is_some();
        drop(table);
        transaction.commit()?;
        if has_blocks && !self.marker_path.try_exists()? {
            File::create(&self.marker_path)?.sync_all()?;
        }
        Ok(())
    }

    pub fn is_flush_due(ledger: &RwLock<Ledger>) -> bool {
        ledger.read().chain.rows.count_changed_bytes() >= MAX_CHANGED_BYTES
    }

    /// Moves the chain's rows to disk if that is due. Only the thread that changes the chain calls it.
    pub fn flush_index(&self, ledger: &RwLock<Ledger>) -> Result<(), NodeError> {
        self.index.check_reads()?;
        if Self::is_flush_due(ledger) {
            let changes = ledger.read().chain.rows.share_changes();
            self.index.write_changes(&changes)?;
            ledger.write().chain.rows.clear_changes();
        }
        Ok(())
    }
}

fn open_blocks(directory: &Path) -> Result<Database, redb::Error> {
    std::fs::create_dir_all(directory)?;
    let path = directory.join("blocks.redb");
    // A new chain would get other finality signatures for the same heights.
    let is_lost = match path.try_exists()? {
        true => path.metadata()?.len() == 0,
        false => directory.join(MARKER_FILE).try_exists()?,
    };
    if is_lost {
        return Err(redb::Error::Corrupted("the file is missing or empty".to_owned()));
    }
    if !path.try_exists()? {
        // The library cannot open a file whose creation was interrupted.
        let staged_path = path.with_extension("new");
        File::create(&staged_path)?;
        drop(Database::create(&staged_path)?);
        std::fs::rename(staged_path, &path)?;
        File::open(directory)?.sync_all()?;
    }
    Ok(Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create(path)?)
}

fn verify_block(bytes: &[u8], height: u32, parent: BlockHash) -> Option<(Block, Vec<Txid>)> {
    let block = deserialize(bytes).ok()?;
    let txids = verify_commitments(&block, height, parent)?;
    Some((block, txids))
}
