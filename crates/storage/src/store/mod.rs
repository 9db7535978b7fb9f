//! Write-once, checksummed records, in a primary copy and an optional mirror.
//!
//! A signature may rely on a record only once every copy has it. A read needs either copy, and no
//! write. Each record is one file, so any file system and any backup tool will do.

mod copies;
mod mirror;
mod scrubber;
mod table;
mod volume;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use tovana_protocol::{Address, DecodeError, FormatVersion, NetworkId, decode, encode};

use self::copies::{Copies, Redundancy};
pub use self::mirror::MirrorConfig;
use self::mirror::{Mirror, Status};
pub use self::scrubber::Scrubber;
pub use self::table::RecordTable;
use self::volume::Volume;
use crate::disk::{Disk, FileError};
use crate::{Database, Table};

const IMPORT_BATCH_ROWS: usize = 64;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("record {} already holds another value", .0.display())]
    Conflict(PathBuf),
    #[error(
        "{0}, and no other copy is readable; restore the file from a backup, or delete it if \
         there is none"
    )]
    Lost(FileError),
    #[error("{0}; check that the volume is mounted, writable and not full")]
    File(FileError),
    #[error("record {} was written by another version: {cause}", path.display())]
    Format { path: PathBuf, cause: DecodeError },
    #[error(
        "mirror {} is missing or empty; mount its volume, or create the file {} to fill it again",
        root.display(),
        marker.display()
    )]
    EmptyMirror { root: PathBuf, marker: PathBuf },
    #[error(
        "mirror {} belongs to node {address} of network {network_id}; set mirror_dir to another \
         directory",
        root.display()
    )]
    ForeignMirror { root: PathBuf, network_id: NetworkId, address: Address },
    #[error("mirror {} is being synchronized", .0.display())]
    IncompleteMirror(PathBuf),
    #[error("cannot import a table: {0}")]
    Import(String),
}

impl From<FileError> for StoreError {
    fn from(error: FileError) -> Self {
        Self::File(error)
    }
}

/// Cheap to clone. Calls block.
#[derive(Clone)]
pub struct Store(Arc<Copies>);

impl Store {
    /// Succeeds whatever state the disks are in. Run a [`Scrubber`] for as long as it is open.
    pub fn open(primary: Arc<dyn Disk>, mirror: Option<MirrorConfig>) -> Self {
        let mirror = mirror.map(Mirror::new).inspect(|mirror| mirror.update_status(&*primary));
        Self(Arc::new(Copies::new(Volume::new(primary), mirror)))
    }

    /// Succeeds once every copy durably holds `value`. After an error, either copy may hold it.
    pub fn insert<K: BorshSerialize, V: BorshSerialize>(
        &self,
        table: RecordTable<K, V>,
        key: &K,
        value: &V,
    ) -> Result<(), StoreError> {
        let payload = encode(&(FormatVersion::V1, value));
        self.0.insert_record(&table.build_path(key), payload, Redundancy::EveryCopy)
    }

    /// Succeeds once one copy durably holds `value`, and leaves the other to the scrubber. It
    /// replaces unreadable copies, so the caller must have verified that `value` belongs to `key`.
    pub fn insert_best_effort<K: BorshSerialize, V: BorshSerialize>(
        &self,
        table: RecordTable<K, V>,
        key: &K,
        value: &V,
    ) -> Result<(), StoreError> {
        let payload = encode(&(FormatVersion::V1, value));
        self.0.insert_record(&table.build_path(key), payload, Redundancy::AnyCopy)
    }

    pub fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: RecordTable<K, V>,
        key: &K,
    ) -> Result<Option<V>, StoreError> {
        let path = table.build_path(key);
        let Some(payload) = self.0.read_record(&path)? else { return Ok(None) };
        let (FormatVersion::V1, value) =
            decode(&payload).map_err(|cause| StoreError::Format { path, cause })?;
        Ok(Some(value))
    }

    /// Whether [`Self::get`] can find the record, unless the primary copy has lost it unnoticed.
    /// It does not access the mirror, where each read takes a thread.
    pub fn may_contain<K: BorshSerialize, V>(&self, table: RecordTable<K, V>, key: &K) -> bool {
        self.check_redundancy().is_err()
            || !matches!(self.0.primary.read_record(&table.build_path(key)), Ok(None))
    }

    /// Lists the keys in either copy, in the order of their encodings.
    pub fn list_keys<K: BorshDeserialize, V>(
        &self,
        table: RecordTable<K, V>,
    ) -> Result<Vec<K>, StoreError> {
        self.list_keys_with_prefix(table, &())
    }

    /// Lists the keys whose encoding starts with that of `prefix`, and decodes no other.
    pub fn list_keys_with_prefix<K: BorshDeserialize, V>(
        &self,
        table: RecordTable<K, V>,
        prefix: &impl BorshSerialize,
    ) -> Result<Vec<K>, StoreError> {
        let paths = self.0.list_records(table.get_directory(), &table::build_file_name(prefix))?;
        Ok(paths.iter().filter_map(|path| table.parse_key(path)).collect())
    }

    /// Skips lost records, which [`Self::check_primary`] reports.
    pub fn list<K: BorshSerialize + BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: RecordTable<K, V>,
    ) -> Result<Vec<(K, V)>, StoreError> {
        let read_row = |key| match self.get(table, &key) {
            Ok(None) | Err(StoreError::Lost(_)) => None,
            Ok(Some(value)) => Some(Ok((key, value))),
            Err(error) => Some(Err(error)),
        };
        self.list_keys(table)?.into_iter().filter_map(read_row).collect()
    }

    /// The record can reappear after a crash, or from a mirror that was unavailable.
    pub fn remove<K: BorshSerialize, V>(
        &self,
        table: RecordTable<K, V>,
        key: &K,
    ) -> Result<(), StoreError> {
        let path = table.build_path(key);
        self.0.remove_file(&path, &path)
    }

    /// Removes the record only if every copy is corrupt or absent. A read error or an unavailable
    /// mirror may hide a valid copy, so the record then remains.
    pub fn remove_if_corrupt<K: BorshSerialize, V>(
        &self,
        table: RecordTable<K, V>,
        key: &K,
    ) -> Result<(), StoreError> {
        self.0.remove_corrupt_record(&table.build_path(key))
    }

    /// Moves the rows of `source` into `table`. A record that is already stored takes precedence.
    pub fn import_table<K, V>(
        &self,
        database: &Database,
        source: Table<K, V>,
        table: RecordTable<K, V>,
    ) -> Result<(), StoreError>
    where
        K: BorshSerialize + BorshDeserialize,
        V: BorshSerialize + BorshDeserialize,
    {
        let to_error = |error: crate::StorageError| StoreError::Import(error.to_string());
        loop {
            let rows = database.list_from(source, &(), IMPORT_BATCH_ROWS).map_err(to_error)?;
            if rows.is_empty() {
                return Ok(());
            }
            for (key, value) in &rows {
                self.insert_best_effort(table, key, value).or_else(StoreError::ignore_conflict)?;
            }
            (database
                .write(|batch| rows.iter().try_for_each(|(key, _)| batch.remove(source, key))))
            .map_err(to_error)?;
        }
    }

    /// Passes each record of an obsolete table to `convert`, and then removes it. A record whose
    /// every copy is corrupt is removed too, so its owner must be able to notice the gap.
    pub fn drain_table<K: BorshSerialize + BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: RecordTable<K, V>,
        mut convert: impl FnMut(&K, V) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let drain_record = |key| {
            match self.get(table, &key) {
                Err(StoreError::Lost(error)) if error.is_corruption() => {}
                Ok(None) => return Ok(()),
                Ok(Some(value)) => convert(&key, value)?,
                Err(error) => return Err(error),
            }
            self.remove(table, &key)
        };
        self.list_keys(table)?.into_iter().map(drain_record).fold(Ok(()), Result::and)
    }

    /// Whether the record was found to have no readable copy. It does not access the disks.
    pub fn is_lost<K: BorshSerialize, V>(&self, table: RecordTable<K, V>, key: &K) -> bool {
        self.0.faults.lock().get(&table.build_path(key)).is_some_and(|fault| fault.is_lost)
    }

    /// Lists the keys for which [`Self::is_lost`] holds.
    pub fn list_lost_keys<K: BorshDeserialize, V>(&self, table: RecordTable<K, V>) -> Vec<K> {
        let faults = self.0.faults.lock();
        let lost = faults.iter().filter(|(_, fault)| fault.is_lost);
        lost.filter_map(|(path, _)| table.parse_key(path)).collect()
    }

    /// Fires when a record has become readable that an earlier read or listing may have missed, and
    /// when the user has deleted a lost one.
    pub fn subscribe_to_restores(&self) -> watch::Receiver<()> {
        self.0.restores.subscribe()
    }

    pub fn has_mirror(&self) -> bool {
        self.0.mirror.is_some()
    }

    pub fn get_mirror_root(&self) -> Option<&Path> {
        self.0.mirror.as_ref().map(Mirror::get_root)
    }

    /// Grows each time that a new or returned mirror has got every record. What others keep on its
    /// volume must then be compared too.
    pub fn count_mirror_fills(&self) -> u64 {
        self.0.mirror.as_ref().map_or(0, |mirror| mirror.fill_count.load(Ordering::Relaxed))
    }

    /// Fails while a record is lost, or its primary copy is known to be bad.
    pub fn check_primary(&self) -> Result<(), StoreError> {
        let faults = self.0.faults.lock();
        let fault = (faults.values().find(|fault| fault.is_lost))
            .or_else(|| faults.values().find(|fault| fault.primary.is_some()));
        fault.and_then(|fault| fault.to_error()).map_or(Ok(()), Err)
    }

    /// Fails while there is a mirror that may lack a record.
    pub fn check_mirror(&self) -> Result<(), StoreError> {
        let Some(mirror) = &self.0.mirror else { return Ok(()) };
        let status = mirror.status.lock().clone();
        match (status, self.0.faults.lock().values().find_map(|fault| fault.mirror.clone())) {
            (Status::Unavailable(error), _) => Err(error),
            (_, Some(error)) => Err(error.into()),
            (Status::Incomplete, None) => {
                Err(StoreError::IncompleteMirror(mirror.get_root().into()))
            }
            (Status::Complete, None) => Ok(()),
        }
    }

    /// Fails while any record may lack a copy.
    pub fn check_redundancy(&self) -> Result<(), StoreError> {
        self.check_primary().and_then(|()| self.check_mirror())
    }
}

impl StoreError {
    /// For a caller to which the stored value is as good as its own.
    pub fn ignore_conflict(self) -> Result<(), Self> {
        match self {
            Self::Conflict(_) => Ok(()),
            error => Err(error),
        }
    }
}
