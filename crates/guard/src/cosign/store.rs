//! The presigned graphs that this node certified, and how far vault indexes are used.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::{Mutex, RwLock};
use tovana_bridge::presign::{BatchGraph, Record, Reservation};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, Signature, VaultIndex};
use tovana_storage::{Database, StorageError, Table};

use crate::mirror::{Mirror, MirrorTable};

/// Keyed by first vault index, big-endian so that new batches append.
const GRAPHS: Table<[u8; 4], BatchGraph> = Table::new("graphs");
/// The end of each batch's index range, so that opening the store reads no graph.
const RANGES: Table<[u8; 4], u32> = Table::new("ranges");
const HIGHEST_RESERVATION: Table<(), Reservation> = Table::new("highest_reservation");
const MIRRORED_GRAPHS: MirrorTable<[u8; 4], BatchGraph> = MirrorTable::new("graphs");
const MIRRORED_RESERVATION: MirrorTable<(), Reservation> = MirrorTable::new("reservation");

/// Has its own file, so that a large write does not hold up other services.
pub struct GraphStore {
    database: Database,
    mirror: Mirror,
    /// Held while a reservation is written, so that a lower one never replaces a higher.
    reservation_lock: Mutex<()>,
    ranges: RwLock<BTreeMap<u32, u32>>,
    /// Lookups come in runs of neighbouring indexes.
    last_graph: Mutex<Option<Arc<BatchGraph>>>,
}

impl GraphStore {
    pub(crate) fn open(data_directory: &Path, mirror: &Mirror) -> anyhow::Result<Self> {
        let database = Database::open(&data_directory.join("graphs.redb"))?;
        let rows = database.list(RANGES)?.into_iter();
        let ranges = rows.map(|(start, end)| (u32::from_be_bytes(start), end)).collect();
        let store = Self {
            database,
            mirror: mirror.clone(),
            reservation_lock: Mutex::default(),
            ranges: RwLock::new(ranges),
            last_graph: Mutex::default(),
        };
        store.synchronize_mirror()?;
        Ok(store)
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

    /// Returns once the record is on disk, and in the mirror.
    pub(super) fn write_record(&self, record: &Record) -> anyhow::Result<()> {
        match record {
            Record::Reservation(reservation) => self.raise_reservation(reservation),
            Record::Graph(graph) => {
                let key = graph.get_indexes().start.to_be_bytes();
                self.mirror.put(&MIRRORED_GRAPHS, &key, graph)?;
                Ok(self.insert_graph(graph)?)
            }
        }
    }

    fn synchronize_mirror(&self) -> anyhow::Result<()> {
        if let Some(reservation) = self.mirror.get(&MIRRORED_RESERVATION, &())? {
            self.raise_reservation(&reservation)?;
        }
        if let Some(reservation) = self.get_highest_reservation()? {
            self.mirror.put(&MIRRORED_RESERVATION, &(), &reservation)?;
        }
        let keys: Vec<_> = self.ranges.read().keys().map(|start| start.to_be_bytes()).collect();
        self.mirror.synchronize(
            &MIRRORED_GRAPHS,
            keys,
            |key| self.database.get(GRAPHS, key)?.context("a stored index range has no graph"),
            |_, graph| Ok(self.insert_graph(&graph)?),
        )
    }

    fn raise_reservation(&self, reservation: &Reservation) -> anyhow::Result<()> {
        let _guard = self.reservation_lock.lock();
        if reservation.replace_if_higher(&mut self.get_highest_reservation()?) {
            self.mirror.put(&MIRRORED_RESERVATION, &(), reservation)?;
            self.database.put(HIGHEST_RESERVATION, &(), reservation)?;
        }
        Ok(())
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
