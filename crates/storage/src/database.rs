//! Tables of versioned Borsh values in one redb file.

use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use redb::{ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::SetOnce;
use tovana_protocol::{DecodeError, FormatVersion, decode, encode};

use crate::create_atomically;

/// The default of 1 GiB would be a node's whole memory budget.
const CACHE_BYTES: usize = 16 << 20;

type Bytes = &'static [u8];

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot open database {}: {cause}", path.display())]
    Open { path: PathBuf, cause: redb::DatabaseError },
    #[error("database operation failed: {0}")]
    Database(redb::Error),
    #[error("table {table} holds an unreadable record: {cause}")]
    Record { table: &'static str, cause: DecodeError },
}

impl<E: Into<redb::Error>> From<E> for StorageError {
    fn from(error: E) -> Self {
        Self::Database(error.into())
    }
}

/// The name and types of a table. Rows sort by the bytes of the encoded key, so use
/// `to_be_bytes` for an integer key whose order matters.
pub struct Table<K, V> {
    name: &'static str,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Table<K, V> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }

    fn get_definition(self) -> TableDefinition<'static, Bytes, Bytes> {
        TableDefinition::new(self.name)
    }

    fn decode<T: BorshDeserialize>(self, bytes: &[u8]) -> Result<T, StorageError> {
        decode(bytes).map_err(|cause| StorageError::Record { table: self.name, cause })
    }

    fn decode_value(self, bytes: &[u8]) -> Result<V, StorageError>
    where
        V: BorshDeserialize,
    {
        self.decode(bytes).map(|(FormatVersion::V1, value)| value)
    }
}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

/// Calls block, so async callers run large ones on a blocking thread.
#[derive(Clone)]
pub struct Database {
    file: Arc<redb::Database>,
    failure: Arc<SetOnce<String>>,
}

/// Changes that commit together, with one sync.
pub struct Batch(redb::WriteTransaction);

impl Database {
    /// Opens or creates the file, and locks it against other processes.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let open = |path: &Path| redb::Database::builder().set_cache_size(CACHE_BYTES).create(path);
        match create_atomically(path, |path| open(path).map(drop)).and_then(|()| open(path)) {
            Ok(file) => Ok(Self { file: Arc::new(file), failure: Arc::default() }),
            Err(cause) => Err(StorageError::Open { path: path.to_owned(), cause }),
        }
    }

    /// Returns the first I/O error. Every later write fails too, until the file is opened again.
    pub async fn wait_for_failure(&self) -> &str {
        self.failure.wait().await
    }

    pub fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> Result<Option<V>, StorageError> {
        self.record_failure(|| {
            let Some(rows) = self.open_for_reading(table)? else { return Ok(None) };
            let value = rows.get(encode(key).as_slice())?;
            value.map(|value| table.decode_value(value.value())).transpose()
        })
    }

    pub fn list<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
    ) -> Result<Vec<(K, V)>, StorageError> {
        self.list_from(table, &(), usize::MAX)
    }

    /// Returns up to `limit` rows whose key is not below `start`, which may be a key's prefix.
    pub fn list_from<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        start: &impl BorshSerialize,
        limit: usize,
    ) -> Result<Vec<(K, V)>, StorageError> {
        self.record_failure(|| {
            let Some(rows) = self.open_for_reading(table)? else { return Ok(Vec::new()) };
            let start = encode(start);
            rows.range(start.as_slice()..)?
                .take(limit)
                .map(|row| {
                    let (key, value) = row?;
                    Ok((table.decode(key.value())?, table.decode_value(value.value())?))
                })
                .collect()
        })
    }

    pub fn put<K: BorshSerialize, V: BorshSerialize>(
        &self,
        table: Table<K, V>,
        key: &K,
        value: &V,
    ) -> Result<(), StorageError> {
        self.write(|batch| batch.put(table, key, value))
    }

    pub fn remove<K: BorshSerialize, V>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> Result<(), StorageError> {
        self.write(|batch| batch.remove(table, key))
    }

    /// Commits all the changes that `change` makes, or none if it fails.
    pub fn write<T>(
        &self,
        change: impl FnOnce(&mut Batch) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        self.record_failure(|| {
            let mut batch = Batch(self.file.begin_write()?);
            let result = change(&mut batch)?;
            batch.0.commit()?;
            Ok(result)
        })
    }

    fn record_failure<T>(
        &self,
        access: impl FnOnce() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        access().inspect_err(|error| {
            if let StorageError::Database(redb::Error::Io(_) | redb::Error::PreviousIo) = error {
                self.failure.set(error.to_string()).ok();
            }
        })
    }

    fn open_for_reading<K, V>(
        &self,
        table: Table<K, V>,
    ) -> Result<Option<ReadOnlyTable<Bytes, Bytes>>, StorageError> {
        match self.file.begin_read()?.open_table(table.get_definition()) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            result => Ok(Some(result?)),
        }
    }
}

impl Batch {
    /// Sees this batch's own changes. Batches are serialized, so a read and a write are atomic.
    pub fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> Result<Option<V>, StorageError> {
        let rows = self.0.open_table(table.get_definition())?;
        let value = rows.get(encode(key).as_slice())?;
        value.map(|value| table.decode_value(value.value())).transpose()
    }

    pub fn put<K: BorshSerialize, V: BorshSerialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
        value: &V,
    ) -> Result<(), StorageError> {
        let mut rows = self.0.open_table(table.get_definition())?;
        rows.insert(encode(key).as_slice(), encode(&(FormatVersion::V1, value)).as_slice())?;
        Ok(())
    }

    pub fn remove<K: BorshSerialize, V>(
        &mut self,
        table: Table<K, V>,
        key: &K,
    ) -> Result<(), StorageError> {
        self.0.open_table(table.get_definition())?.remove(encode(key).as_slice())?;
        Ok(())
    }

    /// Skips this batch's sync. A crash loses it unless a later batch has synced, so it is only
    /// for data that can be recomputed.
    pub fn skip_sync(&mut self) -> Result<(), StorageError> {
        Ok(self.0.set_durability(redb::Durability::None)?)
    }
}
