//! The state digest and step count of every finished height.
//!
//! Moves read them from memory, at 48 bytes a height. The files only spare a restart from computing
//! them again: a page that fails its checksum leaves a gap, and never a wrong digest.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tovana_protocol::{BaseHeight, Digest, FormatVersion, decode, encode};
use tovana_storage::disk::{self, Disk, FileError};

use crate::State;

const DIRECTORY: &str = "results";
const PAGE_HEIGHTS: u32 = 1_024;
/// Reading a base block costs about as much as this many steps.
const STEPS_PER_HEIGHT: u64 = 32;
/// Version 0.1.0 kept the results here without checksums, so none of them can be trusted.
const UNCHECKED_FILE: &str = "heights";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightResult {
    pub digest: Digest,
    pub step_count: u64,
}

impl HeightResult {
    /// `state` must have just executed the last step of its height.
    pub fn from_state(state: &State) -> Self {
        Self { digest: state.compute_digest(), step_count: state.get_step_count() }
    }

    /// Returns the cost of replaying the height, in steps.
    pub fn count_work(self) -> u64 {
        self.step_count.saturating_add(STEPS_PER_HEIGHT)
    }
}

type Page = Box<[Option<HeightResult>; PAGE_HEIGHTS as usize]>;

pub(crate) struct Results {
    disk: Arc<dyn Disk>,
    pages: Mutex<BTreeMap<u32, Page>>,
    unsaved_indexes: Mutex<BTreeSet<u32>>,
    save_lock: Mutex<()>,
}

impl Results {
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        disk.remove_file(UNCHECKED_FILE.as_ref()).ok();
        let names = disk.list_directory(DIRECTORY.as_ref()).unwrap_or_default();
        let indexes = names.iter().filter_map(|name| name.parse().ok());
        let pages = indexes.filter_map(|index| Some((index, read_page(&*disk, index)?))).collect();
        let (unsaved_indexes, save_lock) = Default::default();
        Self { disk, pages: Mutex::new(pages), unsaved_indexes, save_lock }
    }

    pub fn get(&self, height: BaseHeight) -> Option<HeightResult> {
        self.pages.lock().get(&(height.0 / PAGE_HEIGHTS))?[(height.0 % PAGE_HEIGHTS) as usize]
    }

    /// `state` must have just executed the last step of its height.
    pub fn insert(&self, state: &State) -> HeightResult {
        self.insert_result(state.get_height(), HeightResult::from_state(state))
    }

    pub fn insert_result(
        &self,
        BaseHeight(height): BaseHeight,
        result: HeightResult,
    ) -> HeightResult {
        let mut pages = self.pages.lock();
        let page = pages.entry(height / PAGE_HEIGHTS).or_insert_with(|| Box::new([None; _]));
        page[(height % PAGE_HEIGHTS) as usize] = Some(result);
        self.unsaved_indexes.lock().insert(height / PAGE_HEIGHTS);
        result
    }

    pub fn save_pages(&self) -> Result<(), FileError> {
        let _save_lock = self.save_lock.lock();
        let indexes = self.unsaved_indexes.lock().clone();
        if !indexes.is_empty() {
            disk::create_directory(&*self.disk, DIRECTORY.as_ref())?;
        }
        for index in indexes {
            self.unsaved_indexes.lock().remove(&index);
            let payload = encode(&(FormatVersion::V1, index, &self.pages.lock()[&index]));
            disk::write_checksummed(&*self.disk, &build_path(index), &payload)
                .inspect_err(|_| _ = self.unsaved_indexes.lock().insert(index))?;
        }
        Ok(())
    }

    /// Writes each page whose file is bad or outdated.
    pub fn scrub_pages(&self) -> Result<(), FileError> {
        let mut indexes: Vec<_> = self.pages.lock().keys().copied().collect();
        indexes.retain(|index| read_page(&*self.disk, *index).is_none());
        self.unsaved_indexes.lock().extend(indexes);
        self.save_pages()
    }
}

fn build_path(index: u32) -> PathBuf {
    Path::new(DIRECTORY).join(index.to_string())
}

fn read_page(disk: &dyn Disk, index: u32) -> Option<Page> {
    let payload = disk::read_checksummed(disk, &build_path(index))
        .inspect_err(|error| tracing::warn!("replacing a file of settlement results: {error}"));
    let (FormatVersion::V1, stored_index, page): (_, u32, _) = decode(&payload.ok()??).ok()?;
    (stored_index == index).then_some(page)
}
