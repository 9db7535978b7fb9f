//! The chain's rows on disk. They are derived from the block store, and rebuilt from it if corrupt.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions};

use super::NodeError;
use crate::ledger::rows::{Changes, StoredRows};

const INDEX_DIRECTORY: &str = "index-v1";
/// Exists from the end of the index's creation until a failed read.
const VALID_MARKER_FILE: &str = "index-v1.valid";
const CACHE_BYTES: u64 = 32 << 20;

pub(super) struct Index {
    rows: Keyspace,
    _database: Database,
    marker_path: PathBuf,
    read_failure: OnceLock<String>,
}

impl Index {
    /// The caller must hold the lock of the block store in `directory`.
    pub fn open(directory: &Path) -> Result<Self, fjall::Error> {
        let (path, marker_path) =
            (directory.join(INDEX_DIRECTORY), directory.join(VALID_MARKER_FILE));
        if !marker_path.try_exists()? && path.try_exists()? {
            std::fs::remove_dir_all(&path)?;
        }
        tovana_storage::verify_manifests(&path)?;
        let database = Database::builder(path).cache_size(CACHE_BYTES).worker_threads(1).open()?;
        // A whole filter of a large table would not fit the cache.
        let options = KeyspaceCreateOptions::default()
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .with_kv_separation(Some(KvSeparationOptions::default()));
        let rows = database.keyspace("rows", || options)?;
        File::create(&marker_path)?;
        Ok(Self { rows, _database: database, marker_path, read_failure: OnceLock::new() })
    }

    /// Makes the next [`Self::open`] start from an empty index.
    pub fn invalidate(directory: &Path) -> std::io::Result<()> {
        std::fs::remove_file(directory.join(VALID_MARKER_FILE))
    }

    /// Writes atomically and syncs.
    pub fn write_changes(&self, changes: &Changes) -> Result<(), fjall::Error> {
        let mut ingestion = self.rows.start_ingestion()?;
        for (key, value) in changes {
            match value {
                Some(value) => ingestion.write(&key[..], &value[..])?,
                None => ingestion.write_tombstone(&key[..])?,
            }
        }
        ingestion.finish()
    }

    /// Fails if a read on any thread has failed.
    pub fn check_reads(&self) -> Result<(), NodeError> {
        self.read_failure
            .get()
            .map_or(Ok(()), |cause| Err(NodeError::UnreadableIndex(cause.clone())))
    }

    fn unwrap_read<T>(&self, result: fjall::Result<T>) -> T {
        result.unwrap_or_else(|error| {
            // An earlier failure may have removed it.
            let _ = std::fs::remove_file(&self.marker_path);
            let cause = self.read_failure.get_or_init(|| error.to_string());
            panic!("{}", NodeError::UnreadableIndex(cause.clone()))
        })
    }
}

impl StoredRows for Index {
    fn get_row(&self, key: &[u8]) -> Option<Bytes> {
        self.unwrap_read(self.rows.get(key)).map(Bytes::from_owner)
    }

    fn scan_backward(
        &self,
        keys: Range<Vec<u8>>,
    ) -> Box<dyn Iterator<Item = (Vec<u8>, Bytes)> + '_> {
        let rows = self.rows.range(keys).rev().map(|row| self.unwrap_read(row.into_inner()));
        Box::new(rows.map(|(key, value)| (key.to_vec(), Bytes::from_owner(value))))
    }
}
