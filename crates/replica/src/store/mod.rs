//! Everything that a replica keeps on disk, except the consensus engine's own journals.

mod archived_index;
mod archived_log;
mod batch;
#[cfg(test)]
mod benchmark;
mod continuity;
mod copy;
mod index;
mod index_handle;
mod log;
mod operation_offset;
mod repair;
mod retained;
pub mod snapshot;
mod undo;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use borsh::BorshDeserialize;
use fjall::compaction::filter::Factory;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Guard, Keyspace, KeyspaceCreateOptions};
use tovana_protocol::decode;
use tovana_storage::{create_atomically, verify_manifests};

pub use self::archived_index::ArchivedIndex;
pub use self::batch::{Commit, LogBatch};
pub use self::index::{Direction, Index, Tier};
pub use self::index_handle::IndexHandle;
pub use self::log::{Cursor, Extent, Gap, HeaderRecord, Log, TakeoverStart, TruncationCause};
pub use self::operation_offset::OperationOffset;
pub use self::retained::list_retained_logs;
use crate::StoreError;

pub const LOG_DIRECTORY_NAME: &str = "log";
const MIB: u64 = 1024 * 1024;
const MAX_MEMTABLE_BYTES: u64 = 6 * MIB;

/// Returns `None` if `open` finds the files damaged twice. The library reports some failed reads as
/// damage, and panics on others and on some corrupt files.
fn open_unless_damaged<T>(
    open: impl Fn() -> Result<T, StoreError>,
    is_damage: impl Fn(&StoreError) -> bool,
) -> Result<Option<T>, StoreError> {
    for _ in 0..2 {
        match catch_unwind(AssertUnwindSafe(&open)) {
            Ok(Err(error)) if is_damage(&error) => tracing::warn!(%error, "cannot open a database"),
            Ok(result) => return result.map(Some),
            Err(_) => {}
        }
    }
    Ok(None)
}

fn open_database(directory: &Path) -> Result<Database, StoreError> {
    open_filtered_database(directory, |_| None)
}

/// `get_filter` returns the compaction filter of the keyspace with a given name.
fn open_filtered_database(
    directory: &Path,
    get_filter: impl Fn(&str) -> Option<Arc<dyn Factory>> + Send + Sync + 'static,
) -> Result<Database, StoreError> {
    let get_filter = Arc::new(get_filter);
    create_atomically(directory, |path| {
        Database::builder(path).worker_threads(1).open().map(drop)
    })?;
    verify_manifests(directory).map_err(fjall::Error::Io)?;
    let open = || {
        Database::builder(directory)
            .cache_size(8 * MIB)
            .max_journaling_size(128 * MIB)
            // Keys, signatures and digests do not compress.
            .journal_compression(CompressionType::None)
            .with_compaction_filter_factories(get_filter.clone())
            .worker_threads(1)
            .open()
    };
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => repair::truncate_journal(directory)?,
        result => return Ok(result?),
    }
    Ok(open()?)
}

fn build_keyspace_options() -> KeyspaceCreateOptions {
    // Nearly every read finds its key or scans a range, so filters would only take memory.
    KeyspaceCreateOptions::default()
        .max_memtable_size(MAX_MEMTABLE_BYTES)
        .data_block_compression_policy(CompressionPolicy::disabled())
        .filter_policy(FilterPolicy::disabled())
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

fn read_value<T: BorshDeserialize>(
    keyspace: &Keyspace,
    key: impl AsRef<[u8]>,
) -> Result<Option<T>, StoreError> {
    Ok(keyspace.get(key)?.map(|bytes| decode(&bytes)).transpose()?)
}

fn decode_entry<T: BorshDeserialize>(entry: Guard) -> Result<T, StoreError> {
    Ok(decode(&entry.value()?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_in_a_manifest_is_reported_as_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("database");
        let database = open_database(&path).unwrap();
        let values = database.keyspace("values", build_keyspace_options).unwrap();
        let mut ingestion = values.start_ingestion().unwrap();
        ingestion.write([1], [1]).unwrap();
        ingestion.finish().unwrap();
        let keyspace_directory = values.path().to_owned();
        drop((values, database));

        let version = std::fs::read(keyspace_directory.join("current")).unwrap()[0];
        // The last byte of `current` is unused.
        for name in ["current", &format!("v{version}")] {
            let file = keyspace_directory.join(name);
            let mut bytes = std::fs::read(&file).unwrap();
            for index in 0..bytes.len() - usize::from(name == "current") {
                bytes[index] ^= 1;
                std::fs::write(&file, &bytes).unwrap();
                let is_corrupt = open_database(&path).is_err_and(|error| error.is_corruption());
                assert!(is_corrupt, "byte {index} of {name}");
                bytes[index] ^= 1;
            }
            std::fs::write(&file, &bytes).unwrap();
        }
        let database = open_database(&path).unwrap();
        assert_eq!(database.keyspace("values", build_keyspace_options).unwrap().len().unwrap(), 1);
    }

    #[test]
    fn a_torn_page_of_the_journal_loses_only_the_writes_from_there_on() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("database");
        let open = || {
            let database = open_database(&path).unwrap();
            (database.keyspace("values", build_keyspace_options).unwrap(), database)
        };
        let (values, database) = open();
        (1..=9).for_each(|byte| values.insert([byte], [byte; 12_000]).unwrap());
        drop((values, database));

        let mut journal = std::fs::read(path.join("0.jnl")).unwrap();
        let page = journal.chunks_mut(4_096).find(|page| page.iter().all(|byte| *byte == 6));
        page.unwrap().fill(0);
        std::fs::write(path.join("0.jnl"), journal).unwrap();
        open().0.insert([10], []).unwrap();
        let keys: Vec<_> = open().0.iter().map(|entry| entry.key().unwrap()[0]).collect();
        assert_eq!(keys, [1, 2, 3, 4, 5, 10]);
    }
}
