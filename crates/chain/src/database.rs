//! What every user of the LSM database needs.

use std::io::{self, ErrorKind};
use std::path::Path;

use fjall::{AbstractTree as _, Keyspace};

/// Must follow each write. Until its only worker has rotated a full memtable, the library queues a
/// request for every write to it, and that worker deadlocks if it finds its own queue full.
pub fn rotate_full_memtable(keyspace: &Keyspace, max_memtable_bytes: u64) -> fjall::Result<()> {
    if keyspace.tree.active_memtable().size() > max_memtable_bytes {
        keyspace.rotate_memtable()?;
    }
    Ok(())
}

/// Whether `error` shows that a file is damaged or missing. A failure of the device or of the process,
/// such as `EIO` or a full disk, says nothing about a file's content.
pub fn is_damaged_file(error: &io::Error) -> bool {
    // `InvalidInput` is a seek before the start of a truncated file.
    error.raw_os_error().is_none()
        || matches!(
            error.kind(),
            ErrorKind::NotFound | ErrorKind::AlreadyExists | ErrorKind::InvalidInput
        )
}

/// As [`is_damaged_file`], for the files of a database.
pub fn is_corruption(error: &fjall::Error) -> bool {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            is_damaged_file(error)
        }
        error => !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    }
}

/// Renames `directory` first, so that a crash never leaves part of a database under its name.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    let renamed = directory.with_extension("removed");
    if renamed.try_exists()? {
        std::fs::remove_dir_all(&renamed)?;
    }
    if directory.try_exists()? {
        std::fs::rename(directory, &renamed)?;
        std::fs::remove_dir_all(renamed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;

    #[test]
    fn writes_that_outrun_the_worker_do_not_deadlock_it() {
        const MAX_MEMTABLE_BYTES: u64 = 1 << 20;
        let directory = tempfile::tempdir().unwrap();
        let database = Database::builder(directory.path()).worker_threads(1).open().unwrap();
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let options = KeyspaceCreateOptions::default().max_memtable_size(MAX_MEMTABLE_BYTES);
            let keyspace = database.keyspace("rows", || options).unwrap();
            for index in 0..60_000u32 {
                // A large row fills the memtable while the worker flushes the previous one.
                let length = if index % 3_000 == 0 { MAX_MEMTABLE_BYTES as usize } else { 0 };
                keyspace.insert(index.to_be_bytes(), vec![0; length]).unwrap();
                rotate_full_memtable(&keyspace, MAX_MEMTABLE_BYTES).unwrap();
            }
            keyspace.insert("last", []).unwrap();
            keyspace.rotate_memtable_and_wait().unwrap();
            sender.send(()).unwrap();
        });
        receiver.recv_timeout(Duration::from_secs(120)).expect("the worker flushes nothing");
    }
}
