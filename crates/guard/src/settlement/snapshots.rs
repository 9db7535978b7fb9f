//! Moves the prover's old snapshots to the archive.
//!
//! A moved snapshot leaves a small file of the same name, which lists its packs. The prover opens
//! either through [`SettlementDisk`], and recomputes one that it cannot read.

use std::collections::BTreeSet;
use std::io::{self, BufRead as _, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use borsh::BorshDeserialize as _;
use tovana_archive::{Archive, PackId};
use tovana_protocol::{BaseHeight, decode, encode};
use tovana_storage::disk::DiskFile;
use tovana_storage::{Disk, FileAccess, FileSystem, write_file_atomically};

pub(super) const SNAPSHOT_DIRECTORY: &str = "snapshots";
/// Of the snapshots that the prover keeps for good. Each name begins with the height and a hyphen.
const PERMANENT_EXTENSION: &str = ".archived";
/// No snapshot begins with it.
pub(super) const REFERENCE_PREFIX: &[u8] = b"tovana archive reference 1\n";

/// The directory `settlement/`.
pub(super) struct SettlementDisk {
    pub files: Arc<FileSystem>,
    /// It has its own faults, because a snapshot that no location has is recomputed.
    pub archive: Archive,
}

impl SettlementDisk {
    pub fn new(files: Arc<FileSystem>, archive: Archive) -> Self {
        Self { files, archive: archive.with_separate_faults() }
    }

    /// Moves one snapshot that has left the window at `height`, and returns whether there was one.
    /// `moved_names` spares later calls from opening the files again.
    pub fn move_next_snapshot(
        &self,
        height: BaseHeight,
        moved_names: &mut BTreeSet<String>,
    ) -> io::Result<bool> {
        let window_blocks = self.archive.get_config().window_blocks;
        let is_due = |name: &String| {
            parse_permanent_height(name).is_some_and(|it| it.add_blocks(window_blocks) <= height)
        };
        let mut names = self.files.list_directory(SNAPSHOT_DIRECTORY.as_ref())?;
        // The archive's verifier expects each moved snapshot to follow the earlier ones.
        names.sort_by_cached_key(|name| parse_permanent_height(name));
        for name in names {
            if !is_due(&name) || moved_names.contains(&name) {
                continue;
            }
            let path = Path::new(SNAPSHOT_DIRECTORY).join(&name);
            let mut file = BufReader::new(self.files.open_file(&path)?);
            if file.fill_buf()?.starts_with(REFERENCE_PREFIX) {
                moved_names.insert(name);
                continue;
            }
            let reference = [REFERENCE_PREFIX, &encode(&self.archive.write_stream(file)?)].concat();
            // Its temporary file is not the one with which the prover may replace the snapshot.
            write_file_atomically(&self.get_root().join(path), FileAccess::OwnerOnly, |file| {
                file.write_all(&reference)
            })?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Lists the snapshots that have moved to the archive, the oldest first. It opens every file.
    pub fn list_moved_snapshots(&self) -> io::Result<Vec<String>> {
        let mut snapshots = Vec::new();
        for name in self.files.list_directory(SNAPSHOT_DIRECTORY.as_ref())? {
            if let Some(height) = parse_permanent_height(&name)
                && self.read_packs(&name)?.is_some()
            {
                snapshots.push((height, name));
            }
        }
        snapshots.sort_unstable();
        Ok(snapshots.into_iter().map(|(_, name)| name).collect())
    }

    /// Returns `None` unless the snapshot has moved to the archive. The prover replaces a reference
    /// that is corrupt, so that counts as none.
    pub fn read_packs(&self, name: &str) -> io::Result<Option<Vec<PackId>>> {
        let mut file = match self.files.open_file(&Path::new(SNAPSHOT_DIRECTORY).join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = Vec::new();
        file.by_ref().take(REFERENCE_PREFIX.len() as u64).read_to_end(&mut bytes)?;
        if bytes != REFERENCE_PREFIX {
            return Ok(None);
        }
        file.read_to_end(&mut bytes)?;
        Ok(decode(&bytes[REFERENCE_PREFIX.len()..]).ok())
    }
}

/// Returns `None` unless `name` is that of a snapshot that the prover keeps for good.
pub(super) fn parse_permanent_height(name: &str) -> Option<BaseHeight> {
    name.strip_suffix(PERMANENT_EXTENSION)?.split('-').next()?.parse().ok()
}

impl Disk for SettlementDisk {
    fn get_root(&self) -> &Path {
        self.files.get_root()
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn Read + Send>> {
        let mut file = BufReader::new(self.files.open_file(path)?);
        if !path.starts_with(SNAPSHOT_DIRECTORY) || !file.fill_buf()?.starts_with(REFERENCE_PREFIX)
        {
            return Ok(Box::new(file));
        }
        file.consume(REFERENCE_PREFIX.len());
        Ok(Box::new(self.archive.open_stream(Vec::<PackId>::try_from_reader(&mut file)?)))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        self.files.create_file(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.files.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.files.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.files.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.files.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.files.sync_directory(path)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{Rng as _, SeedableRng as _};
    use tovana_archive::Config;
    use tovana_protocol::NetworkId;

    use super::*;

    #[test]
    fn an_old_snapshot_moves_through_any_failure_and_is_read_through() {
        let directory = tempfile::tempdir().unwrap();
        let (root, config) = (directory.path(), Config { window_blocks: 10, ..Config::default() });
        let open_disk = || {
            let archive = Archive::open(&config, NetworkId([1; 32]), root, None).unwrap();
            SettlementDisk::new(FileSystem::new(root).into(), archive)
        };
        let read_snapshot = |name: &str| {
            let (path, mut bytes) = (Path::new(SNAPSHOT_DIRECTORY).join(name), Vec::new());
            open_disk().open_file(&path)?.read_to_end(&mut bytes).map(|_| bytes)
        };
        let mut expected = vec![0; 9 << 20];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut expected);
        let names = ["5-0.archived", "6-0.archived", "4-0.snapshot"];
        let paths = names.map(|name| root.join(SNAPSHOT_DIRECTORY).join(name));
        fs::create_dir(root.join(SNAPSHOT_DIRECTORY)).unwrap();
        paths.iter().for_each(|path| fs::write(path, &expected).unwrap());

        let has_finished = |request_count: &u64| {
            let disk = open_disk();
            disk.archive.limit_requests(*request_count);
            let result = disk.move_next_snapshot(BaseHeight(15), &mut BTreeSet::new());
            assert!(read_snapshot(names[0]).unwrap() == expected);
            result.is_ok()
        };
        assert!((0..).find(has_finished).unwrap() > 3);
        assert!(!open_disk().move_next_snapshot(BaseHeight(15), &mut BTreeSet::new()).unwrap());
        assert_eq!(paths.map(|path| path.metadata().unwrap().len() < 200), [true, false, false]);

        fs::remove_dir_all(root.join("archive")).unwrap();
        read_snapshot(names[0]).unwrap_err();
    }
}
