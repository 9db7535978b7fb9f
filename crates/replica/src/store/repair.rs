//! Cuts a damaged tail off a database's journal.
//!
//! A power loss can keep a later page of the unsynced tail and lose an earlier one. The library
//! discards an incomplete last batch, but refuses a complete one with a wrong checksum. Consensus or
//! the peers supply that data again.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use fjall::Database;

use crate::StoreError;

/// Keeps the longest prefix of the newest journal that the library accepts.
pub fn truncate_journal(directory: &Path) -> Result<(), StoreError> {
    let (journal, probe_directory) = (find_journal(directory)?, directory.with_extension("probe"));
    let (mut valid_length, mut invalid_length) = (0, fs::metadata(&journal)?.len());
    if accepts_prefix(&journal, invalid_length, &probe_directory)? {
        // The damage is in an older journal, which was synced.
        return Ok(());
    }
    while invalid_length - valid_length > 1 {
        let length = valid_length + (invalid_length - valid_length) / 2;
        match accepts_prefix(&journal, length, &probe_directory)? {
            true => valid_length = length,
            false => invalid_length = length,
        }
    }
    tracing::warn!(path = %journal.display(), valid_length, "dropping the damaged tail of a journal");
    let file = File::options().write(true).open(journal)?;
    file.set_len(valid_length)?;
    Ok(file.sync_all()?)
}

/// Recovers a copy in an empty database, so that this code needs no knowledge of the format.
fn accepts_prefix(journal: &Path, length: u64, directory: &Path) -> Result<bool, StoreError> {
    let open = || Database::builder(directory).worker_threads(1).open().map(drop);
    if directory.try_exists()? {
        fs::remove_dir_all(directory)?;
    }
    open()?;
    io::copy(&mut File::open(journal)?.take(length), &mut File::create(find_journal(directory)?)?)?;
    let result = open();
    fs::remove_dir_all(directory)?;
    match result {
        Ok(()) => Ok(true),
        Err(fjall::Error::JournalRecovery(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

fn find_journal(directory: &Path) -> io::Result<PathBuf> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let journals = entries.iter().filter_map(|entry| {
        let number: u64 = entry.file_name().to_str()?.strip_suffix(".jnl")?.parse().ok()?;
        Some((number, entry.path()))
    });
    let missing = || io::Error::other(format!("database {} has no journal", directory.display()));
    journals.max().map(|(_, path)| path).ok_or_else(missing)
}
