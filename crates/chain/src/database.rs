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

/// Whether a new copy of the files would help, unlike for a full disk or a held lock.
pub fn is_corruption(error: &fjall::Error) -> bool {
    const EIO: i32 = 5;
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            matches!(error.raw_os_error(), None | Some(EIO))
                || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists)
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
