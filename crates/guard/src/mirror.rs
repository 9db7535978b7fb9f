//! A second copy of the data that cannot be recomputed, on storage that the node's owner controls.
//!
//! Peers hold copies too, but a watcher's peers are the parties that it guards against. A record
//! is synced to the mirror before the data directory, and so before anything that relies on it is
//! signed. Each record is one file, so any file system and any backup tool will do.

use std::fs::{self, File};
use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Address, FormatVersion, NetworkId, decode, encode};
use tovana_storage::{FileAccess, write_file_atomically};

/// Tells records from the temporary files that a crash leaves.
const FILE_PREFIX: &str = "record-";
const OWNER: MirrorTable<(), (NetworkId, Address)> = MirrorTable::new("owner");

/// The name and types of a subdirectory.
pub(crate) struct MirrorTable<K, V> {
    name: &'static str,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> MirrorTable<K, V> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }
}

/// Without a directory, it is empty and ignores writes. Calls block.
#[derive(Clone)]
pub(crate) struct Mirror {
    directory: Option<PathBuf>,
}

impl Mirror {
    /// Never creates `directory`: a missing one is more likely a volume that is not mounted.
    pub fn open(
        directory: Option<&Path>,
        data_directory: &Path,
        owner: (NetworkId, Address),
    ) -> anyhow::Result<Self> {
        let Some(directory) = directory else { return Ok(Self { directory: None }) };
        let name = directory.display();
        let directory = (directory.canonicalize())
            .with_context(|| format!("cannot open mirror_dir {name}; create or mount it first"))?;
        ensure!(
            !directory.starts_with(data_directory.canonicalize()?),
            "mirror_dir {name} is inside data_dir {}, and would be lost with it",
            data_directory.display()
        );
        let mirror = Self { directory: Some(directory) };
        match mirror.get(&OWNER, &())? {
            None => mirror.put(&OWNER, &(), &owner)?,
            Some((network_id, address)) => ensure!(
                (network_id, address) == owner,
                "mirror_dir {name} belongs to node {address} of network {network_id}"
            ),
        }
        Ok(mirror)
    }

    pub fn is_enabled(&self) -> bool {
        self.directory.is_some()
    }

    /// Returns once the record is on disk.
    pub fn put<K: BorshSerialize, V: BorshSerialize>(
        &self,
        table: &MirrorTable<K, V>,
        key: &K,
        value: &V,
    ) -> anyhow::Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        let (path, payload) = (build_path(root, table, key), encode(&(FormatVersion::V1, value)));
        let write_record = || {
            match fs::create_dir(root.join(table.name)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result.and_then(|()| File::open(root)?.sync_all())?,
            }
            write_file_atomically(&path, FileAccess::OwnerOnly, |file| {
                file.write_all(sha256::Hash::hash(&payload).as_byte_array())?;
                file.write_all(&payload)
            })
        };
        write_record().with_context(|| format!("cannot write mirror record {}", path.display()))
    }

    /// A damaged record counts as missing, because a peer may still have it.
    pub fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: &MirrorTable<K, V>,
        key: &K,
    ) -> anyhow::Result<Option<V>> {
        let Some(root) = &self.directory else { return Ok(None) };
        let path = build_path(root, table, key);
        let describe = || format!("cannot read mirror record {}", path.display());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(describe)?,
        };
        let parts = bytes.split_first_chunk();
        let Some((_, payload)) = parts
            .filter(|(checksum, payload)| sha256::Hash::hash(payload).as_byte_array() == *checksum)
        else {
            tracing::error!(path = %path.display(), "ignoring a mirror record with a wrong checksum");
            return Ok(None);
        };
        let (FormatVersion::V1, value) = decode(payload).with_context(describe)?;
        Ok(Some(value))
    }
}

fn build_path<K: BorshSerialize, V>(root: &Path, table: &MirrorTable<K, V>, key: &K) -> PathBuf {
    root.join(table.name).join(format!("{FILE_PREFIX}{}", hex::encode(encode(key))))
}

#[cfg(test)]
mod tests {

    use tempfile::tempdir;

    use super::*;

    const NODE: (NetworkId, Address) = (NetworkId([1; 32]), Address([2; 32]));

    #[test]
    fn a_missing_nested_or_foreign_directory_is_refused() {
        let [directory, data_directory] = [(); 2].map(|()| tempdir().unwrap());
        let open = |path: &Path, owner| Mirror::open(Some(path), data_directory.path(), owner);
        open(directory.path(), NODE).unwrap();
        for (path, owner, expected) in [
            (&*directory.path().join("absent"), NODE, "create or mount it"),
            (data_directory.path(), NODE, "is inside data_dir"),
            (directory.path(), (NODE.0, Address([3; 32])), "belongs to node"),
        ] {
            let message = open(path, owner).err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
