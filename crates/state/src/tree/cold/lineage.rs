//! A sequence of sets of cold records, each of which is the previous one with some changes.
//!
//! A record keeps the generation that wrote it, and no merge drops a version. So the newest files
//! serve a tree or a snapshot of any earlier generation.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::io;

use parking_lot::{Mutex, RwLock};

use super::run::{Record, Run, RunId, RunWriter, parse_records};
use super::{ColdError, ColdStore, Generation, compute_copy_budget};
use crate::tree::item::MAX_STUB_ENTRIES;
use crate::tree::prefix::Prefix;
use crate::tree::to_sort_key;

/// Each run is at least this many times as large as all later ones together.
const SIZE_RATIO: u64 = 8;
/// A scan holds one to two times as many bytes of records at once.
pub(super) const SCAN_BYTES: u64 = 1 << 19;

pub(super) struct Lineage {
    pub store: ColdStore,
    pub id: u64,
    /// A replay branches off an earlier generation of another lineage.
    pub parent: Option<(Arc<Lineage>, Generation)>,
    /// Consecutive generations, oldest first.
    runs: RwLock<Arc<[Arc<Run>]>>,
    /// Whether its files outlast its trees.
    pub is_retained: AtomicBool,
    pub eviction_lock: Mutex<()>,
    /// The number of resident entries after the last eviction.
    pub last_baseline: AtomicU64,
    merge_lock: Mutex<()>,
}

/// A run, and the last of its generations that a tree sees.
pub(super) type VisibleRun = (Arc<Run>, Generation);

impl Lineage {
    pub fn new(
        store: &ColdStore,
        id: u64,
        parent: Option<(Arc<Self>, Generation)>,
        runs: Vec<Arc<Run>>,
    ) -> Self {
        let (is_retained, eviction_lock, last_baseline, merge_lock) = Default::default();
        let runs = RwLock::new(runs.into());
        Self {
            store: store.clone(),
            id,
            parent,
            runs,
            is_retained,
            eviction_lock,
            last_baseline,
            merge_lock,
        }
    }

    pub fn list_runs(&self) -> Arc<[Arc<Run>]> {
        Arc::clone(&self.runs.read())
    }

    pub fn get_last_generation(&self) -> Generation {
        let inherited = self.parent.as_ref().map_or(0, |(_, generation)| *generation);
        self.runs.read().last().map_or(inherited, |run| run.get_id().last)
    }

    /// Returns a number that identifies the generations up to `generation`, if all of them exist.
    pub fn compute_tag(&self, generation: Generation) -> Option<u64> {
        let runs = self.list_runs();
        let tags = runs.iter().flat_map(|run| run.get_tags()).take(generation as usize);
        (generation <= runs.last()?.get_id().last).then(|| tags.fold(0, |sum, tag| sum ^ tag))
    }

    /// Passes `visit` each run that has records up to `generation`, newest first, until it returns a value.
    pub fn find_in_runs<T>(
        &self,
        generation: Generation,
        visit: &mut impl FnMut(&Arc<Run>, Generation) -> Option<T>,
    ) -> Option<T> {
        let runs = self.list_runs();
        let mut visible = runs.iter().rev().filter(|run| run.get_id().first <= generation);
        visible.find_map(|run| visit(run, generation)).or_else(|| {
            let (parent, last_generation) = self.parent.as_ref()?;
            parent.find_in_runs(generation.min(*last_generation), visit)
        })
    }

    pub fn list_visible_runs(&self, generation: Generation) -> Vec<VisibleRun> {
        let mut runs = Vec::new();
        self.find_in_runs(generation, &mut |run, generation| {
            runs.push((Arc::clone(run), generation));
            None::<()>
        });
        runs
    }

    fn get_next_id(&self) -> RunId {
        let generation = self.get_last_generation() + 1;
        RunId { lineage_id: self.id, first: generation, last: generation }
    }

    /// The caller is the only writer of this lineage until it finishes the generation.
    pub fn begin_generation(&self) -> io::Result<RunWriter> {
        RunWriter::create(&self.store, self.get_next_id())
    }

    pub fn finish_generation(&self, writer: RunWriter) -> io::Result<()> {
        let run = writer.finish(&self.store, self.get_next_id(), alloc::vec![rand::random()])?;
        let mut runs = self.runs.write();
        *runs = runs.iter().cloned().chain([Arc::new(run)]).collect();
        Ok(())
    }

    /// Merges the runs that are too close in size if the volume has room, and repairs those that needed the mirror.
    pub fn merge_runs(&self) -> io::Result<()> {
        let Some(_guard) = self.merge_lock.try_lock() else { return Ok(()) };
        for run in self.list_runs().iter().filter(|run| run.needs_repair.load(Ordering::Relaxed)) {
            run.copy_to(self.store.get_path(run.get_id()))?;
            self.replace_runs(Run::open(&self.store, run.get_id())?);
        }
        // Trees that have yet to adopt the newest generation read all of its run.
        let runs = self.list_runs();
        let older = &runs[..runs.len().saturating_sub(1)];
        let count_bytes = |runs: &[Arc<Run>]| runs.iter().map(|run| run.count_bytes()).sum::<u64>();
        let is_too_small = |index: &usize| {
            older[*index].count_bytes() < SIZE_RATIO * count_bytes(&older[index + 1..])
        };
        let mut starts = (0..older.len()).filter(is_too_small).peekable();
        if starts.peek().is_none() {
            return Ok(());
        }
        let budget = compute_copy_budget(self.store.get_directory())?;
        let Some(start) = starts.find(|it| count_bytes(&older[*it..]) <= budget) else {
            return Ok(());
        };
        let inputs = &older[start..];
        let id = RunId { last: older[older.len() - 1].get_id().last, ..older[start].get_id() };
        let visible: Vec<_> = inputs.iter().map(|run| (Arc::clone(run), id.last)).collect();
        let mut writer = RunWriter::create(&self.store, id)?;
        for prefix in Prefix::partition_keys(count_bytes(inputs), SCAN_BYTES) {
            read_versions(&visible, &prefix, |records| {
                records.into_iter().try_for_each(|record| writer.append(record))
            })??;
        }
        let tags = inputs.iter().flat_map(|run| run.get_tags()).copied().collect();
        self.replace_runs(writer.finish(&self.store, id, tags)?);
        // Readers keep their open files.
        inputs.iter().try_for_each(|run| std::fs::remove_file(self.store.get_path(run.get_id())))
    }

    fn replace_runs(&self, merged: Run) {
        let (RunId { first, last, .. }, mut runs) = (merged.get_id(), self.runs.write());
        let before = runs.iter().filter(|run| run.get_id().last < first).cloned();
        let after = runs.iter().filter(|run| run.get_id().first > last).cloned();
        *runs = before.chain([Arc::new(merged)]).chain(after).collect();
    }
}

/// Passes `read` every visible version of the keys with `prefix`, in the order of a run.
pub(super) fn read_versions<T>(
    runs: &[VisibleRun],
    prefix: &Prefix,
    read: impl FnOnce(Vec<Record>) -> T,
) -> Result<T, ColdError> {
    let read_run =
        |(run, generation): &VisibleRun| Ok((run.read_pages(run.find_pages(prefix))?, *generation));
    let pages = runs.iter().map(read_run).collect::<Result<Vec<_>, _>>()?;
    Ok(read(collect_versions(&pages, prefix)))
}

/// The same, for pages that were read from runs, each with its last visible generation.
pub(super) fn collect_versions<'a>(
    pages: &'a [(Vec<u8>, Generation)],
    prefix: &Prefix,
) -> Vec<Record<'a>> {
    let mut records = Vec::with_capacity(MAX_STUB_ENTRIES.into());
    for (bytes, generation) in pages {
        let is_visible =
            |record: &Record| record.generation <= *generation && prefix.contains(&record.key);
        records.extend(parse_records(bytes).filter(is_visible));
    }
    records.sort_by_key(|record| (to_sort_key(&record.key), Reverse(record.generation)));
    records
}
