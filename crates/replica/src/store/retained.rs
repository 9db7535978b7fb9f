//! Logs that the replica cannot use, and that may hold the last copy of a receipt.
//!
//! They lie beside the log, as `log.corrupt`, `log.corrupt-1` and so on. The guard settles from one
//! that it can read, since that needs no ledger state.

use std::io;
use std::path::{Path, PathBuf};

use tovana_chain::remove_directory;
use tovana_storage::{create_atomically, list_directory};

use super::{LOG_DIRECTORY_NAME, Log};
use crate::StoreError;

const EXTENSION: &str = "corrupt";

/// `data_directory` is the replica's. Blocks the thread.
pub fn list_retained_logs(data_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let prefix = format!("{LOG_DIRECTORY_NAME}.{EXTENSION}");
    let mut entries = list_directory(data_directory)?;
    entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    let mut paths = Vec::from_iter(entries.iter().map(|entry| entry.path()));
    paths.sort();
    Ok(paths)
}

/// Returns a path that does not exist.
pub(super) fn choose_retained_path(log_directory: &Path) -> io::Result<PathBuf> {
    let (mut path, mut index) = (log_directory.with_extension(EXTENSION), 0);
    while path.try_exists()? {
        index += 1;
        path.set_extension(format!("{EXTENSION}-{index}"));
    }
    Ok(path)
}

impl Log {
    /// Retains the current content, in a copy that shares the log's tables.
    pub fn retain_copy(&self) -> Result<(), StoreError> {
        let path = choose_retained_path(&self.directory)?;
        tracing::error!(path = %path.display(), "retaining a copy of the log");
        create_atomically(&path, |path| {
            // Opening the copy shows that no compaction has deleted a table meanwhile.
            drop(Self::open_copy(&self.directory, path, &self.archive)?);
            Ok(sync_tree(path)?)
        })
    }

    pub fn has_retained_logs(&self) -> Result<bool, StoreError> {
        Ok(!self.list_retained_paths()?.is_empty())
    }

    pub fn remove_retained_logs(&self) -> Result<(), StoreError> {
        self.sync()?;
        Ok(self.list_retained_paths()?.iter().try_for_each(|path| remove_path(path))?)
    }

    fn list_retained_paths(&self) -> io::Result<Vec<PathBuf>> {
        list_retained_logs(self.directory.parent().unwrap_or(Path::new("")))
    }
}

fn remove_path(path: &Path) -> io::Result<()> {
    if path.is_dir() { remove_directory(path) } else { std::fs::remove_file(path) }
}

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.metadata()?.is_dir() {
        list_directory(path)?.iter().try_for_each(|entry| sync_tree(&entry.path()))?;
    }
    std::fs::File::open(path)?.sync_all()
}
