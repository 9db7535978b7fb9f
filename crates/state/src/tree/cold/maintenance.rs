//! The background work of a [`ColdStore`]. No result depends on it.

use alloc::sync::{Arc, Weak};
use alloc::vec::Vec;
use core::sync::atomic::Ordering;
use std::{fs, io};

use super::lineage::Lineage;
use super::run::{Run, RunId};
use super::{ColdStore, MARKER_SUFFIX, list_file_names, list_run_ids, remove_unfinished_files};
use crate::Tree;

/// At one call a second, 50,000,000 records are verified every five hours.
const SCRUBBED_PAGES_PER_CALL: usize = 64;

impl ColdStore {
    /// Merges and repairs runs, and deletes those that no tree or snapshot needs. A merge may rewrite
    /// all records. Calls may overlap.
    pub fn compact_files(&self) -> io::Result<()> {
        self.list_lineages().into_iter().try_for_each(|lineage| lineage.merge_runs())?;
        self.remove_unused_runs()
    }

    pub(super) fn remove_unused_runs(&self) -> io::Result<()> {
        let lineages = self.0.lineages.lock();
        for id in list_run_ids(self.get_directory())? {
            let is_in_use = lineages.get(&id.lineage_id).is_some_and(|it| it.strong_count() > 0);
            if !is_in_use && !self.get_marker_path(id.lineage_id).try_exists()? {
                fs::remove_file(self.get_path(id))?;
            }
        }
        Ok(())
    }

    /// Stops retaining the files of trees that are unrelated to `tree`, which has the only snapshot.
    pub fn release_other_files(&self, tree: &Tree) -> io::Result<()> {
        let own_id = tree.cold.lineage.as_ref().map(|lineage| lineage.id);
        for lineage in self.list_lineages().iter().filter(|lineage| Some(lineage.id) != own_id) {
            lineage.is_retained.store(false, Ordering::Relaxed);
        }
        let names = list_file_names(self.get_directory())?.into_iter();
        let markers = names.filter(|name| name.to_string_lossy().ends_with(MARKER_SUFFIX));
        let own_path = own_id.map(|id| self.get_marker_path(id));
        let paths = markers.map(|name| self.get_directory().join(name));
        paths.filter(|path| Some(path) != own_path.as_ref()).try_for_each(fs::remove_file)
    }

    /// Verifies the next pages of the retained files that are in use, in both copies.
    pub fn scrub_pages(&self) -> io::Result<()> {
        let runs = self.list_retained_runs();
        let mut position = self.0.scrubbed_page_count.lock();
        let mut start = *position;
        *position = 0;
        let mut skipped_count = 0;
        for run in &runs {
            if start < run.count_pages() {
                let pages = start..run.count_pages().min(start + SCRUBBED_PAGES_PER_CALL);
                *position = skipped_count + pages.end;
                run.read_pages(pages.clone())?;
                let is_mirror_corrupt = run.read_mirror(pages).is_some_and(|read| read.is_err());
                let path = self.get_mirror_path(run.get_id()).filter(|_| is_mirror_corrupt);
                return path.map_or(Ok(()), |path| run.copy_to(path));
            }
            (start, skipped_count) = (start - run.count_pages(), skipped_count + run.count_pages());
        }
        Ok(())
    }

    /// Copies the same files to the mirror, and deletes those that they replace. Calls must not
    /// overlap with each other or with [`Self::scrub_pages`].
    pub fn update_mirror(&self) -> io::Result<()> {
        let runs = self.list_retained_runs();
        let Some(directory) = self.0.mirror_directory.get().filter(|_| !runs.is_empty()) else {
            return Ok(());
        };
        remove_unfinished_files(directory)?;
        let mirrored_ids = list_run_ids(directory)?;
        for run in runs.iter().filter(|run| !mirrored_ids.contains(&run.get_id())) {
            run.copy_to(directory.join(run.get_id().to_file_name()))?;
        }
        let is_replaced = |id: &&RunId| {
            runs.iter().any(|run| run.get_id().lineage_id == id.lineage_id)
                && runs.iter().all(|run| run.get_id() != **id)
        };
        let mut replaced = mirrored_ids.iter().filter(is_replaced);
        replaced.try_for_each(|id| fs::remove_file(directory.join(id.to_file_name())))
    }

    fn list_lineages(&self) -> Vec<Arc<Lineage>> {
        self.0.lineages.lock().values().filter_map(Weak::upgrade).collect()
    }

    fn list_retained_runs(&self) -> Vec<Arc<Run>> {
        let mut lineages = self.list_lineages();
        lineages.retain(|lineage| lineage.is_retained.load(Ordering::Relaxed));
        lineages.iter().flat_map(|lineage| lineage.list_runs().to_vec()).collect()
    }
}
