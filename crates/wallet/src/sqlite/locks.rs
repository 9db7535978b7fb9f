//! Named locks between processes and threads, as POSIX record locks on one file each.
//!
//! A forked child does not inherit such a lock, so it cannot keep that of a dead parent. But it
//! belongs to the whole process, and closing any descriptor of its file releases it. So a table
//! keeps the process's other threads from opening the file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use sha2::{Digest as _, Sha256};

/// Each has the identifier of its process, because a forked child has a copy of its parent's table.
static OPEN_PATHS: Mutex<BTreeSet<(u32, PathBuf)>> = Mutex::new(BTreeSet::new());

pub struct FileLock {
    entry: (u32, PathBuf),
    /// `None` until the lock is acquired.
    file: Option<File>,
}

impl FileLock {
    /// `directory` is a canonical path.
    pub(super) fn try_acquire(directory: &Path, name: &str) -> io::Result<Option<Self>> {
        let entry = (std::process::id(), directory.join(hex::encode(Sha256::digest(name))));
        if !OPEN_PATHS.lock().insert(entry.clone()) {
            return Ok(None);
        }
        let mut lock = Self { entry, file: None };
        while lock.file.is_none() {
            let file = File::options().append(true).create(true).open(&lock.entry.1)?;
            match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
                Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
                result => result?,
            }
            // The previous holder may have removed the file since it was opened.
            lock.file = (file.metadata()?.nlink() > 0).then_some(file);
        }
        Ok(Some(lock))
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        if let Some(_file) = self.file.take().filter(|_| self.entry.0 == std::process::id()) {
            // A file that stays behind is used again.
            fs::remove_file(&self.entry.1).ok();
        }
        OPEN_PATHS.lock().remove(&self.entry);
    }
}
