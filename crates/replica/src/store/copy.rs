//! Copies a database that another process may have locked.

use std::path::Path;
use std::{fs, io};

/// The library never changes a file in these directories once a manifest names it.
const IMMUTABLE_DIRECTORY_NAMES: [&str; 2] = ["tables", "blobs"];

/// Links the immutable files and copies the others, so the copy takes the space of the journals.
///
/// Files come before subdirectories. So a journal that is flushed meanwhile is not missed, and a
/// manifest names no table that was written after the listing.
pub(super) fn copy_database(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    let is_immutable = IMMUTABLE_DIRECTORY_NAMES.iter().any(|name| source.ends_with(name));
    let mut directory_names = Vec::new();
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            directory_names.push(entry.file_name());
        } else if is_immutable {
            fs::hard_link(entry.path(), path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    (directory_names.iter())
        .try_for_each(|name| copy_database(&source.join(name), &destination.join(name)))
}
