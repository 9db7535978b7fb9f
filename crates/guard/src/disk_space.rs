//! Reserves space on the volume of the data directory, so that the guard can write when it is full.
//!
//! The reserve is the last `reserve_bytes` of the volume. The replica stops before it uses any. To
//! keep other programs out too, three quarters of it are allocated to a file, which shrinks by one
//! step whenever the guard has less than a step of free space.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Config;

pub const DEFAULT_RESERVE_BYTES: u64 = 1 << 30;
pub const RESERVE_FILE_NAME: &str = "disk.reserve";
/// Below this, one step is smaller than a page of checkpoint data, which has up to 4 MiB.
const MIN_RESERVE_BYTES: u64 = 32 << 20;

/// The reserve has this many steps. The file holds all but [`FREE_STEP_COUNT`] of them.
const STEP_COUNT: u64 = 8;
/// The file grows only into free space beyond this many steps, so a released step stays free.
const FREE_STEP_COUNT: u64 = 2;
/// A program that writes more than one step in this time gets `ENOSPC`, and not the next step. The
/// guard needs a step sooner only if a write has failed, and then it restarts, which releases one.
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// The replica writes far less than a step in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// `st_blocks` counts in this unit on every file system.
const STAT_BLOCK_BYTES: u64 = 512;

/// The space on the volume of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// What the node can write before its replica stops.
    pub available_bytes: u64,
    /// What the guard can write after that.
    pub remaining_reserve_bytes: u64,
    /// The configured size of the reserve.
    pub reserve_bytes: u64,
}

/// Cheap to clone. Its threads end with the last clone.
#[derive(Clone)]
pub struct DiskSpace {
    file: ReserveFile,
    usage: watch::Receiver<DiskUsage>,
    mirror_free_bytes: Option<watch::Receiver<Option<u64>>>,
}

#[derive(Clone)]
struct ReserveFile {
    directory: PathBuf,
    reserve_bytes: u64,
}

#[derive(Clone, Copy)]
struct Measurement {
    free_bytes: u64,
    /// Less than the file's length if a backup tool has restored it as a sparse file.
    allocated_bytes: u64,
}

pub(crate) fn check_reserve_size(reserve_bytes: u64) -> anyhow::Result<()> {
    ensure!(
        reserve_bytes >= MIN_RESERVE_BYTES,
        "disk_reserve_mib is {}; expected at least {}",
        reserve_bytes >> 20,
        MIN_RESERVE_BYTES >> 20
    );
    Ok(())
}

impl DiskUsage {
    /// Whether the guard is using its reserve, so that the replica must not run.
    pub fn is_low(&self) -> bool {
        self.remaining_reserve_bytes < self.reserve_bytes
    }

    /// Returns the available space at which a stopped replica starts again. With no margin, its own
    /// start would stop it.
    pub fn get_resumption_bytes(&self) -> u64 {
        self.reserve_bytes / STEP_COUNT
    }
}

impl DiskSpace {
    /// Must precede the opening of every store, because on a full volume it frees their space.
    pub(crate) fn open(config: &Config) -> anyhow::Result<Self> {
        let (directory, reserve_bytes) = (config.data_directory.clone(), config.disk_reserve_bytes);
        let file = ReserveFile { directory, reserve_bytes };
        let describe_failure = || format!("cannot measure data_dir {}", file.directory.display());
        let mut adjuster = Adjuster { file: file.clone(), release_time: None, has_failed: false };
        let usage = adjuster.adjust_file().with_context(describe_failure)?;
        let usage = poll_value("disk-reserve", usage, move || adjuster.adjust_file().ok())?;
        let poll_mirror = |directory: PathBuf| {
            poll_value("mirror-space", None, move || Some(measure_free_bytes(&directory).ok()))
        };
        let mirror_free_bytes = config.mirror_directory.clone().map(poll_mirror).transpose()?;
        Ok(Self { file, usage, mirror_free_bytes })
    }

    pub fn get_usage(&self) -> DiskUsage {
        *self.usage.borrow()
    }

    pub fn watch_usage(&self) -> watch::Receiver<DiskUsage> {
        self.usage.clone()
    }

    /// Waits while the guard is using its reserve. A write that no defence needs awaits this first.
    pub(crate) async fn wait_until_available(&self) {
        self.watch_usage().wait_for(|usage| !usage.is_low()).await.ok();
    }

    /// Returns `None` without a readable `mirror_dir`.
    pub fn get_mirror_free_bytes(&self) -> Option<u64> {
        *self.mirror_free_bytes.as_ref()?.borrow()
    }

    /// Whether the volume is full, and the next start would release space for the guard. It
    /// measures the volume, because a write can fail before the next poll.
    pub fn can_release_space(&self) -> bool {
        let is_low = |measurement| self.file.compute_usage(measurement).is_low();
        self.file.measure_volume().is_ok_and(|it| is_low(it) && it.allocated_bytes > 0)
    }
}

/// Publishes each value that `measure` returns. It runs on a thread of its own, because a volume can
/// block a system call for ever, and because the runtime may be busy with the node's start.
fn poll_value<T: PartialEq + Send + Sync + 'static>(
    thread_name: &str,
    first_value: T,
    mut measure: impl FnMut() -> Option<T> + Send + 'static,
) -> io::Result<watch::Receiver<T>> {
    let (sender, receiver) = watch::channel(first_value);
    std::thread::Builder::new().name(thread_name.to_owned()).spawn(move || {
        while !sender.is_closed() {
            if let Some(value) = measure().filter(|value| *value != *sender.borrow()) {
                sender.send_replace(value);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    })?;
    Ok(receiver)
}

/// Excludes the blocks that the file system keeps for root.
fn measure_free_bytes(directory: &Path) -> io::Result<u64> {
    let volume = statvfs(directory)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
}

impl ReserveFile {
    fn get_path(&self) -> PathBuf {
        self.directory.join(RESERVE_FILE_NAME)
    }

    fn measure_volume(&self) -> io::Result<Measurement> {
        // The file system counts its own index blocks too.
        let count_bytes = |it: std::fs::Metadata| it.len().min(it.blocks() * STAT_BLOCK_BYTES);
        let allocated_bytes = self.get_path().metadata().map_or(0, count_bytes);
        Ok(Measurement { free_bytes: measure_free_bytes(&self.directory)?, allocated_bytes })
    }

    fn compute_usage(&self, measurement: Measurement) -> DiskUsage {
        let total_bytes = measurement.free_bytes.saturating_add(measurement.allocated_bytes);
        DiskUsage {
            available_bytes: total_bytes.saturating_sub(self.reserve_bytes),
            remaining_reserve_bytes: total_bytes.min(self.reserve_bytes),
            reserve_bytes: self.reserve_bytes,
        }
    }

    /// Returns the size that the file should have.
    fn compute_size(&self, measurement: Measurement, may_release: bool) -> u64 {
        let Measurement { free_bytes, allocated_bytes } = measurement;
        let step_bytes = self.reserve_bytes / STEP_COUNT;
        let size = match free_bytes < step_bytes && may_release {
            true => allocated_bytes.saturating_sub(step_bytes),
            false => allocated_bytes
                .saturating_add(free_bytes.saturating_sub(FREE_STEP_COUNT * step_bytes)),
        };
        size.min((STEP_COUNT - FREE_STEP_COUNT) * step_bytes)
    }

    fn resize_file(&self, allocated_bytes: u64, size: u64) -> io::Result<()> {
        let file =
            File::options().write(true).create(true).truncate(false).open(self.get_path())?;
        file.set_len(size.min(allocated_bytes))?;
        if size > allocated_bytes {
            fallocate(&file, FallocateFlags::empty(), 0, size)?;
        }
        // A journaling file system reuses freed blocks only after its next commit.
        file.sync_all()
    }
}

struct Adjuster {
    file: ReserveFile,
    release_time: Option<Instant>,
    has_failed: bool,
}

impl Adjuster {
    /// A file system that cannot allocate, such as ZFS, leaves the whole reserve as free space.
    fn adjust_file(&mut self) -> io::Result<DiskUsage> {
        let measurement = self.file.measure_volume()?;
        let may_release = self.release_time.is_none_or(|time| time.elapsed() >= RELEASE_INTERVAL);
        let size = self.file.compute_size(measurement, may_release);
        if size < measurement.allocated_bytes {
            self.release_time = Some(Instant::now());
            tracing::warn!(remaining_bytes = size, "releasing reserved disk space to the guard");
        }
        if size != measurement.allocated_bytes {
            let result = self.file.resize_file(measurement.allocated_bytes, size);
            if let (Err(error), false) = (&result, self.has_failed) {
                tracing::warn!(%error, size, "cannot resize {}", self.file.get_path().display());
            }
            self.has_failed = result.is_err();
        }
        Ok(self.file.compute_usage(measurement))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_BYTES: u64 = 1 << 16;

    fn build_file(directory: &Path) -> ReserveFile {
        ReserveFile { directory: directory.to_owned(), reserve_bytes: STEP_COUNT * STEP_BYTES }
    }

    #[test]
    fn file_releases_one_step_at_a_time_and_grows_only_into_surplus_space() {
        let file = build_file(Path::new(""));
        // In half steps: free space, the file, whether it may release, and its expected size.
        for (free, allocated, may_release, expected) in [
            (100, 0, true, 12),
            (100, 20, false, 12),
            (2, 12, true, 12),
            (1, 12, true, 10),
            (0, 12, false, 12),
            (0, 1, true, 0),
            (4, 6, true, 6),
            (7, 6, true, 9),
        ] {
            let [free_bytes, allocated_bytes, expected_bytes] =
                [free, allocated, expected].map(|count| count * STEP_BYTES / 2);
            let size = file.compute_size(Measurement { free_bytes, allocated_bytes }, may_release);
            assert_eq!(size, expected_bytes, "free={free}, allocated={allocated}");
        }
    }

    #[test]
    fn deleted_or_sparse_file_is_allocated_again() {
        let directory = tempfile::tempdir().unwrap();
        let (file, size) = (build_file(directory.path()), 6 * STEP_BYTES);
        let mut adjuster = Adjuster { file: file.clone(), release_time: None, has_failed: false };
        for sparse_length in [None, Some(size), Some(2 * size)] {
            if let Some(length) = sparse_length {
                File::create(file.get_path()).unwrap().set_len(length).unwrap();
            }
            assert!(!adjuster.adjust_file().unwrap().is_low());
            let metadata = file.get_path().metadata().unwrap();
            assert_eq!(metadata.len(), size);
            assert!(metadata.blocks() * STAT_BLOCK_BYTES >= size);
        }
    }
}
