//! Finalized blocks on disk, indexed by txid and by spent outpoint.
//!
//! Blocks are not synced: a crash loses a suffix of them, which is downloaded again. The index
//! trails the blocks, and its missing part is rebuilt from them at start-up.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use bitcoin::consensus::serialize;
use bitcoin::{OutPoint, Txid};
use borsh::BorshDeserialize;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use parking_lot::Mutex;
use tovana_protocol::base::{self, FinalizedBlock, TransactionPosition};
use tovana_protocol::{BaseHeight, FormatVersion, encode};
use tovana_storage::create_atomically;

use super::index::RecentIndex;
use super::{BaseBlock, Confirmation, FinalBlock};
use crate::{StoreError, ToBitcoin, ToProtocol};

const CACHE_BYTES: u64 = 8 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
/// The smallest limit that the library allows.
const JOURNAL_BYTES: u64 = 64 << 20;

/// A larger block also gets one row per transaction, so that reading one never costs a whole block.
/// A full block of ordinary payments is smaller.
const MAX_UNSPLIT_BLOCK_BYTES: usize = 128 << 10;
/// Each service that catches up reads the transactions of one block after another.
const MAX_DECODED_BLOCKS: usize = 4;

/// Stored among the positions, so that it changes atomically with them. No txid is this short.
const UNINDEXED_HEIGHT_KEY: &[u8] = b"unindexed-height";

pub(super) struct Store {
    database: Database,
    /// Big-endian height to format version, finality record and serialized block.
    blocks: Keyspace,
    /// Position to transaction without witnesses, for large blocks only.
    transactions: Keyspace,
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
        let builder = Database::builder(directory).cache_size(CACHE_BYTES).worker_threads(1);
        let database = builder.max_journaling_size(JOURNAL_BYTES).open()?;
        let build_options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
        let build_blob_options =
            || build_options().with_kv_separation(Some(KvSeparationOptions::default()));
        Ok(Self {
            blocks: database.keyspace("blocks", build_blob_options)?,
            transactions: database.keyspace("transactions", build_blob_options)?,
            positions: database.keyspace("positions", build_options)?,
            spends: database.keyspace("spends", build_options)?,
            database,
            decoded_blocks: Mutex::default(),
        })
    }

    pub fn append_block(&self, block: &FinalBlock) -> Result<(), StoreError> {
        let record =
            [encode(&(FormatVersion::V1, block.finality)), serialize(&block.block)].concat();
        if record.len() > MAX_UNSPLIT_BLOCK_BYTES {
            for (index, transaction) in (0..).zip(&block.block.txdata) {
                let key = build_position_key(TransactionPosition { height: block.height, index });
                self.transactions.insert(key, transaction.to_protocol().encode())?;
            }
        }
        Ok(self.blocks.insert(block.height.0.to_be_bytes(), record)?)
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
        let spends = index.spends.iter();
        ingest_rows(
            &self.spends,
            spends.map(|(outpoint, (txid, position))| {
                (serialize(outpoint), encode(&(txid.to_protocol(), position)))
            }),
        )?;
        let positions =
            index.positions.iter().map(|(txid, position)| (serialize(txid), encode(position)));
        ingest_rows(
            &self.positions,
            positions.chain([(UNINDEXED_HEIGHT_KEY.to_vec(), encode(&last_height.next()))]),
        )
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
        Ok(self
            .get_block(position.height)?
            .and_then(|block| block.strip_transaction(position.index)))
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
