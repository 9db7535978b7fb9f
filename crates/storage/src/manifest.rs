//! The checksums of an LSM database's manifests, which `fjall` writes but never verifies.

use std::io::{self, ErrorKind};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

/// Must precede opening the database in `directory`. With a corrupt manifest, the library aborts the
/// process, or opens an older version and deletes every newer table.
pub fn verify_manifests(directory: &Path) -> io::Result<()> {
    let keyspaces = directory.join("keyspaces");
    if !keyspaces.try_exists()? {
        return Ok(());
    }
    for entry in std::fs::read_dir(keyspaces)? {
        let path = entry?.path().join("current");
        // A crash during a keyspace's creation or deletion leaves it without this file.
        if !path.is_file() {
            continue;
        }
        let (version, checksum, _checksum_type): (u64, u128, u8) =
            borsh::from_slice(&std::fs::read(&path)?)?;
        if xxh3_128(&std::fs::read(path.with_file_name(format!("v{version}")))?) != checksum {
            let message = format!("the checksum in {} is not that of v{version}", path.display());
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
    }
    Ok(())
}
