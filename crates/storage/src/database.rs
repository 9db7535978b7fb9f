//! Tables of versioned Borsh values in one redb file.
//!
//! redb verifies its checksums only in a repair. So the whole file is verified when it is opened,
//! and each row has a checksum of its own for corruption that happens later.

use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use redb::backends::InMemoryBackend;
use redb::{
    ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend as _, TableDefinition,
    TableError,
};
use sha2::{Digest, Sha256};
use tokio::sync::SetOnce;
use tovana_protocol::{DecodeError, decode, encode};

use crate::create_atomically;

/// The default of 1 GiB would be a node's whole memory budget.
const CACHE_BYTES: usize = 16 << 20;

/// The first byte of a row that holds only its value.
const PLAIN_ROW_VERSION: u8 = 0;
/// The first byte of a row that holds a checksum, and then its value.
const CHECKSUMMED_ROW_VERSION: u8 = 1;
const ROW_CHECKSUM_BYTES: usize = 8;

type Bytes = &'static [u8];

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot open database {}: {cause}", path.display())]
    Open { path: PathBuf, cause: redb::DatabaseError },
    #[error("database {} is corrupt ({cause}); restore it from a backup, or delete it", path.display())]
    Corrupt { path: PathBuf, cause: String },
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

    fn decode_value(self, key: &[u8], row: &[u8]) -> Result<V, StorageError>
    where
        V: BorshDeserialize,
    {
        let value = match row {
            [PLAIN_ROW_VERSION, value @ ..] => Some(value),
            _ => row.get(1 + ROW_CHECKSUM_BYTES..).filter(|value| encode_row(key, value) == row),
        };
        let describe = || format!("checksum mismatch in a row of table {}", self.name);
        self.decode(value.ok_or_else(|| redb::Error::Corrupted(describe()))?)
    }
}

fn encode_row(key: &[u8], value: &[u8]) -> Vec<u8> {
    let checksum = Sha256::new().chain_update(key).chain_update(value).finalize();
    [&[CHECKSUMMED_ROW_VERSION], &checksum[..ROW_CHECKSUM_BYTES], value].concat()
}

/// Opens the file and verifies every page.
fn open_verified(path: &Path) -> Result<redb::Database, StorageError> {
    let open = || {
        let mut builder = redb::Database::builder();
        builder.set_cache_size(CACHE_BYTES);
        create_atomically(path, |path| builder.create(path).map(drop))?;
        let mut file = builder.open(path)?;
        file.check_integrity().map(|_| file)
    };
    // redb trusts the pages that it reads before the check, and may panic on a corrupt one.
    let cause = match std::panic::catch_unwind(open) {
        Ok(Ok(file)) => return Ok(file),
        Ok(Err(cause)) if is_corruption(&cause) => cause.to_string(),
        Ok(Err(cause)) => return Err(StorageError::Open { path: path.to_owned(), cause }),
        Err(_) => "malformed page".to_owned(),
    };
    Err(StorageError::Corrupt { path: path.to_owned(), cause })
}

fn is_corruption(error: &redb::DatabaseError) -> bool {
    match error {
        redb::DatabaseError::Storage(redb::StorageError::Io(error)) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        redb::DatabaseError::Storage(redb::StorageError::Corrupted(_))
        | redb::DatabaseError::UpgradeRequired(_) => true,
        _ => false,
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

/// Changes that commit together.
pub struct Batch(redb::WriteTransaction);

impl Database {
    /// Opens or creates the file, and locks it against other processes.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        Ok(Self { file: Arc::new(open_verified(path)?), failure: Arc::default() })
    }

    /// As [`Self::open`], but renames a corrupt file to `*.corrupt` and starts with an empty one.
    /// For a node that must not stay down.
    pub fn open_or_reset(path: &Path) -> Result<Self, StorageError> {
        match Self::open(path) {
            Err(StorageError::Corrupt { cause, .. }) => {
                let corrupt_path = path.with_added_extension("corrupt");
                std::fs::rename(path, &corrupt_path)?;
                tracing::error!(
                    ?corrupt_path,
                    cause,
                    "replaced a corrupt database with an empty one"
                );
                Self::open(path)
            }
            result => result,
        }
    }

    /// Opens a copy in memory, because even a read repairs the file of a process that was killed.
    /// Returns `None` if the file is missing or unreadable. It may be so while a process writes it.
    pub fn open_copy(path: &Path) -> Option<Self> {
        let bytes = std::fs::read(path).ok()?;
        let open = move || {
            let backend = InMemoryBackend::new();
            backend.set_len(bytes.len() as u64).and_then(|()| backend.write(0, &bytes)).ok()?;
            let mut file = redb::Database::builder()
                .set_cache_size(CACHE_BYTES)
                .create_with_backend(backend)
                .ok()?;
            file.check_integrity().ok().map(|_| file)
        };
        let file = std::panic::catch_unwind(open).ok()??;
        Some(Self { file: Arc::new(file), failure: Arc::default() })
    }

    /// Returns the first I/O error or corruption. Only opening the file again recovers from it.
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
            let key = encode(key);
            let value = rows.get(key.as_slice())?;
            value.map(|value| table.decode_value(&key, value.value())).transpose()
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
                    Ok((
                        table.decode(key.value())?,
                        table.decode_value(key.value(), value.value())?,
                    ))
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
            // The library otherwise takes a corrupt last commit for an interrupted one, and drops it.
            batch.0.set_two_phase_commit(true);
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
            if let StorageError::Database(
                redb::Error::Io(_) | redb::Error::PreviousIo | redb::Error::Corrupted(_),
            ) = error
            {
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
        let key = encode(key);
        let value = rows.get(key.as_slice())?;
        value.map(|value| table.decode_value(&key, value.value())).transpose()
    }

    pub fn put<K: BorshSerialize, V: BorshSerialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
        value: &V,
    ) -> Result<(), StorageError> {
        let mut rows = self.0.open_table(table.get_definition())?;
        let key = encode(key);
        rows.insert(key.as_slice(), encode_row(&key, &encode(value)).as_slice())?;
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
