//! The cold records of one version of a tree.
//!
//! A tree holds its resident entries, and each record of its generation whose key is neither
//! resident nor removed. Its stubs cover exactly those records.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::sync::atomic::Ordering;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::lineage::{Lineage, collect_versions, read_versions};
use super::run::{Record, RunWriter, parse_records};
use super::{ColdError, ColdStore, Generation};
use crate::Key;
use crate::node::encode_leaf;
use crate::tree::Entry;
use crate::tree::item::{Item, Stub, hash_items};
use crate::tree::merge::Write;
use crate::tree::prefix::Prefix;

/// The page cache soon holds all of a smaller run, so a hint for it costs more than it saves.
const MIN_PREFETCHED_RUN_BYTES: u64 = 32 << 20;

#[derive(Clone, Default)]
pub(in crate::tree) struct ColdView {
    /// `None` for a tree that stays in memory.
    pub(super) lineage: Option<Arc<Lineage>>,
    /// Generation 0 has no records.
    pub(super) generation: Generation,
    /// The keys that were removed since, if the generation may have them.
    pub(super) removed: Arc<BTreeSet<Key>>,
}

/// What a delta snapshot stores of a view.
#[derive(BorshSerialize, BorshDeserialize)]
pub(in crate::tree) struct ViewReference {
    lineage_id: u64,
    generation: Generation,
    /// Tells the generation from one with the same number that was written after it was lost.
    tag: u64,
    removed: BTreeSet<Key>,
}

impl ColdView {
    /// Returns the empty generation of a new lineage.
    pub fn new(store: Option<&ColdStore>) -> Self {
        Self { lineage: store.map(|store| store.create_lineage(None)), ..Self::default() }
    }

    pub fn open(store: &ColdStore, reference: ViewReference) -> io::Result<Self> {
        let ViewReference { lineage_id, generation, tag, removed } = reference;
        let lineage = store.open_lineage(lineage_id, generation)?;
        if lineage.compute_tag(generation) != Some(tag) {
            return Err(io::Error::other(format!(
                "{} lacks generation {generation} of the cold records {lineage_id:016x}",
                store.get_directory().display()
            )));
        }
        Ok(Self { lineage: Some(lineage), generation, removed: removed.into() })
    }

    /// Returns `None` if the view is empty, or its files are not retained.
    pub fn to_reference(&self) -> Option<ViewReference> {
        let lineage = self.get_records().filter(|it| it.is_retained.load(Ordering::Relaxed))?;
        let (generation, removed) = (self.generation, (*self.removed).clone());
        let tag = lineage.compute_tag(generation)?;
        Some(ViewReference { lineage_id: lineage.id, generation, tag, removed })
    }

    pub fn get_store(&self) -> Option<&ColdStore> {
        Some(&self.lineage.as_ref()?.store)
    }

    pub fn is_empty(&self) -> bool {
        self.generation == 0
    }

    fn get_records(&self) -> Option<&Lineage> {
        self.lineage.as_deref().filter(|_| !self.is_empty())
    }

    /// Returns a writer of the first generation of a view that [`Self::new`] has returned.
    pub fn begin_first_generation(&self) -> io::Result<Option<RunWriter>> {
        // A process that keeps being killed while it starts would leave all records once each time.
        self.get_store().map(ColdStore::remove_unused_runs).transpose()?;
        self.lineage.as_deref().map(Lineage::begin_generation).transpose()
    }

    pub fn finish_first_generation(&mut self, writer: RunWriter) -> io::Result<()> {
        let lineage = self.lineage.as_ref().ok_or(io::ErrorKind::InvalidInput)?;
        lineage.finish_generation(writer)?;
        self.generation = 1;
        Ok(())
    }

    /// Reads only the filters.
    pub fn may_contain(&self, key: &Key) -> bool {
        let find_page = |lineage: &Lineage| {
            lineage.find_in_runs(self.generation, &mut |run, _| run.find_page(key))
        };
        self.get_records().and_then(find_page).is_some()
    }

    pub fn record_removals(&mut self, writes: &[Write]) {
        for (key, _) in writes.iter().filter(|(_, value)| value.is_none()) {
            if !self.removed.contains(key) && self.may_contain(key) {
                Arc::make_mut(&mut self.removed).insert(*key);
            }
        }
    }

    /// `key` is not resident.
    #[inline]
    pub fn read_value(&self, key: &Key) -> Option<Vec<u8>> {
        let lineage = self.get_records().filter(|_| !self.removed.contains(key))?;
        lineage.find_in_runs(self.generation, &mut |run, generation| {
            let bytes = run.read_pages(run.find_page(key)?).unwrap_or_else(|error| error.raise());
            let is_visible =
                |record: &Record| record.key == *key && record.generation <= generation;
            parse_records(&bytes).find(is_visible).map(|record| record.value.map(<[u8]>::to_vec))
        })?
    }

    /// Lists the records with `prefix`, including those whose key is resident.
    pub fn list_entries(&self, prefix: &Prefix) -> Result<Vec<Entry>, ColdError> {
        let Some(lineage) = self.get_records() else { return Ok(Vec::new()) };
        read_versions(&lineage.list_visible_runs(self.generation), prefix, |mut records| {
            records.dedup_by_key(|record| record.key);
            let present = records.into_iter().filter(|record| !self.removed.contains(&record.key));
            present.filter_map(|record| Some(Entry::new(record.key, record.value?))).collect()
        })
    }

    /// Returns the entries of `stub`, verified against its digest.
    pub fn open_stub(&self, stub: &Stub) -> Vec<Entry> {
        self.read_stub(stub, |records, _| {
            records
                .iter()
                .filter_map(|record| Some(Entry::new(record.key, record.value?)))
                .collect()
        })
    }

    /// The same, as a stub for each entry.
    pub fn split_stub(&self, stub: &Stub) -> Vec<Item> {
        self.read_stub(stub, |_, items| items)
    }

    /// The oldest run has most records, and the digest shows whether a newer one has any others.
    fn read_stub<T>(&self, stub: &Stub, convert: impl FnOnce(&[Record], Vec<Item>) -> T) -> T {
        let lineage = self.lineage.as_ref().expect("only a tree with a cold store has stubs");
        let (runs, mut pages) = (lineage.list_visible_runs(self.generation), Vec::new());
        for (run, generation) in runs.iter().rev() {
            let bytes = run.read_pages(run.find_pages(&stub.prefix));
            pages.push((bytes.unwrap_or_else(|error| error.raise()), *generation));
            let mut records = collect_versions(&pages, &stub.prefix);
            records.dedup_by_key(|record| record.key);
            records.retain(|record| record.value.is_some() && !self.removed.contains(&record.key));
            if records.len() == usize::from(stub.entry_count) {
                let hash_record = |Record { key, value, .. }: &Record| {
                    Item::from_leaf(key, &encode_leaf(key, value.unwrap_or_default()))
                };
                let items: Vec<_> = records.iter().map(hash_record).collect();
                if hash_items(&items, stub.prefix.depth) == stub.digest {
                    return convert(&records, items);
                }
            }
        }
        lineage.store.discard_lineage(lineage, &stub.prefix).raise()
    }

    /// Starts to read the pages of the stubs at `prefixes`, which ascend.
    pub fn prefetch_stubs(&self, prefixes: impl Iterator<Item = Prefix>) {
        let Some(lineage) = self.get_records() else { return };
        let prefixes = Vec::from_iter(prefixes);
        if !prefixes.is_empty() {
            for (run, _) in lineage.list_visible_runs(self.generation) {
                if run.count_bytes() >= MIN_PREFETCHED_RUN_BYTES {
                    run.prefetch_pages(prefixes.iter().map(|prefix| run.find_pages(prefix)));
                }
            }
        }
    }

    /// Starts to read the pages that may have `key`.
    pub fn prefetch_value(&self, key: &Key) {
        if let Some(lineage) = self.get_records() {
            lineage.find_in_runs(self.generation, &mut |run, _| {
                run.prefetch_pages(run.find_page(key));
                None::<()>
            });
        }
    }
}
