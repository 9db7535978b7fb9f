//! Finalized blocks on disk, indexed by txid and by spent outpoint.
//!
//! Blocks are not synced: a crash loses a suffix of them, which is downloaded again. The index
//! trails the blocks, and its missing part is rebuilt from them at start-up.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use bitcoin::consensus::{Decodable, serialize};
use bitcoin::{OutPoint, Transaction, Txid, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use parking_lot::Mutex;
use tovana_protocol::base::{self, FinalizedBlock, TransactionPosition};
use tovana_protocol::{BaseHeight, encode};
use tovana_storage::{create_atomically, verify_manifests};

use super::block::remove_witnesses;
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

/// The first field of a row of `blocks`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum BlockFormat {
    Whole,
    /// The block's witnesses are only in `witnesses`.
    WithoutWitnesses,
}

pub(super) struct Store {
    database: Database,
    /// Big-endian height to [`BlockFormat`], finality record and serialized block.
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
        let build_record = |format: BlockFormat, contents: &bitcoin::Block| {
            [encode(&(format, block.finality)), serialize(contents)].concat()
        };
        let mut record = build_record(BlockFormat::Whole, &block.block);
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
            let mut stripped = block.block.clone();
            remove_witnesses(&mut stripped);
            record = build_record(BlockFormat::WithoutWitnesses, &stripped);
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
        let (format, block) = self.decode_block(&record)?;
        if format == BlockFormat::Whole && record.len() <= MAX_UNSPLIT_BLOCK_BYTES {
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
        let mut transaction = stripped.to_bitcoin();
        attach_witnesses(&mut transaction, &row)?;
        Ok(Some(transaction))
    }

    fn decode_block(&self, mut record: &[u8]) -> Result<(BlockFormat, FinalBlock), StoreError> {
        let mut decode = || {
            let (format, finality): (BlockFormat, FinalizedBlock) =
                BorshDeserialize::deserialize(&mut record).ok()?;
            Some((format, finality, BaseBlock::decode(finality.height, record).ok()?))
        };
        let (format, finality, mut contents) = decode().ok_or(StoreError::Corrupt("base block"))?;
        if format == BlockFormat::WithoutWitnesses {
            for (index, transaction) in (0..).zip(&mut contents.block.txdata) {
                let key =
                    build_position_key(TransactionPosition { height: finality.height, index });
                let row = self.witnesses.get(key)?.ok_or(StoreError::Corrupt("witness"))?;
                attach_witnesses(transaction, &row)?;
            }
        }
        Ok((format, FinalBlock { finality, contents: Arc::new(contents) }))
    }

    /// Checks a block that must be stored, and that each table has the rows of its last transaction.
    pub fn verify_block(&self, height: BaseHeight, has_witnesses: bool) -> Result<(), StoreError> {
        let record = self.blocks.get(height.0.to_be_bytes())?;
        let (_, block) = self.decode_block(record.as_deref().unwrap_or_default())?;
        let matches_header =
            if has_witnesses { block.matches_header() } else { block.matches_merkle_root() };
        let mut is_intact = block.hash.to_protocol() == block.finality.hash && matches_header;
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
        let Some(row) = self.blocks.last_key_value() else { return Ok(None) };
        Ok(Some(self.decode_block(&row.value()?)?.1))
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

fn attach_witnesses(transaction: &mut Transaction, mut row: &[u8]) -> Result<(), StoreError> {
    for input in &mut transaction.input {
        input.witness =
            Witness::consensus_decode(&mut row).map_err(|_| StoreError::Corrupt("witness"))?;
    }
    Ok(())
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

    fn build_final_block(contents: &bitcoin::Block) -> FinalBlock {
        let height = BaseHeight(0);
        let contents = Arc::new(BaseBlock::decode(height, &serialize(contents)).unwrap());
        let (hash, signature) = (contents.hash.to_protocol(), tovana_protocol::Signature([0; 64]));
        let finality = FinalizedBlock { height, hash, transaction_count: 1, signature };
        FinalBlock { finality, contents }
    }

    #[test]
    fn block_that_commits_to_missing_witnesses_is_intact_only_in_a_store_without_them() {
        let parent = tempfile::tempdir().unwrap();
        let store = Store::open(&parent.path().join("store")).unwrap();
        let mut contents = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        let commitment = [&[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed][..], &[0; 32]].concat();
        contents.txdata[0].output[0].script_pubkey = commitment.into();
        contents.header.merkle_root = contents.compute_merkle_root().unwrap();
        store.append_block(&build_final_block(&contents)).unwrap();
        store.verify_block(BaseHeight(0), false).unwrap();
        assert!(store.verify_block(BaseHeight(0), true).unwrap_err().is_corruption());
    }

    #[test]
    fn witnesses_of_a_large_block_are_stored_once_and_their_loss_is_detected() {
        let parent = tempfile::tempdir().unwrap();
        let store = Store::open(&parent.path().join("store")).unwrap();
        let mut contents = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        contents.txdata[0].input[0].witness.push(vec![7; 2 * MAX_UNSPLIT_BLOCK_BYTES]);
        let (block, bytes) = (build_final_block(&contents), serialize(&contents));
        let (height, finality) = (block.height, block.finality);
        store.append_block(&block).unwrap();
        assert!(store.blocks.get([0; 4]).unwrap().unwrap().len() < 1_000);
        assert_eq!(store.get_block(height).unwrap().as_ref(), Some(&block));

        let position = TransactionPosition { height, index: 0 };
        store.witnesses.remove(build_position_key(position)).unwrap();
        assert!(store.get_transaction_with_witnesses(position).unwrap_err().is_corruption());

        // Earlier releases stored the whole block.
        let record = [encode(&(tovana_protocol::FormatVersion::V1, finality)), bytes].concat();
        store.blocks.insert([0; 4], record).unwrap();
        assert_eq!(store.get_block(height).unwrap(), Some(block));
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
