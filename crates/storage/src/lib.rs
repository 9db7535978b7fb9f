//! Durable storage. Every write is on disk when its call returns.
//!
//! - [`Store`] keeps write-once records that cannot be recomputed, in up to two copies.
//! - [`Database`] keeps mutable tables whose loss costs only time.

#[cfg(feature = "database")]
mod database;
pub mod disk;
mod file;
mod manifest;
mod output;
#[cfg(feature = "database")]
mod store;

#[cfg(feature = "database")]
pub use database::{Batch, Database, StorageError, Table};
pub use disk::{Disk, FileSystem};
#[cfg(feature = "testing")]
pub use disk::{FailureRates, MemoryDisk};
pub use file::{
    FileAccess, create_atomically, create_file_atomically, list_directory, remove_partial_files,
    write_file_atomically,
};
pub use manifest::verify_manifests;
pub use output::{
    ExistingFile, check_output_file, match_prefix, open_output_file, write_output_file,
};
#[cfg(feature = "database")]
pub use store::{MirrorConfig, RecordTable, Scrubber, Store, StoreError};
