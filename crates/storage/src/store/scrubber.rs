//! Finds and repairs bad copies before a dispute needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use super::copies::Copies;
use super::mirror::{Mirror, Status, WRITE_TIMEOUT};
use super::volume::{Listing, Volume};
use super::{Store, StoreError};
use crate::disk::{FileError, PARTIAL_EXTENSION};

/// For each table, so that a large one does not delay the others.
const BYTES_PER_TICK: usize = 8 << 20;
/// What a small record counts for.
const MIN_RECORD_BYTES: usize = 32 << 10;
const MIN_PAUSE_TICKS: u64 = 30;
/// The pause after a pass over a table is this many times as long as the pass.
const PAUSE_FACTOR: u64 = 20;
/// Bounds the work of one tick on a full or failing disk.
const MAX_FAILURES_PER_TICK: usize = 4;

/// Has no clock. Call [`Self::run_tick`] about once a second, on one scrubber for each store.
pub struct Scrubber {
    store: Store,
    /// Chooses where passes begin, so that a node that restarts often still covers every record.
    seed: usize,
    tick_count: u64,
    passes: BTreeMap<PathBuf, Pass>,
    last_retried_path: PathBuf,
}

#[derive(Default)]
struct Pass {
    start_tick: u64,
    remaining_paths: Vec<PathBuf>,
}

impl Scrubber {
    pub fn new(store: Store, seed: usize) -> Self {
        Self { store, seed, tick_count: 0, passes: BTreeMap::new(), last_retried_path: "".into() }
    }

    /// Blocks. Returns an error if the primary copy cannot be listed. The store's checks report
    /// every other fault.
    pub fn run_tick(&mut self) -> Result<(), StoreError> {
        let copies = &*self.store.0.clone();
        self.tick_count += 1;
        if let Some(mirror) = &copies.mirror {
            mirror.update_status(&*copies.primary.disk);
        }
        self.retry_repairs(copies);
        let [tables, mirrored_tables] = list_copies(copies, "".as_ref(), |it, _| it.list_tables())?;
        if copies.has_partial_listing.swap(false, Ordering::Relaxed) {
            copies.restores.send_replace(());
        }
        let tables = &tables | &mirrored_tables;
        if let Some(mirror) = &copies.mirror {
            complete_copies(copies, mirror, &tables)?;
        }
        tables.into_iter().map(|table| self.advance_pass(copies, table)).fold(Ok(()), Result::and)
    }

    /// Resumes after the last attempt, so that records that keep failing do not starve others.
    fn retry_repairs(&mut self, copies: &Copies) {
        let mut paths: Vec<_> = copies.faults.lock().keys().cloned().collect();
        let first_index = paths.partition_point(|path| *path <= self.last_retried_path);
        paths.rotate_left(first_index);
        let failures = paths.into_iter().filter(|path| copies.repair_record(path).is_err());
        self.last_retried_path = failures.take(MAX_FAILURES_PER_TICK).last().unwrap_or_default();
    }

    fn advance_pass(&mut self, copies: &Copies, table: PathBuf) -> Result<(), StoreError> {
        let pass = self.passes.entry(table.clone()).or_default();
        if pass.remaining_paths.is_empty() {
            if self.tick_count < pass.start_tick {
                return Ok(());
            }
            let [primary, mirrored] = list_copies(copies, &table, Volume::list_records)?;
            for path in primary.partial_records.iter().chain(&mirrored.partial_records) {
                copies.remove_file(path, &path.with_added_extension(PARTIAL_EXTENSION)).ok();
            }
            let mut paths: Vec<_> = primary.records.union(&mirrored.records).cloned().collect();
            let first_index = self.seed.checked_rem(paths.len()).unwrap_or(0);
            paths.rotate_left(first_index);
            *pass = Pass { start_tick: self.tick_count, remaining_paths: paths };
        }
        let mut byte_count = 0;
        while byte_count < BYTES_PER_TICK
            && let Some(path) = pass.remaining_paths.pop()
        {
            byte_count += copies.repair_record(&path).unwrap_or(0).max(MIN_RECORD_BYTES);
        }
        if pass.remaining_paths.is_empty() {
            let duration_ticks = self.tick_count - pass.start_tick;
            pass.start_tick = self.tick_count + MIN_PAUSE_TICKS.max(PAUSE_FACTOR * duration_ticks);
        }
        Ok(())
    }
}

/// Lists both copies. A mirror that cannot be listed becomes unavailable, and counts as empty.
fn list_copies<T: Default + Send + 'static>(
    copies: &Copies,
    directory: &Path,
    list: fn(&Volume, &Path) -> Result<T, FileError>,
) -> Result<[T; 2], StoreError> {
    let mirror = copies.mirror.as_ref().filter(|mirror| mirror.check_available().is_ok());
    let mirrored = mirror.and_then(|mirror| {
        let result = mirror.start_operation(directory, list).wait(WRITE_TIMEOUT);
        result.map_err(|error| mirror.mark_unavailable(error.into())).ok()
    });
    Ok([list(&copies.primary, directory)?, mirrored.unwrap_or_default()])
}

/// Copies each record that only one side has to the other. So a new mirror, one that was away, an
/// empty data directory and a stale one are all the same case.
fn complete_copies(
    copies: &Copies,
    mirror: &Mirror,
    tables: &BTreeSet<PathBuf>,
) -> Result<(), StoreError> {
    if !matches!(*mirror.status.lock(), Status::Incomplete) {
        return Ok(());
    }
    let mut is_complete = true;
    for table in tables {
        let [primary, mirrored]: [Listing; 2] =
            list_copies(copies, table, Volume::list_durable_records)?;
        let failures = (primary.records.symmetric_difference(&mirrored.records))
            .filter(|path| matches!(copies.repair_record(path), Err(StoreError::File(_))));
        is_complete &= failures.take(MAX_FAILURES_PER_TICK).count() < MAX_FAILURES_PER_TICK;
    }
    let mut status = mirror.status.lock();
    if is_complete && matches!(*status, Status::Incomplete) {
        mirror.fill_count.fetch_add(1, Ordering::Relaxed);
        *status = Status::Complete;
    }
    Ok(())
}
