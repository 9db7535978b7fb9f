//! Durable typed tables and atomic files. Every write is on disk when its call returns.

mod database;
mod file;

pub use database::{Batch, Database, StorageError, Table};
pub use file::{
    FileAccess, create_atomically, list_directory, remove_partial_files, write_file_atomically,
};
