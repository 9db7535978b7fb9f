//! The frames that a lagging watcher has no memory for, in immutable files.
//!
//! A file is named `OPERATOR_FIRST_LAST_NUMBER`, with the lowest and the highest height of its frames.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::PathBuf;

use borsh::BorshSerialize as _;
use parking_lot::Mutex;
use tovana_protocol::{Address, FormatVersion, SideHeight, decode};
use tovana_storage::{FileAccess, list_directory, remove_partial_files, write_file_atomically};

/// The operators of a committee have equal shares of this. A full quota keeps its oldest frames,
/// because no later block can be committed without them.
pub(super) const MAX_SPILLED_BYTES: u64 = 16 << 30;
/// What a file costs of a quota at least. It bounds the number of files.
const MIN_FILE_BYTES: u64 = 128 << 10;
/// A full volume stops the replica, which could then never commit the frames and delete them.
const MIN_FREE_BYTES: u64 = 2 << 30;

pub(super) struct Spill {
    directory: PathBuf,
    /// No set is empty.
    files: Mutex<BTreeMap<Address, BTreeSet<SpillFile>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SpillFile {
    first_height: u64,
    last_height: u64,
    /// Makes the name unique.
    number: u64,
    pub byte_count: u64,
}

impl Spill {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let mut files = BTreeMap::<_, BTreeSet<_>>::new();
        if directory.try_exists()? {
            remove_partial_files(&directory)?;
        }
        for entry in list_directory(&directory)? {
            let byte_count = entry.metadata()?.len();
            if let Some((operator, file)) =
                parse_name(&entry.file_name().to_string_lossy(), byte_count)
            {
                files.entry(operator).or_default().insert(file);
            }
        }
        Ok(Self { directory, files: files.into() })
    }

    pub fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    /// Counts the operators that have a file.
    pub fn count_operators(&self) -> usize {
        self.files.lock().len()
    }

    /// Lists the files of `operator` that may have a frame above `height`, lowest first.
    pub fn list_files(&self, operator: &Address, height: SideHeight) -> Vec<SpillFile> {
        let files = self.files.lock();
        let files = files.get(operator).into_iter().flatten();
        files.filter(|file| file.last_height > height.0).copied().collect()
    }

    pub fn has_room(&self, operator: &Address, quota_bytes: u64) -> bool {
        let files = self.files.lock();
        let sizes = files.get(operator).into_iter().flatten().map(|file| file.byte_count);
        sizes.map(|byte_count| byte_count.max(MIN_FILE_BYTES)).sum::<u64>() < quota_bytes
    }

    /// Durably stores `frames`, each with its height. Blocks the thread.
    pub fn write_file(&self, operator: Address, frames: &[(SideHeight, &[u8])]) -> io::Result<()> {
        if !self.directory.try_exists()? {
            tovana_storage::FileSystem::create(&self.directory)?;
        }
        let volume = rustix::fs::statvfs(&self.directory)?;
        if volume.f_bavail.saturating_mul(volume.f_frsize) < MIN_FREE_BYTES {
            let message = format!("the volume has less than {MIN_FREE_BYTES} free bytes");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        let heights = frames.iter().map(|(height, _)| height.0);
        let file = SpillFile {
            first_height: heights.clone().min().unwrap_or(0),
            last_height: heights.max().unwrap_or(0),
            number: rand::random(),
            byte_count: frames.iter().map(|(_, frame)| frame.len() as u64).sum(),
        };
        let frames = Vec::from_iter(frames.iter().map(|(_, frame)| *frame));
        write_file_atomically(
            &self.get_path(&operator, &file),
            FileAccess::Public,
            |mut writer| (FormatVersion::V1, frames).serialize(&mut writer),
        )?;
        self.files.lock().entry(operator).or_default().insert(file);
        Ok(())
    }

    /// A damaged frame is like one from a faulty operator, so the file has no checksum.
    pub fn read_file(&self, operator: &Address, file: &SpillFile) -> io::Result<Vec<Vec<u8>>> {
        let bytes = fs::read(self.get_path(operator, file))?;
        let (FormatVersion::V1, frames) = decode(&bytes).map_err(io::Error::other)?;
        Ok(frames)
    }

    /// Keeps the files of `operators` that have a frame above `height`. Blocks the thread.
    pub fn remove_files(&self, height: SideHeight, operators: &[Address]) {
        let mut paths = Vec::new();
        self.files.lock().retain(|operator, files| {
            let is_obsolete =
                |file: &SpillFile| file.last_height <= height.0 || !operators.contains(operator);
            paths.extend(files.extract_if(.., is_obsolete).map(|it| self.get_path(operator, &it)));
            !files.is_empty()
        });
        for path in paths {
            // The next start lists the file again.
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete a file of shards");
            }
        }
    }

    fn get_path(&self, operator: &Address, file: &SpillFile) -> PathBuf {
        let SpillFile { first_height, last_height, number, .. } = file;
        self.directory.join(format!("{operator}_{first_height}_{last_height}_{number}"))
    }
}

fn parse_name(name: &str, byte_count: u64) -> Option<(Address, SpillFile)> {
    let mut fields = name.split('_');
    let operator = fields.next()?.parse().ok()?;
    let mut parse_number = || fields.next()?.parse().ok();
    let (first_height, last_height, number) = (parse_number()?, parse_number()?, parse_number()?);
    Some((operator, SpillFile { first_height, last_height, number, byte_count }))
}
