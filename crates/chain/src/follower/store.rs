//! Finalized blocks on disk, indexed by txid and by spent outpoint.
//!
//! Blocks are not synced: a crash loses a suffix of them, which is downloaded again. The index
//! trails the blocks, and its missing part is rebuilt from them at start-up.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use bitcoin::consensus::{Decodable, serialize};
use bitcoin::{OutPoint, Transaction, Txid, Witness};
use borsh::BorshDeserialize;
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use parking_lot::Mutex;
use tovana_protocol::base::{self, FinalizedBlock, TransactionPosition};
use tovana_protocol::{BaseHeight, FormatVersion, encode};
use tovana_storage::{create_atomically, verify_manifests};

use super::index::RecentIndex;
use super::{BaseBlock, Confirmation, FinalBlock};
use crate::{StoreError, ToBitcoin, ToProtocol, rotate_full_memtable};

const CACHE_BYTES: u64 = 8 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// The smallest limit that the library allows.
const JOURNAL_BYTES: u64 = 64 << 20;

/// A larger block also gets one row per transaction, so that reading one never costs a whole block.
/// A full block of ordinary payments is smaller.
const MAX_UNSPLIT_BLOCK_BYTES: usize = 128 << 10;
/// Each service that catches up reads the transactions of one block after another.
const MAX_DECODED_BLOCKS: usize = 4;

/// Stored in each index, so that it changes atomically with the rows. No other key is this short.
const UNINDEXED_HEIGHT_KEY: &[u8] = b"unindexed-height";

pub(super) struct Store {
    database: Database,
    /// Big-endian height to format version, finality record and serialized block.
    blocks: Keyspace,
    /// Position to transaction without witnesses, for large blocks only.
    transactions: Keyspace,
    /// Position to the witnesses of a row of `transactions`. Older stores lack these rows.
    witnesses: Keyspace,
    /// Txid to position.
    positions: Keyspace,
    /// Outpoint to the txid and position of its spender.
    spends: Keyspace,
    /// The unsplit blocks that were read last.
    decoded_blocks: Mutex<VecDeque<FinalBlock>>,
}

impl Store {
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        create_atomically(directory, |path| {
            Database::builder(path).worker_threads(1).open().map(drop)
        })?;
        verify_manifests(directory).map_err(fjall::Error::Io)?;
        let builder = Database::builder(directory).cache_size(CACHE_BYTES).worker_threads(1);
        let database = builder.max_journaling_size(JOURNAL_BYTES).open()?;
        let build_blob_options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .with_kv_separation(Some(KvSeparationOptions::default()))
        };
        let store = Self {
            blocks: database.keyspace("blocks", build_blob_options)?,
            transactions: database.keyspace("transactions", build_blob_options)?,
            witnesses: database.keyspace("witnesses", build_blob_options)?,
            positions: open_index(&database, "positions")?,
            spends: open_index(&database, "spends")?,
            database,
            decoded_blocks: Mutex::default(),
        };
        // The library replaces a keyspace whose manifest is missing by an empty one.
        if store.spends.is_empty()? && !store.positions.is_empty()? {
            return Err(StoreError::Corrupt("base transaction index"));
        }
        Ok(store)
    }

    pub fn append_block(&self, block: &FinalBlock) -> Result<(), StoreError> {
        let record =
            [encode(&(FormatVersion::V1, block.finality)), serialize(&block.block)].concat();
        // A reader takes a missing row for the end of the block, so the rows are written atomically.
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        if record.len() > MAX_UNSPLIT_BLOCK_BYTES {
            for (index, transaction) in (0..).zip(&block.block.txdata) {
                let key = build_position_key(TransactionPosition { height: block.height, index });
                batch.insert(&self.transactions, key, transaction.to_protocol().encode());
                let witnesses: Vec<_> =
                    transaction.input.iter().map(|input| serialize(&input.witness)).collect();
                batch.insert(&self.witnesses, key, witnesses.concat());
            }
        }
        batch.insert(&self.blocks, block.height.0.to_be_bytes(), record);
        batch.commit()?;
        let keyspaces = [&self.blocks, &self.transactions, &self.witnesses];
        Ok(keyspaces.into_iter().try_for_each(|it| rotate_full_memtable(it, MEMTABLE_BYTES))?)
    }

    /// Returns the first height that the index on disk does not cover.
    pub fn get_unindexed_height(&self) -> Result<BaseHeight, StoreError> {
        Ok(read_row(&self.positions, UNINDEXED_HEIGHT_KEY)?.unwrap_or(BaseHeight(0)))
    }

    /// `index` covers the blocks from [`Self::get_unindexed_height`] to `last_height`.
    pub fn append_index(
        &self,
        index: &RecentIndex,
        last_height: BaseHeight,
    ) -> Result<(), StoreError> {
        // No row may outlive its block in a crash.
        self.database.persist(PersistMode::SyncAll)?;
        let marker = [(UNINDEXED_HEIGHT_KEY.to_vec(), encode(&last_height.next()))];
        let spends = index.spends.iter().map(|(outpoint, (txid, position))| {
            (serialize(outpoint), encode(&(txid.to_protocol(), position)))
        });
        ingest_rows(&self.spends, spends.chain(marker.clone()))?;
        let positions =
            index.positions.iter().map(|(txid, position)| (serialize(txid), encode(position)));
        ingest_rows(&self.positions, positions.chain(marker))
    }

    pub fn get_block(&self, height: BaseHeight) -> Result<Option<FinalBlock>, StoreError> {
        if let Some(block) = self.find_decoded_block(height) {
            return Ok(Some(block));
        }
        let Some(record) = self.blocks.get(height.0.to_be_bytes())? else { return Ok(None) };
        let block = decode_block(&record)?;
        if record.len() <= MAX_UNSPLIT_BLOCK_BYTES {
            let mut blocks = self.decoded_blocks.lock();
            blocks.truncate(MAX_DECODED_BLOCKS - 1);
            blocks.push_front(block.clone());
        }
        Ok(Some(block))
    }

    pub fn get_required_block(&self, height: BaseHeight) -> Result<FinalBlock, StoreError> {
        self.get_block(height)?.ok_or(StoreError::Corrupt("base block range"))
    }

    fn find_decoded_block(&self, height: BaseHeight) -> Option<FinalBlock> {
        self.decoded_blocks.lock().iter().find(|block| block.height == height).cloned()
    }

    pub fn get_transaction(
        &self,
        position: TransactionPosition,
    ) -> Result<Option<base::Transaction>, StoreError> {
        if let Some(block) = self.find_decoded_block(position.height) {
            return Ok(block.strip_transaction(position.index));
        }
        if let Some(row) = self.transactions.get(build_position_key(position))? {
            let transaction = base::Transaction::decode(&row);
            return transaction.map(Some).map_err(|_| StoreError::Corrupt("base transaction"));
        }
        let coinbase = TransactionPosition { index: 0, ..position };
        if self.transactions.contains_key(build_position_key(coinbase))? {
            return Ok(None);
        }
        Ok(self.get_required_block(position.height)?.strip_transaction(position.index))
    }

    pub fn get_transaction_with_witnesses(
        &self,
        position: TransactionPosition,
    ) -> Result<Option<Transaction>, StoreError> {
        let Some(row) = self.witnesses.get(build_position_key(position))? else {
            let block = self.get_required_block(position.height)?;
            return Ok(block.block.txdata.get(position.index as usize).cloned());
        };
        let stripped =
            self.get_transaction(position)?.ok_or(StoreError::Corrupt("base transaction"))?;
        let (mut transaction, mut witnesses) = (stripped.to_bitcoin(), &row[..]);
        for input in &mut transaction.input {
            input.witness = Witness::consensus_decode(&mut witnesses)
                .map_err(|_| StoreError::Corrupt("witness"))?;
        }
        Ok(Some(transaction))
    }

    /// Checks a block that must be stored, and that each table has the rows of its last transaction.
    pub fn verify_block(&self, height: BaseHeight) -> Result<(), StoreError> {
        let record = self.blocks.get(height.0.to_be_bytes())?;
        let block = decode_block(record.as_deref().unwrap_or_default())?;
        let mut is_intact =
            block.hash.to_protocol() == block.finality.hash && block.matches_header();
        if let Some((outpoint, txid, position)) = block.list_spends().last()
            && height < self.get_unindexed_height()?
        {
            let expected = Some(Confirmation { txid, position, is_final: true });
            is_intact &=
                self.get_confirmation(&txid)? == expected && self.get_spend(&outpoint)? == expected;
        }
        for table in [&self.transactions, &self.witnesses] {
            table.prefix(height.0.to_be_bytes()).try_for_each(|row| row.value().map(drop))?;
        }
        is_intact.then_some(()).ok_or(StoreError::Corrupt("base block"))
    }

    /// Reads the index rows whose key starts with `first_byte`, which verifies their checksums.
    pub fn verify_index(&self, first_byte: u8) -> Result<(), StoreError> {
        let mut rows = self.positions.prefix([first_byte]).chain(self.spends.prefix([first_byte]));
        Ok(rows.try_for_each(|row| row.value().map(drop))?)
    }

    pub fn get_last_block(&self) -> Result<Option<FinalBlock>, StoreError> {
        self.blocks.last_key_value().map(|row| decode_block(&row.value()?)).transpose()
    }

    pub fn get_confirmation(&self, txid: &Txid) -> Result<Option<Confirmation>, StoreError> {
        let position = read_row(&self.positions, &serialize(txid))?;
        Ok(position.map(|position| Confirmation { txid: *txid, position, is_final: true }))
    }

    pub fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError> {
        let row: Option<(base::Txid, _)> = read_row(&self.spends, &serialize(outpoint))?;
        Ok(row.map(|(txid, position)| Confirmation {
            txid: txid.to_bitcoin(),
            position,
            is_final: true,
        }))
    }
}

fn build_position_key(position: TransactionPosition) -> [u8; 8] {
    (u64::from(position.height.0) << 32 | u64::from(position.index)).to_be_bytes()
}

/// Writes the rows atomically and durably, as one sorted table.
/// The whole filter of a large table does not fit in a shard of the cache, so every lookup would
/// read it from disk again. A keyspace keeps its first options, so the rows of an older one are moved.
fn open_index(database: &Database, name: &str) -> Result<Keyspace, StoreError> {
    let index = database.keyspace(&format!("{name}-partitioned"), || {
        KeyspaceCreateOptions::default()
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
    })?;
    if database.keyspace_exists(name) {
        let unpartitioned = database.keyspace(name, KeyspaceCreateOptions::default)?;
        let mut ingestion = index.start_ingestion()?;
        for row in unpartitioned.iter() {
            let (key, value) = row.into_inner()?;
            ingestion.write(key, value)?;
        }
        ingestion.finish()?;
        database.delete_keyspace(unpartitioned)?;
    }
    Ok(index)
}

fn ingest_rows(
    index: &Keyspace,
    rows: impl Iterator<Item = (Vec<u8>, Vec<u8>)>,
) -> Result<(), StoreError> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_unstable();
    let mut ingestion = index.start_ingestion()?;
    rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
    Ok(ingestion.finish()?)
}

fn read_row<T: BorshDeserialize>(index: &Keyspace, key: &[u8]) -> Result<Option<T>, StoreError> {
    let row = index.get(key)?.map(|row| borsh::from_slice(&row)).transpose();
    row.map_err(|_| StoreError::Corrupt("base transaction index row"))
}

fn decode_block(mut record: &[u8]) -> Result<FinalBlock, StoreError> {
    let mut decode = || {
        let (FormatVersion::V1, finality): (_, FinalizedBlock) =
            BorshDeserialize::deserialize(&mut record).ok()?;
        let contents = Arc::new(BaseBlock::decode(finality.height, record).ok()?);
        Some(FinalBlock { finality, contents })
    };
    decode().ok_or(StoreError::Corrupt("base block"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const ROW_COUNT: u32 = 400_000;
    const LOOKUP_COUNT: u32 = 1_000;

    fn count_read_bytes() -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    }

    #[test]
    fn lookup_in_a_large_migrated_index_reads_a_few_pages() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("store");
        let build_outpoint = |vout| OutPoint { vout, ..OutPoint::null() };
        let build_row = |index| {
            let position = TransactionPosition { height: BaseHeight(1), index };
            (serialize(&build_outpoint(index)), encode(&(base::Txid([0; 32]), position)))
        };
        let database = Database::builder(&directory).open().unwrap();
        let spends = database.keyspace("spends", KeyspaceCreateOptions::default).unwrap();
        ingest_rows(&spends, (0..ROW_COUNT).map(build_row)).unwrap();
        drop((spends, database));
        drop(Store::open(&directory).unwrap());

        let (store, start_bytes) = (Store::open(&directory).unwrap(), count_read_bytes());
        for index in (0..ROW_COUNT).step_by((ROW_COUNT / LOOKUP_COUNT) as usize) {
            assert_eq!(
                store.get_spend(&build_outpoint(index)).unwrap().unwrap().position.index,
                index
            );
        }
        let byte_count = (count_read_bytes() - start_bytes) / u64::from(LOOKUP_COUNT);
        assert!(byte_count < 32_768, "a lookup reads {byte_count} bytes");
        assert!(!store.database.keyspace_exists("spends"));
    }
}
