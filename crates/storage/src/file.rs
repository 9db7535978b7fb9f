//! Files that a crash leaves either whole or unchanged.

use std::fs::{DirEntry, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const TEMPORARY_PREFIX: &str = ".tmp";
const STAGING_PREFIX: &str = ".staging";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    Public,
    /// For keys: never readable by another user, not even while it is written.
    OwnerOnly,
}

/// Returns no entries if `directory` does not exist.
pub fn list_directory(directory: &Path) -> io::Result<Vec<DirEntry>> {
    match directory.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.collect(),
    }
}

/// Replaces `path` with what `write` produces, and syncs the file and its directory.
pub fn write_file_atomically(
    path: &Path,
    access: FileAccess,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    write_temporary_file(path, access, write)?.persist(path)?;
    File::open(get_parent_directory(path))?.sync_all()
}

/// Like [`write_file_atomically`], but fails if `path` exists, even if another process has just
/// created it.
pub fn create_file_atomically(
    path: &Path,
    access: FileAccess,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    write_temporary_file(path, access, write)?.persist_noclobber(path)?;
    File::open(get_parent_directory(path))?.sync_all()
}

fn write_temporary_file(
    path: &Path,
    access: FileAccess,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<tempfile::NamedTempFile> {
    let mode = match access {
        FileAccess::Public => 0o644,
        FileAccess::OwnerOnly => 0o600,
    };
    let file = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_parent_directory(path))?;
    let mut writer = BufWriter::new(file);
    write(&mut writer)?;
    let file = writer.into_inner()?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// If `path` is absent, lets `create` make a file or directory at a temporary path, and moves that
/// to `path`. Neither database library can open a database whose creation was interrupted.
pub fn create_atomically<E: From<io::Error>>(
    path: &Path,
    create: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    if path.try_exists()? {
        return Ok(());
    }
    let directory = get_parent_directory(path);
    std::fs::create_dir_all(directory)?;
    let staging_directory = tempfile::TempDir::with_prefix_in(STAGING_PREFIX, directory)?;
    let staged_path = staging_directory.path().join("new");
    create(&staged_path)?;
    // Both calls fail if another process has created `path` meanwhile.
    if staged_path.is_dir() {
        std::fs::rename(staged_path, path)?;
    } else {
        std::fs::hard_link(staged_path, path)?;
    }
    Ok(File::open(directory)?.sync_all()?)
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Removes what [`write_file_atomically`] left in `directory` when a process was killed during a
/// write. No write to `directory` may be in progress.
pub fn remove_partial_files(directory: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX) {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
