//! Moves cold records from memory to a new generation.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::sync::atomic::Ordering;
use std::io;

use rayon::prelude::*;

use super::lineage::{Lineage, SCAN_BYTES, read_versions};
use super::run::Record;
use super::{ColdError, ColdStore, ColdView, Generation, catch_cold_error};
use crate::tree::entry::Value;
use crate::tree::merge::{Mode, Write};
use crate::tree::prefix::Prefix;
use crate::tree::{Tree, to_sort_key};

/// An eviction scans all resident entries, so it starts only once the new entries are at least the
/// resident count divided by this value.
const RESIDENT_COUNT_DIVISOR: u64 = 512;
/// A replay holds this many times as many records as the head before it writes files of its own.
const REPLAY_FACTOR: u64 = 64;
const COPIED_ENTRIES_PER_READ: u64 = 8_192;

impl Tree {
    /// Lets this tree and its clones move records to `store`. Does nothing if it already has a store.
    #[must_use]
    pub fn with_cold_store(mut self, store: &ColdStore) -> Self {
        if self.cold.lineage.is_none() {
            self.cold = ColdView::new(Some(store));
        }
        self
    }

    pub fn has_cold_records(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Whether [`Self::retain_cold_files`] has anything to do.
    pub fn has_temporary_cold_files(&self) -> bool {
        let is_retained = |lineage: &Lineage| lineage.is_retained.load(Ordering::Relaxed);
        self.has_cold_records() && !self.cold.lineage.as_deref().is_some_and(is_retained)
    }

    /// Keeps the files of this tree when it is dropped, so that its snapshots can be deltas. A
    /// replay that has branched off other files first copies all of its cold records.
    pub fn retain_cold_files(&mut self) -> io::Result<()> {
        let lineage = self.cold.lineage.clone().filter(|_| self.has_temporary_cold_files());
        let Some(mut lineage) = lineage else { return Ok(()) };
        if lineage.parent.is_some() {
            lineage = lineage.store.create_lineage(None);
            let mut writer = lineage.begin_generation()?;
            for prefix in Prefix::partition_keys(self.len(), COPIED_ENTRIES_PER_READ) {
                let entries = self.cold.list_entries(&prefix)?;
                entries.iter().try_for_each(|entry| writer.append_entry(entry, 1))?;
            }
            lineage.finish_generation(writer)?;
            self.cold = ColdView {
                lineage: Some(Arc::clone(&lineage)),
                generation: 1,
                removed: Arc::default(),
            };
        }
        lineage.store.retain_lineage(&lineage)
    }

    /// Moves the cold records of this tree to the retained files of `previous`, if that has any, as
    /// one generation of their differences. It reads all records of both.
    pub fn continue_cold_files(&mut self, previous: &Self) -> io::Result<()> {
        let is_retained = |lineage: &&Arc<Lineage>| lineage.is_retained.load(Ordering::Relaxed);
        let Some(lineage) = previous.cold.lineage.as_ref().filter(is_retained) else {
            return Ok(());
        };
        let _guard = lineage.eviction_lock.lock();
        let mut view = ColdView {
            lineage: Some(Arc::clone(lineage)),
            generation: lineage.get_last_generation(),
            removed: Arc::default(),
        };
        let (generation, mut writer) = (view.generation + 1, lineage.begin_generation()?);
        let mut has_changes = false;
        for prefix in Prefix::partition_keys(self.len(), COPIED_ENTRIES_PER_READ) {
            let (old, new) = (view.list_entries(&prefix)?, self.cold.list_entries(&prefix)?);
            let mut changes: BTreeMap<_, _> = new
                .iter()
                .map(|entry| (to_sort_key(&entry.key), (entry.key, Some(entry))))
                .collect();
            for entry in &old {
                let sort_key = to_sort_key(&entry.key);
                let (_, replacement) = changes.entry(sort_key).or_insert((entry.key, None));
                if replacement.is_some_and(|it| it.value == entry.value) {
                    changes.remove(&sort_key);
                }
            }
            has_changes |= !changes.is_empty();
            changes.into_values().try_for_each(|(key, entry)| match entry {
                Some(entry) => writer.append_entry(entry, generation),
                None => writer.append(Record { key, generation, value: None }),
            })?;
        }
        if has_changes {
            lineage.finish_generation(writer)?;
            view.generation = generation;
        }
        self.cold = view;
        Ok(())
    }

    /// Whether enough entries were added since the last eviction, which this tree has adopted.
    pub fn needs_eviction(&self) -> bool {
        self.cold.lineage.as_deref().is_some_and(|lineage| {
            self.cold.generation == lineage.get_last_generation()
                && self.has_grown(lineage.last_baseline.load(Ordering::Relaxed), 1)
        })
    }

    fn has_grown(&self, baseline: u64, factor: u64) -> bool {
        let min_count = self.cold.get_store().map_or(u64::MAX, |it| it.get_policy().min_batch_size);
        let added = self.count_resident_entries().saturating_sub(baseline);
        added + self.cold.removed.len() as u64
            >= min_count.max(baseline / RESIDENT_COUNT_DIVISOR).saturating_mul(factor)
    }

    /// If the tree [needs it](Self::needs_eviction), writes up to `max_count` of its cold records as
    /// the next generation. Each version of the tree frees them when it [adopts](Self::adopt_evictions) that.
    pub fn write_cold_records(&self, max_count: usize) -> io::Result<()> {
        let Some(lineage) = &self.cold.lineage else { return Ok(()) };
        let _guard = lineage.eviction_lock.lock();
        if !self.needs_eviction() {
            return Ok(());
        }
        let mut records = self.collect_cold_records(&lineage.store);
        let mut baseline = self.count_resident_entries();
        if records.len() as u64 >= lineage.store.get_policy().min_batch_size / 4 {
            baseline -= records.iter().filter(|(_, value)| value.is_some()).count() as u64;
            records.truncate(max_count);
            write_generation(lineage, &records)?;
        }
        lineage.last_baseline.store(baseline, Ordering::Relaxed);
        Ok(())
    }

    /// Writes the cold records if the tree [needs it](Self::needs_eviction), and frees them.
    pub fn evict_cold_records(&mut self) -> io::Result<()> {
        if self.needs_eviction() {
            self.write_cold_records(usize::MAX)?;
            self.adopt_evictions()?;
        }
        Ok(())
    }

    /// The same for a replay of an earlier state. It adds no generation to retained files, but
    /// writes its own, which last only as long as this tree and its clones.
    pub fn evict_replayed_records(&mut self) -> io::Result<()> {
        let Some(lineage) = self.cold.lineage.clone() else { return Ok(()) };
        let baseline = lineage.last_baseline.load(Ordering::Relaxed);
        if !self.has_grown(baseline, REPLAY_FACTOR) {
            return Ok(());
        }
        if lineage.is_retained.load(Ordering::Relaxed)
            || self.cold.generation != lineage.get_last_generation()
        {
            let parent = (Arc::clone(&lineage), self.cold.generation);
            self.cold.lineage = Some(lineage.store.create_lineage(Some(parent)));
        }
        self.evict_cold_records()
    }

    /// Moves to the newest generation, and frees the entries that it has. The root does not change,
    /// whichever version wrote that generation. After an error, the tree is unchanged.
    pub fn adopt_evictions(&mut self) -> Result<(), ColdError> {
        let Some(lineage) = &self.cold.lineage else { return Ok(()) };
        let generation = lineage.get_last_generation();
        if generation > self.cold.generation {
            let changes = list_changes(lineage, self.cold.generation, generation)?;
            *self = catch_cold_error(|| self.clone().apply_generation(generation, changes))?;
        }
        Ok(())
    }

    fn apply_generation(mut self, generation: Generation, changes: Vec<Write>) -> Self {
        // For each key: the value in this tree, and whether it is resident.
        let find_value = |(key, _): &Write| match self.root.find_value(key, 0) {
            Some(value) => (Some(value.clone()), true),
            None => (self.cold.read_value(key).map(|bytes| Value::new(&bytes)), false),
        };
        let own_values: Vec<_> = changes.par_iter().with_min_len(1_024).map(find_value).collect();
        let (mut retained, mut evicted) = (Vec::new(), Vec::new());
        let mut removed = (*self.cold.removed).clone();
        for ((key, value), (own, is_resident)) in changes.into_iter().zip(own_values) {
            removed.remove(&key);
            match (own == value, is_resident, own) {
                (true, true, _) => evicted.push((key, None)),
                (true, false, _) | (false, true, _) => {}
                (false, false, None) => _ = removed.insert(key),
                (false, false, own) => retained.push((key, own)),
            }
        }
        self.apply_writes(retained, Mode::EagerHashing);
        self.apply_writes(evicted, Mode::Eviction);
        (self.cold.generation, self.cold.removed) = (generation, removed.into());
        self
    }

    /// Returns the resident cold entries and the removals, in ascending order of key.
    fn collect_cold_records(&self, store: &ColdStore) -> Vec<Write> {
        let mut records = Vec::new();
        for bucket in self.root.list_buckets() {
            let cold = bucket.as_slice().iter().filter(|(_, it)| it.read(|it| store.is_cold(it)));
            records.extend(cold.map(|(key, value)| (*key, Some(value.clone()))));
        }
        let find_entry = |key| Some((key, Some(self.root.find_value(&key, 0)?.clone())));
        records
            .extend((store.get_policy().list_cold_keys)(self).into_iter().filter_map(find_entry));
        records.extend(self.cold.removed.iter().map(|key| (*key, None)));
        // The sort is stable, so a key that was removed and set again keeps its value.
        records.sort_by_key(|(key, _)| to_sort_key(key));
        records.dedup_by_key(|(key, _)| *key);
        records
    }
}

fn write_generation(lineage: &Lineage, records: &[Write]) -> io::Result<()> {
    let (generation, mut writer) = (lineage.get_last_generation() + 1, lineage.begin_generation()?);
    for (key, value) in records {
        let mut append =
            |value: Option<&[u8]>| writer.append(Record { key: *key, generation, value });
        match value {
            Some(value) => value.read(|bytes| append(Some(bytes)))?,
            None => append(None)?,
        }
    }
    lineage.finish_generation(writer)
}

/// Returns the newest version of each key that a generation after `start`, and up to `end`, wrote.
fn list_changes(
    lineage: &Lineage,
    start: Generation,
    end: Generation,
) -> Result<Vec<Write>, ColdError> {
    let mut runs = lineage.list_visible_runs(end);
    runs.retain(|(run, generation)| run.get_id().last.min(*generation) > start);
    let mut changes = Vec::new();
    let byte_count = runs.iter().map(|(run, _)| run.count_bytes()).sum();
    for prefix in Prefix::partition_keys(byte_count, SCAN_BYTES) {
        read_versions(&runs, &prefix, |mut records| {
            records.dedup_by_key(|record| record.key);
            let changed = records.into_iter().filter(|record| record.generation > start);
            changes.extend(changed.map(|record| (record.key, record.value.map(Value::new))));
        })?;
    }
    Ok(changes)
}
