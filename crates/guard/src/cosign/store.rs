//! The presigned graphs that this node certified, and how far vault indexes are used.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tovana_bridge::presign::{BatchGraph, Record, Reservation};
use tovana_protocol::{Address, Signature, VaultIndex};
use tovana_storage::{RecordTable, Store, StoreError};

use super::migration;

/// By the start and end of the batch's indexes, so that opening the store reads no graph.
const GRAPHS: RecordTable<(u32, u32), BatchGraph> = RecordTable::new("batch-graphs");
/// By the end of the reserved indexes. Only the highest is kept.
const RESERVATIONS: RecordTable<(u32, Signature), Reservation> = RecordTable::new("reservations");

pub struct GraphStore {
    store: Store,
    /// Held while a reservation is written, so that a lower one never replaces a higher.
    highest_reservation: Mutex<Option<Reservation>>,
    ranges: RwLock<BTreeMap<u32, u32>>,
    /// Shared by writes of graphs, so that a reload misses none of them.
    reload_lock: RwLock<()>,
    /// Lookups come in runs of neighbouring indexes.
    last_graph: Mutex<Option<Arc<BatchGraph>>>,
}

impl GraphStore {
    pub fn open(data_directory: &Path, store: &Store) -> anyhow::Result<Self> {
        let (highest_reservation, ranges, reload_lock, last_graph) = Default::default();
        let graphs =
            Self { store: store.clone(), highest_reservation, ranges, reload_lock, last_graph };
        migration::import_database(&graphs, data_directory)?;
        graphs.reload()?;
        Ok(graphs)
    }

    /// Reads the index again, for records that came back from the mirror.
    pub fn reload(&self) -> Result<(), StoreError> {
        if let Err(error) = migration::import_mirror(self, &self.store) {
            tracing::warn!("cannot convert the mirror's graphs: {error}");
        }
        let _reload_lock = self.reload_lock.write();
        let ranges = self.store.list_keys(GRAPHS)?.into_iter().collect();
        *self.ranges.write() = ranges;
        let mut highest = self.highest_reservation.lock();
        for (_, reservation) in self.store.list(RESERVATIONS)? {
            reservation.replace_if_higher(&mut highest);
        }
        Ok(())
    }

    /// Returns the MuSig2 signature of the vault input of `claimant`'s Repay.
    pub fn get_repay_signature(
        &self,
        claimant: &Address,
        index: VaultIndex,
    ) -> Result<Option<Signature>, StoreError> {
        Ok(self.get_graph(index)?.and_then(|graph| graph.get_repay_signature(claimant, index)))
    }

    /// Whether a stored batch has one of `indexes`, even if its graph is lost.
    pub(crate) fn has_batch_in(&self, indexes: std::ops::Range<u32>) -> bool {
        let ranges = self.ranges.read();
        ranges.range(..indexes.end).next_back().is_some_and(|(_, end)| *end > indexes.start)
    }

    /// Lists the indexes of each stored batch from `start` on.
    pub(crate) fn list_batches(&self, start: VaultIndex) -> Vec<std::ops::Range<u32>> {
        self.ranges.read().range(start.0..).map(|(&start, &end)| start..end).collect()
    }

    pub fn has_graph(&self, index: VaultIndex) -> bool {
        self.find_batch(index).is_some_and(|key| !self.store.is_lost(GRAPHS, &key))
    }

    /// Returns the graph of the batch that holds the vault. A lost one counts as absent, because
    /// the store reports it, and the caller's other vaults must not wait for it.
    pub fn get_graph(&self, index: VaultIndex) -> Result<Option<Arc<BatchGraph>>, StoreError> {
        let Some(key) = self.find_batch(index) else { return Ok(None) };
        let last = self.last_graph.lock().clone();
        if let Some(graph) = last.filter(|graph| build_graph_key(graph) == key) {
            return Ok(Some(graph));
        }
        let graph = match self.store.get(GRAPHS, &key) {
            Err(StoreError::Lost(_)) => None,
            result => result?.map(Arc::new),
        };
        self.last_graph.lock().clone_from(&graph);
        Ok(graph)
    }

    /// Deletes the graph of the batch that holds the vault. The highest reservation stays, so none of
    /// its indexes is signed again.
    pub(super) fn remove_graph(&self, index: VaultIndex) -> Result<(), StoreError> {
        let _reload_lock = self.reload_lock.read();
        let Some(key) = self.find_batch(index) else { return Ok(()) };
        self.store.remove(GRAPHS, &key)?;
        self.ranges.write().remove(&key.0);
        Ok(())
    }

    /// Returns the first index of each batch whose graph has no readable copy.
    pub(super) fn list_lost_batches(&self) -> impl Iterator<Item = VaultIndex> {
        self.store.list_lost_keys(GRAPHS).into_iter().map(|(start, _)| VaultIndex(start))
    }

    /// Blocks while a reservation is written.
    pub fn get_highest_reservation(&self) -> Option<Reservation> {
        self.highest_reservation.lock().clone()
    }

    /// Returns once every copy has the record, so that a signature may rely on it.
    pub fn write_record(&self, record: &Record) -> Result<(), StoreError> {
        match record {
            Record::Reservation(reservation) => self.raise_reservation(reservation),
            Record::Graph(graph) => self.insert_graph(graph, Store::insert),
        }
    }

    /// Stores a verified record on which an earlier signature relies, in any copy that works.
    pub(super) fn restore_record(&self, record: &Record) -> Result<(), StoreError> {
        match record {
            Record::Reservation(reservation) => {
                let key = build_reservation_key(reservation);
                self.store.insert_best_effort(RESERVATIONS, &key, reservation)
            }
            Record::Graph(graph) => self.insert_graph(graph, |store, table, key, graph| {
                store.insert_best_effort(table, key, graph).or_else(StoreError::ignore_conflict)
            }),
        }
    }

    /// Stores a verified `reservation` below which the signer will not sign, even if the file of
    /// that very reservation is unreadable.
    pub(super) fn recover_reservation(&self, reservation: &Reservation) -> Result<(), StoreError> {
        if self.store.list_lost_keys(RESERVATIONS).contains(&build_reservation_key(reservation)) {
            self.restore_record(&Record::Reservation(reservation.clone()))?;
        }
        self.raise_reservation(reservation)
    }

    /// Writes the highest reservation again if its file is lost.
    pub(super) fn repair_reservation(&self) -> Result<(), StoreError> {
        match &*self.highest_reservation.lock() {
            Some(highest) if !self.store.list_lost_keys(RESERVATIONS).is_empty() => {
                self.restore_record(&Record::Reservation(highest.clone()))?;
                self.remove_lower_reservations(highest)
            }
            _ => Ok(()),
        }
    }

    fn raise_reservation(&self, reservation: &Reservation) -> Result<(), StoreError> {
        let mut highest = self.highest_reservation.lock();
        if reservation.replace_if_higher(&mut highest.clone()) {
            self.store.insert(RESERVATIONS, &build_reservation_key(reservation), reservation)?;
            *highest = Some(reservation.clone());
            self.remove_lower_reservations(reservation)?;
        }
        Ok(())
    }

    fn remove_lower_reservations(&self, highest: &Reservation) -> Result<(), StoreError> {
        let highest_key = build_reservation_key(highest);
        (self.store.list_keys(RESERVATIONS)?.iter())
            .filter(|key| key.0 <= highest_key.0 && **key != highest_key)
            .try_for_each(|key| self.store.remove(RESERVATIONS, key))
    }

    fn insert_graph(
        &self,
        graph: &BatchGraph,
        insert: impl Fn(
            &Store,
            RecordTable<(u32, u32), BatchGraph>,
            &(u32, u32),
            &BatchGraph,
        ) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let _reload_lock = self.reload_lock.read();
        let key @ (start, end) = build_graph_key(graph);
        insert(&self.store, GRAPHS, &key, graph)?;
        self.ranges.write().insert(start, end);
        Ok(())
    }

    fn find_batch(&self, index: VaultIndex) -> Option<(u32, u32)> {
        let ranges = self.ranges.read();
        let (&start, &end) = ranges.range(..=index.0).next_back()?;
        (index.0 < end).then_some((start, end))
    }
}

fn build_graph_key(graph: &BatchGraph) -> (u32, u32) {
    (graph.get_indexes().start, graph.get_indexes().end)
}

fn build_reservation_key(reservation: &Reservation) -> (u32, Signature) {
    (reservation.get_indexes().end, reservation.signature)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tovana_protocol::{NetworkId, SecretKey};
    use tovana_storage::FileSystem;

    use super::*;

    #[test]
    fn a_peers_copy_replaces_the_corrupt_file_of_the_highest_reservation() {
        let directory = tempfile::tempdir().unwrap();
        let open = || {
            let store = Store::open(Arc::new(FileSystem::new(directory.path())), None);
            GraphStore::open(directory.path(), &store).unwrap()
        };
        let key = SecretKey::from_seed([1; 32]);
        let reservation =
            Reservation::sign(&NetworkId([0; 32]), &key, key.get_address(), VaultIndex(7), 1);
        open().write_record(&Record::Reservation(reservation.clone())).unwrap();
        for entry in fs::read_dir(directory.path().join("reservations")).unwrap() {
            fs::write(entry.unwrap().path(), [0; 64]).unwrap();
        }

        let graphs = open();
        assert_eq!(graphs.get_highest_reservation(), None);
        graphs.recover_reservation(&reservation).unwrap();
        assert_eq!(open().get_highest_reservation(), Some(reservation));
    }
}
