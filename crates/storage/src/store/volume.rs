//! One copy of the records.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::table::{is_table_name, parse_encoded_key};
use crate::disk::{self, Disk, FileError, PARTIAL_EXTENSION};

pub(super) struct Volume {
    pub disk: Arc<dyn Disk>,
    /// Saves a sync of the root with each write.
    durable_directories: Mutex<BTreeSet<PathBuf>>,
}

#[derive(Default)]
pub(super) struct Listing {
    pub records: BTreeSet<PathBuf>,
    /// The records that have a partial file, from a write that is running or was killed.
    pub partial_records: Vec<PathBuf>,
}

impl Volume {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, durable_directories: Mutex::default() }
    }

    pub fn read_record(&self, path: &Path) -> Result<Option<Vec<u8>>, FileError> {
        disk::read_checksummed(&*self.disk, path)
    }

    pub fn write_record(&self, path: &Path, payload: &[u8]) -> Result<(), FileError> {
        let directory = path.parent().expect("a record is in a table");
        if !self.durable_directories.lock().contains(directory) {
            disk::create_directory(&*self.disk, directory)?;
            self.durable_directories.lock().insert(directory.to_owned());
        }
        disk::write_checksummed(&*self.disk, path, payload)
            .inspect_err(|_| self.reset_directories())
    }

    /// For when the directories may have been deleted.
    pub fn reset_directories(&self) {
        self.durable_directories.lock().clear();
    }

    pub fn remove_file(&self, path: &Path) -> Result<(), FileError> {
        disk::remove_file(&*self.disk, path)
    }

    pub fn list_tables(&self) -> Result<BTreeSet<PathBuf>, FileError> {
        let names = disk::list_directory(&*self.disk, Path::new(""))?;
        Ok(names.into_iter().filter(|name| is_table_name(name)).map(PathBuf::from).collect())
    }

    pub fn list_records(&self, table: &Path) -> Result<Listing, FileError> {
        self.list_records_with_prefix(table, "")
    }

    pub fn list_records_with_prefix(
        &self,
        table: &Path,
        name_prefix: &str,
    ) -> Result<Listing, FileError> {
        let (mut listing, partial_suffix) = (Listing::default(), format!(".{PARTIAL_EXTENSION}"));
        let names = disk::list_directory(&*self.disk, table)?;
        for name in names.into_iter().filter(|name| name.starts_with(name_prefix)) {
            let stem = name.strip_suffix(&partial_suffix);
            if parse_encoded_key(stem.unwrap_or(&name)).is_some() {
                match stem {
                    Some(stem) => listing.partial_records.push(table.join(stem)),
                    None => _ = listing.records.insert(table.join(name)),
                }
            }
        }
        Ok(listing)
    }

    /// Also syncs the listed records, which a killed process may have renamed but not synced.
    pub fn list_durable_records(&self, table: &Path) -> Result<Listing, FileError> {
        let listing = self.list_records(table)?;
        if !listing.records.is_empty() {
            (self.disk.sync_directory(table))
                .map_err(|error| FileError::new("sync", &*self.disk, table, &error))?;
        }
        Ok(listing)
    }
}
