//! The presigned graphs that this node certified, and how far vault indexes are used.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tovana_bridge::presign::{BatchGraph, Record, Reservation};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, Signature, VaultIndex};
use tovana_storage::{Database, StorageError, Table};

/// Keyed by first vault index, big-endian so that new batches append.
const GRAPHS: Table<[u8; 4], BatchGraph> = Table::new("graphs");
/// The end of each batch's index range, so that opening the store reads no graph.
const RANGES: Table<[u8; 4], u32> = Table::new("ranges");
const HIGHEST_RESERVATION: Table<(), Reservation> = Table::new("highest_reservation");

/// Has its own file, so that a large write does not hold up other services.
pub struct GraphStore {
    database: Database,
    ranges: RwLock<BTreeMap<u32, u32>>,
    /// Lookups come in runs of neighbouring indexes.
    last_graph: Mutex<Option<Arc<BatchGraph>>>,
}

impl GraphStore {
    pub(crate) fn open(data_directory: &Path) -> Result<Self, StorageError> {
        let database = Database::open(&data_directory.join("graphs.redb"))?;
        let rows = database.list(RANGES)?.into_iter();
        let ranges = rows.map(|(start, end)| (u32::from_be_bytes(start), end)).collect();
        Ok(Self { database, ranges: RwLock::new(ranges), last_graph: Mutex::default() })
    }

    pub(crate) async fn wait_for_failure(&self) -> &str {
        self.database.wait_for_failure().await
    }

    /// Returns the MuSig2 signature of the vault input of `claimant`'s Repay.
    pub fn get_repay_signature(
        &self,
        claimant: &Address,
        index: VaultIndex,
    ) -> Result<Option<Signature>, StorageError> {
        Ok(self.get_graph(index)?.and_then(|graph| graph.get_repay_signature(claimant, index)))
    }

    /// The signature is verified if this node required that channel when it signed the vault.
    pub fn get_reject_signature(
        &self,
        claimant: &Address,
        reject_tree: &FanOutTree,
        index: VaultIndex,
    ) -> Result<Option<Signature>, StorageError> {
        let graph = self.get_graph(index)?;
        Ok(graph.and_then(|graph| graph.get_reject_signature(claimant, reject_tree, index)))
    }

    /// Returns an index above that of every stored vault.
    pub fn get_next_vault_index(&self) -> VaultIndex {
        VaultIndex(self.ranges.read().last_key_value().map_or(0, |(_, &end)| end))
    }

    pub fn has_graph(&self, index: VaultIndex) -> bool {
        self.find_batch(index).is_some()
    }

    /// Returns the graph of the batch that holds the vault.
    pub fn get_graph(&self, index: VaultIndex) -> Result<Option<Arc<BatchGraph>>, StorageError> {
        let Some(start) = self.find_batch(index) else { return Ok(None) };
        let last = self.last_graph.lock().clone();
        if let Some(graph) = last.filter(|graph| graph.get_indexes().start == start) {
            return Ok(Some(graph));
        }
        let graph = self.database.get(GRAPHS, &start.to_be_bytes())?.map(Arc::new);
        self.last_graph.lock().clone_from(&graph);
        Ok(graph)
    }

    pub(super) fn get_highest_reservation(&self) -> Result<Option<Reservation>, StorageError> {
        self.database.get(HIGHEST_RESERVATION, &())
    }

    /// Returns once the record is on disk.
    pub(super) fn write_record(&self, record: &Record) -> Result<(), StorageError> {
        match record {
            Record::Reservation(reservation) => self.raise_reservation(reservation),
            Record::Graph(graph) => self.insert_graph(graph),
        }
    }

    fn raise_reservation(&self, reservation: &Reservation) -> Result<(), StorageError> {
        // Readers see only synced commits, so a higher reservation makes the sync unnecessary.
        if !reservation.raise(&mut self.get_highest_reservation()?) {
            return Ok(());
        }
        self.database.write(|batch| {
            if reservation.raise(&mut batch.get(HIGHEST_RESERVATION, &())?) {
                batch.put(HIGHEST_RESERVATION, &(), reservation)?;
            }
            Ok(())
        })
    }

    fn insert_graph(&self, graph: &BatchGraph) -> Result<(), StorageError> {
        let indexes = graph.get_indexes();
        self.database.write(|batch| {
            batch.put(GRAPHS, &indexes.start.to_be_bytes(), graph)?;
            batch.put(RANGES, &indexes.start.to_be_bytes(), &indexes.end)
        })?;
        self.ranges.write().insert(indexes.start, indexes.end);
        Ok(())
    }

    fn find_batch(&self, index: VaultIndex) -> Option<u32> {
        let ranges = self.ranges.read();
        let (&start, &end) = ranges.range(..=index.0).next_back()?;
        (index.0 < end).then_some(start)
    }
}
