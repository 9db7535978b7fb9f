//! Everything that a replica keeps on disk, except the consensus engine's own journals.

mod batch;
mod index;
mod log;
pub mod snapshot;

use std::path::Path;

use borsh::BorshDeserialize;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Guard, Keyspace, KeyspaceCreateOptions};
use tovana_protocol::decode;
use tovana_storage::create_atomically;

pub use self::batch::{Commit, LogBatch};
pub use self::index::{Direction, Index};
pub use self::log::{Cursor, Gap, HeaderRecord, Log};
use crate::StoreError;

const MIB: u64 = 1024 * 1024;

fn open_database(directory: &Path) -> Result<Database, StoreError> {
    create_atomically(directory, |path| {
        Database::builder(path).worker_threads(1).open().map(drop)
    })?;
    Ok(Database::builder(directory)
        .cache_size(8 * MIB)
        .max_journaling_size(128 * MIB)
        // Keys, signatures and digests do not compress.
        .journal_compression(CompressionType::None)
        .worker_threads(1)
        .open()?)
}

fn build_keyspace_options() -> KeyspaceCreateOptions {
    // Nearly every read finds its key or scans a range, so filters would only take memory.
    KeyspaceCreateOptions::default()
        .max_memtable_size(6 * MIB)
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
