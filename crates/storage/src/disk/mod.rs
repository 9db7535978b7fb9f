//! File access behind a trait, so that a test can make any read, write or sync fail.

mod file_system;
#[cfg(feature = "testing")]
mod memory;

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};

pub use self::file_system::FileSystem;
#[cfg(feature = "testing")]
pub use self::memory::{FailureRates, MemoryDisk};

/// Marks a file that [`replace_file`] has not finished.
pub const PARTIAL_EXTENSION: &str = "partial";
const CHECKSUM_BYTES: usize = 32;

/// One directory tree. Paths are relative to its root, which is the empty path.
pub trait Disk: Send + Sync {
    /// Used only in messages.
    fn get_root(&self) -> &Path;
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn Read + Send>>;
    /// Truncates an existing file.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn DiskFile>>;
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Succeeds if the file does not exist.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Succeeds if the directory exists. Does not create its parent.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns no names if `path` is not a directory.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
}

pub trait DiskFile: Write {
    /// Never call this again after an error. Linux marks the failed pages clean, so the second
    /// call succeeds although they are lost.
    fn sync(&mut self) -> io::Result<()>;
}

/// An I/O error with the file's full path.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot {operation} {}: {cause}", path.display())]
pub struct FileError {
    operation: &'static str,
    path: PathBuf,
    cause: String,
    kind: io::ErrorKind,
}

impl FileError {
    pub fn new(operation: &'static str, disk: &dyn Disk, path: &Path, error: &io::Error) -> Self {
        let path = disk.get_root().join(path);
        Self { operation, path, cause: error.to_string(), kind: error.kind() }
    }

    /// Whether the file was read, and has the wrong content.
    pub fn is_corruption(&self) -> bool {
        self.kind == io::ErrorKind::InvalidData
    }
}

/// Durably replaces `path` with what `write` produces. A crash leaves the old file or the new one.
/// Each attempt writes a new file, so a failed call may be repeated. Calls for one path must not
/// overlap.
pub fn replace_file(
    disk: &dyn Disk,
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<(), FileError> {
    let partial_path = path.with_added_extension(PARTIAL_EXTENSION);
    let replace = || {
        let mut writer = BufWriter::new(disk.create_file(&partial_path)?);
        write(&mut writer)?;
        writer.flush()?;
        writer.get_mut().sync()?;
        disk.rename_file(&partial_path, path)?;
        disk.sync_directory(path.parent().unwrap_or(Path::new("")))
    };
    replace().map_err(|error| {
        // Frees the space on a full disk. A leftover is harmless.
        disk.remove_file(&partial_path).ok();
        FileError::new("write", disk, path, &error)
    })
}

/// Durably creates a directory in the root.
pub fn create_directory(disk: &dyn Disk, path: &Path) -> Result<(), FileError> {
    (disk.create_directory(path).and_then(|()| disk.sync_directory(Path::new(""))))
        .map_err(|error| FileError::new("create", disk, path, &error))
}

pub fn list_directory(disk: &dyn Disk, path: &Path) -> Result<Vec<String>, FileError> {
    disk.list_directory(path).map_err(|error| FileError::new("list", disk, path, &error))
}

pub fn remove_file(disk: &dyn Disk, path: &Path) -> Result<(), FileError> {
    disk.remove_file(path).map_err(|error| FileError::new("remove", disk, path, &error))
}

/// Replaces `path` with the SHA-256 of `payload`, followed by `payload`.
pub fn write_checksummed(disk: &dyn Disk, path: &Path, payload: &[u8]) -> Result<(), FileError> {
    replace_file(disk, path, |file| {
        file.write_all(&Sha256::digest(payload))?;
        file.write_all(payload)
    })
}

/// Returns the verified payload, or `None` if the file does not exist.
pub fn read_checksummed(disk: &dyn Disk, path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    let read = || {
        let (mut file, mut checksum, mut payload) = (disk.open_file(path)?, Vec::new(), Vec::new());
        file.by_ref().take(CHECKSUM_BYTES as u64).read_to_end(&mut checksum)?;
        file.read_to_end(&mut payload)?;
        match Sha256::digest(&payload).as_slice() == checksum {
            true => Ok(payload),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")),
        }
    };
    match read() {
        Ok(payload) => Ok(Some(payload)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FileError::new("read", disk, path, &error)),
    }
}
