//! Files that a crash leaves either whole or unchanged.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const TEMPORARY_PREFIX: &str = ".tmp";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    Public,
    /// For keys: never readable by another user, not even while it is written.
    OwnerOnly,
}

/// Replaces `path` with what `write` produces, and syncs the file and its directory.
pub fn write_file_atomically(
    path: &Path,
    access: FileAccess,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory = directory.unwrap_or(Path::new("."));
    let mode = match access {
        FileAccess::Public => 0o644,
        FileAccess::OwnerOnly => 0o600,
    };
    let file = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    let mut writer = BufWriter::new(file);
    write(&mut writer)?;
    let file = writer.into_inner()?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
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
