//! Every entry that an overflowing mempool has held since the last block, in a temporary file.
//!
//! No eviction order is safe, because the bids that evict a package can be withdrawn before the block.
//! So eviction only frees memory, and the next block is selected from this file.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use redb::{
    BackendError, Database, ReadableTable, StorageBackend, StorageError, Table, TableDefinition,
    WriteTransaction,
};

use super::candidate::Candidate;
use super::chain::list_spent_outpoints;
use super::mempool::{Entry, EntryId};
use super::selection::{Member, PackageGraph, Rank, list_members, select_from_graph};
use crate::BLOCK_SLOT_COUNT;

/// To reach it within one block, admission would have to write over 1 GiB a second.
const MAX_FILE_BYTES: u64 = 64 << 30;
const CACHE_BYTES: usize = 128 << 20;

pub(super) struct Spill {
    /// Never committed: the database writes the pages that exceed its cache to the file.
    transaction: WriteTransaction,
    _database: Database,
    /// Every mempool entry with a lower id is stored.
    next_id: EntryId,
}

impl Spill {
    /// The file is unlinked, so a drop or a crash frees it.
    pub fn create_in(directory: &Path) -> Result<Self, redb::Error> {
        let file = TemporaryFile(tempfile::tempfile_in(directory)?);
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file)?;
        Ok(Self { transaction: database.begin_write()?, _database: database, next_id: 0 })
    }

    /// Stores those of `entries` that were admitted since the last call.
    pub fn append_entries(
        mut self,
        entries: &BTreeMap<EntryId, Entry>,
    ) -> Result<Self, redb::Error> {
        let mut tables = Tables::open(&self.transaction)?;
        let mut stored_ids = HashMap::new();
        for (id, entry) in entries.range(self.next_id..) {
            let mut members = list_members(entries, *id);
            for (member_id, _) in &mut members {
                if !stored_ids.contains_key(member_id) {
                    stored_ids.insert(*member_id, tables.resolve_id(&entries[member_id])?);
                }
                *member_id = stored_ids[member_id];
            }
            if stored_ids[id] == *id {
                tables.insert_entry(entry, members)?;
            }
            self.next_id = id + 1;
        }
        drop(tables);
        Ok(self)
    }

    /// Returns the transactions of the next block, parents first.
    pub fn select_block(self) -> Result<Vec<Candidate>, redb::Error> {
        let Tables { ranks, mut graph, .. } = Tables::open(&self.transaction)?;
        let ranks = ranks.iter()?.map(|row| row.map(|(key, _)| decode_rank(key.value())));
        let selection = select_from_graph(&mut graph, ranks, BLOCK_SLOT_COUNT)?;
        selection.ids.into_iter().map(|id| Ok(graph.read_candidate(id)?)).collect()
    }
}

/// The best rank has the lowest key.
fn encode_rank(rank: Rank) -> (u64, EntryId) {
    (!rank.fee_rate, rank.get_id())
}

fn decode_rank((inverted_fee_rate, id): (u64, EntryId)) -> Rank {
    Rank::new(!inverted_fee_rate, id)
}

struct Tables<'a> {
    ids: Table<'a, &'static [u8; 32], EntryId>,
    ranks: Table<'a, (u64, EntryId), ()>,
    graph: StoredGraph<'a>,
}

struct StoredGraph<'a> {
    candidates: Table<'a, EntryId, &'static [u8]>,
    packages: Table<'a, EntryId, Vec<Member>>,
    /// The key is an outpoint and an entry that spends it.
    spenders: Table<'a, (&'static [u8; 32], u32, EntryId), ()>,
    conflicted: Table<'a, EntryId, ()>,
}

impl<'a> Tables<'a> {
    fn open(transaction: &'a WriteTransaction) -> Result<Self, redb::TableError> {
        Ok(Self {
            ids: transaction.open_table(TableDefinition::new("ids"))?,
            ranks: transaction.open_table(TableDefinition::new("ranks"))?,
            graph: StoredGraph {
                candidates: transaction.open_table(TableDefinition::new("candidates"))?,
                packages: transaction.open_table(TableDefinition::new("packages"))?,
                spenders: transaction.open_table(TableDefinition::new("spenders"))?,
                conflicted: transaction.open_table(TableDefinition::new("conflicted"))?,
            },
        })
    }

    /// A transaction that was evicted and admitted again keeps its first id, or it would conflict with
    /// itself.
    fn resolve_id(&mut self, entry: &Entry) -> Result<EntryId, StorageError> {
        let (txid, id) = (entry.candidate.txid.as_byte_array(), entry.rank.get_id());
        if let Some(first_id) = self.ids.get(txid)? {
            return Ok(first_id.value());
        }
        self.ids.insert(txid, id)?;
        Ok(id)
    }

    fn insert_entry(&mut self, entry: &Entry, members: Vec<Member>) -> Result<(), StorageError> {
        let (id, Candidate { txid, transaction, spent, .. }) =
            (entry.rank.get_id(), &entry.candidate);
        self.ranks.insert(encode_rank(entry.rank), ())?;
        self.graph.candidates.insert(id, &serialize(&(txid, transaction, spent))[..])?;
        self.graph.packages.insert(id, members)?;
        for outpoint in list_spent_outpoints(transaction) {
            self.graph.spenders.insert((outpoint.txid.as_byte_array(), outpoint.vout, id), ())?;
        }
        Ok(())
    }
}

fn build_corruption_error(id: EntryId) -> StorageError {
    StorageError::Corrupted(format!("mempool entry {id} is missing or invalid"))
}

impl StoredGraph<'_> {
    fn read_candidate(&self, id: EntryId) -> Result<Candidate, StorageError> {
        (self.candidates.get(id)?)
            .and_then(|bytes| deserialize(bytes.value()).ok())
            .and_then(|(txid, transaction, spent)| Candidate::new(txid, transaction, spent).ok())
            .ok_or_else(|| build_corruption_error(id))
    }
}

impl PackageGraph for StoredGraph<'_> {
    type Error = StorageError;

    fn list_members(&self, id: EntryId) -> Result<Vec<Member>, StorageError> {
        Ok(self.packages.get(id)?.ok_or_else(|| build_corruption_error(id))?.value())
    }

    fn is_conflicted(&self, id: EntryId) -> Result<bool, StorageError> {
        Ok(self.conflicted.get(id)?.is_some())
    }

    fn spend_inputs(&mut self, id: EntryId) -> Result<(), StorageError> {
        for outpoint in list_spent_outpoints(&self.read_candidate(id)?.transaction) {
            let build_key = |id| (outpoint.txid.as_byte_array(), outpoint.vout, id);
            for row in self.spenders.range(build_key(0)..=build_key(EntryId::MAX))? {
                self.conflicted.insert(row?.0.value().2, ())?;
            }
        }
        Ok(())
    }
}

/// Bounded by [`MAX_FILE_BYTES`], and never synced.
#[derive(Debug)]
struct TemporaryFile(File);

impl StorageBackend for TemporaryFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn set_len(&self, byte_count: u64) -> Result<(), BackendError> {
        if byte_count > MAX_FILE_BYTES {
            let message = format!("byte_count is {byte_count}; expected at most {MAX_FILE_BYTES}");
            return Err(io::Error::new(io::ErrorKind::FileTooLarge, message).into());
        }
        Ok(self.0.set_len(byte_count)?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(buffer, offset)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(bytes, offset)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }
}
