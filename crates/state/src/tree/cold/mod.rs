//! Keeps the records that are rarely read on disk, under an unchanged root (journal/cold-records.md).
//!
//! A subtree with only such records is a *stub* in memory: its digest. An *eviction* writes records
//! to a sorted file, a *run*, as the next *generation* of the tree's *lineage*. Filters in memory
//! answer nearly every read of an absent key, and a write to a resident entry reads nothing.

mod eviction;
mod lineage;
mod maintenance;
mod run;
mod view;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::sync::{Arc, Weak};
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::sync::atomic::Ordering;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;

use self::lineage::Lineage;
use self::run::{MAX_COLD_VALUE_BYTES, Run, RunId};
pub(super) use self::view::ColdView;
use super::prefix::Prefix;
use crate::{Key, Tree};

type Generation = u32;

/// An empty file with this suffix keeps the runs of a lineage that no tree uses, for its snapshots.
const MARKER_SUFFIX: &str = ".retained";

/// A cold record could not be read. If its file is corrupt, the store has set it aside, so that
/// the snapshots that need it are not loaded again.
///
/// The methods of [`ReadStore`](crate::ReadStore) and [`Store`](crate::Store) return no errors, so
/// they unwind with this one, as do proofs and the merge of an [`Overlay`](crate::Overlay).
/// [`catch_cold_error`] returns it. A tree or an overlay whose write has failed must be dropped.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot read cold records: {0}")]
pub struct ColdError(Arc<str>);

impl ColdError {
    /// Unwinds to [`catch_cold_error`].
    pub fn raise(self) -> ! {
        resume_unwind(Box::new(self))
    }

    /// Returns the error with which a task unwound, and continues any other panic.
    pub fn from_panic(panic: Box<dyn core::any::Any + Send>) -> Self {
        panic.downcast().map_or_else(|panic| resume_unwind(panic), |error| *error)
    }
}

impl From<ColdError> for io::Error {
    fn from(error: ColdError) -> Self {
        Self::other(error)
    }
}

/// Returns the result of `work`, or the error of a cold read in it.
pub fn catch_cold_error<T>(work: impl FnOnce() -> T) -> Result<T, ColdError> {
    catch_unwind(AssertUnwindSafe(work)).map_err(ColdError::from_panic)
}

/// Which entries leave memory, and when.
#[derive(Clone, Copy)]
pub struct ColdPolicy {
    /// Keys are digests, so a record's kind shows only in its value.
    pub is_cold: fn(&[u8]) -> bool,
    /// Lists further keys, whose values look like those of hot records.
    pub list_cold_keys: fn(&Tree) -> Vec<Key>,
    /// An eviction waits for this many new entries.
    pub min_batch_size: u64,
}

impl ColdPolicy {
    /// Adopting a generation of the default size delays a block by a few milliseconds.
    pub const fn new(is_cold: fn(&[u8]) -> bool, list_cold_keys: fn(&Tree) -> Vec<Key>) -> Self {
        Self { is_cold, list_cold_keys, min_batch_size: 4_096 }
    }
}

/// A directory of cold records, which one process uses for the versions of one tree.
#[derive(Clone)]
pub struct ColdStore(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    mirror_directory: OnceLock<PathBuf>,
    policy: ColdPolicy,
    /// Its lock also orders the opening of a lineage against the deletion of files.
    lineages: Mutex<BTreeMap<u64, Weak<Lineage>>>,
    scrubbed_page_count: Mutex<usize>,
    failure: OnceLock<ColdError>,
}

impl ColdStore {
    /// Creates `directory` when it first writes. Deletes the files that a kill left unfinished.
    pub fn open(directory: PathBuf, policy: ColdPolicy) -> io::Result<Self> {
        remove_unfinished_files(&directory)?;
        let (mirror_directory, lineages, scrubbed_page_count, failure) = Default::default();
        Ok(Self(Arc::new(Shared {
            directory,
            mirror_directory,
            policy,
            lineages,
            scrubbed_page_count,
            failure,
        })))
    }

    /// Reads from `directory` what is corrupt or missing here. [`Self::update_mirror`] fills it.
    #[must_use]
    pub fn with_mirror(self, directory: PathBuf) -> Self {
        self.0.mirror_directory.set(directory).ok();
        self
    }

    /// Returns an empty tree, whose [related snapshots](Tree::read_related_snapshot) use this store.
    pub fn create_tree(&self) -> Tree {
        Tree::default().with_cold_store(self)
    }

    /// Returns the first read that failed in every copy. The process must then load its state again.
    pub fn check_health(&self) -> Result<(), ColdError> {
        self.0.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn is_cold(&self, value: &[u8]) -> bool {
        value.len() <= MAX_COLD_VALUE_BYTES && (self.0.policy.is_cold)(value)
    }

    fn get_policy(&self) -> &ColdPolicy {
        &self.0.policy
    }

    fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    fn get_path(&self, id: RunId) -> PathBuf {
        self.0.directory.join(id.to_file_name())
    }

    fn get_mirror_path(&self, id: RunId) -> Option<PathBuf> {
        Some(self.0.mirror_directory.get()?.join(id.to_file_name()))
    }

    fn get_marker_path(&self, lineage_id: u64) -> PathBuf {
        self.0.directory.join(format!("{lineage_id:016x}{MARKER_SUFFIX}"))
    }

    fn retain_lineage(&self, lineage: &Lineage) -> io::Result<()> {
        let path = self.get_marker_path(lineage.id);
        if lineage.get_last_generation() > 0 && !path.try_exists()? {
            run::persist_file(run::create_temporary_file(&path)?, path)?;
        }
        lineage.is_retained.store(lineage.get_last_generation() > 0, Ordering::Relaxed);
        Ok(())
    }

    fn create_lineage(&self, parent: Option<(Arc<Lineage>, Generation)>) -> Arc<Lineage> {
        let lineage = Arc::new(Lineage::new(self, rand::random(), parent, Vec::new()));
        let mut lineages = self.0.lineages.lock();
        lineages.retain(|_, lineage| lineage.strong_count() > 0);
        lineages.insert(lineage.id, Arc::downgrade(&lineage));
        lineage
    }

    /// Opens the longest sequence of generations that intact files hold, and deletes the other files.
    /// The mirror is read only if that sequence has a gap, or ends before `min_generation`.
    fn open_lineage(
        &self,
        lineage_id: u64,
        min_generation: Generation,
    ) -> io::Result<Arc<Lineage>> {
        let mut lineages = self.0.lineages.lock();
        if let Some(lineage) = lineages.get(&lineage_id).and_then(Weak::upgrade) {
            return Ok(lineage);
        }
        let runs = self.open_runs(lineage_id, min_generation)?;
        let local_ids = list_run_ids(&self.0.directory)?;
        let is_unused = |id: &&RunId| {
            id.lineage_id == lineage_id && runs.iter().all(|run| run.get_id() != **id)
        };
        local_ids
            .iter()
            .filter(is_unused)
            .try_for_each(|id| fs::remove_file(self.get_path(*id)))?;
        let lineage = Arc::new(Lineage::new(self, lineage_id, None, runs));
        self.retain_lineage(&lineage)?;
        lineages.insert(lineage_id, Arc::downgrade(&lineage));
        Ok(lineage)
    }

    /// A kill during a merge leaves its inputs beside its output, which comes first.
    fn open_runs(&self, lineage_id: u64, min_generation: Generation) -> io::Result<Vec<Arc<Run>>> {
        let list_ids = |directory: &Path| {
            let mut ids = list_run_ids(directory)?;
            ids.retain(|id| id.lineage_id == lineage_id);
            ids.sort_by_key(|id| (id.first, Reverse(id.last)));
            Ok::<_, io::Error>(ids)
        };
        let (local_ids, mut runs) = (list_ids(&self.0.directory)?, Vec::<Arc<Run>>::new());
        let end = local_ids.iter().map(|id| id.last).fold(min_generation, Generation::max);
        loop {
            let first = runs.last().map_or(1, |run| run.get_id().last + 1);
            let is_next = |id: &&RunId| id.first == first;
            let mut run =
                local_ids.iter().filter(is_next).find_map(|id| self.open_run(*id).transpose());
            if let (None, true, Some(mirror)) = (&run, first <= end, self.0.mirror_directory.get())
            {
                let open_copy =
                    |id: &RunId| self.restore_run(*id).and_then(|()| self.open_run(*id));
                run = list_ids(mirror)?
                    .iter()
                    .filter(is_next)
                    .find_map(|id| open_copy(id).transpose());
            }
            let Some(run) = run else { return Ok(runs) };
            runs.push(Arc::new(run?));
        }
    }

    /// Returns `None` if the file is corrupt. Any other error may pass, so it must delete nothing.
    fn open_run(&self, id: RunId) -> io::Result<Option<Run>> {
        match Run::open(self, id) {
            Err(error) if is_corruption(&error) => {
                tracing::warn!("skipping {}: {error}", self.get_path(id).display());
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn restore_run(&self, id: RunId) -> io::Result<()> {
        let mut source = File::open(self.get_mirror_path(id).ok_or(ErrorKind::NotFound)?)?;
        let mut file = run::create_temporary_file(&self.get_path(id))?;
        io::copy(&mut source, file.as_file_mut())?;
        run::persist_file(file, self.get_path(id)).map(drop)
    }

    /// Records a failed read, and sets `corrupt_paths` aside.
    fn report_failure(
        &self,
        cause: String,
        corrupt_paths: impl Iterator<Item = PathBuf>,
    ) -> ColdError {
        for path in corrupt_paths {
            fs::rename(&path, path.with_extension("corrupt")).ok();
        }
        let error = ColdError(cause.into());
        if self.0.failure.set(error.clone()).is_ok() {
            tracing::error!("{error}");
        }
        error
    }

    /// Sets aside a lineage whose intact records under `prefix` do not have the expected digest.
    fn discard_lineage(&self, lineage: &Lineage, prefix: &Prefix) -> ColdError {
        let directory = self.get_directory().display();
        let cause =
            format!("{directory}: the records from key {} on have a wrong digest", prefix.start);
        let runs = lineage.list_visible_runs(Generation::MAX);
        let ids = runs.iter().map(|(run, _)| run.get_id());
        let paths = ids.flat_map(|id| [Some(self.get_path(id)), self.get_mirror_path(id)]);
        self.report_failure(cause, paths.flatten())
    }
}

/// Whether a file has the wrong content, as opposed to a failure of the device or the process.
fn is_corruption(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::InvalidData | ErrorKind::InvalidInput | ErrorKind::UnexpectedEof
    )
}

fn list_file_names(directory: &Path) -> io::Result<Vec<std::ffi::OsString>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name())).collect(),
    }
}

fn list_run_ids(directory: &Path) -> io::Result<Vec<RunId>> {
    Ok(list_file_names(directory)?.iter().filter_map(|it| RunId::parse(it.to_str()?)).collect())
}

/// Deletes temporary files and those that were set aside.
fn remove_unfinished_files(directory: &Path) -> io::Result<()> {
    let mut names = list_file_names(directory)?;
    let is_finished = |name: &str| RunId::parse(name).is_some() || name.ends_with(MARKER_SUFFIX);
    names.retain(|name| !name.to_str().is_some_and(is_finished));
    names.iter().try_for_each(|name| fs::remove_file(directory.join(name)))
}

/// Returns how many bytes a copy of runs may take on the volume of `path`. A write that filled
/// the volume would make the node's other writes fail too, so it is half of the free space.
fn compute_copy_budget(path: &Path) -> io::Result<u64> {
    let volume = rustix::fs::statvfs(path)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize) / 2)
}

/// Creates `directory` in an existing one, durably.
fn create_directory(directory: &Path) -> io::Result<()> {
    match fs::create_dir(directory) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result.and_then(|()| File::open(directory.join(".."))?.sync_all()),
    }
}
