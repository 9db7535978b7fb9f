//! The data of checkpoints, in the guard's own store.
//!
//! Operators must serve that data only while it can be demanded. A node that loses it afterwards
//! cannot execute settlement without their consent, and so can neither judge nor dispute a Claim.
//! Settlement executes whatever a quorum checkpointed, so a log is named by its root.
//!
//! Recent data is in pages, one file each. Older settled data is in the archive.

mod archived;
mod archiver;
mod archiving;
mod download;
mod index;
#[cfg(test)]
mod lost_disk_tests;
mod migration;
mod page;
mod repair;
mod server;
mod service;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context as _;
use parking_lot::{Condvar, Mutex, RwLock};
use tokio::sync::{Notify, mpsc, watch};
use tovana_archive::Archive;
use tovana_ledger::schedule::CheckpointRecord;
use tovana_protocol::{Digest, NetworkId, Segment, merkle};
use tovana_prover::ArchivedSegment;
use tovana_settlement::LogId;
use tovana_storage::{RecordTable, Store, StoreError};

use self::archived::ArchivedLog;
use self::index::PageIndex;
use self::page::{Page, PageKey};
pub use self::page::{ProvedSegment, VerifiedSegments};
pub(super) use self::service::build_service;

const PAGES: RecordTable<PageKey, Page> = RecordTable::new("settlement-data");
/// One for settlement and each concurrent replay, and one for reading ahead.
const MAX_CACHED_PAGES: usize = 6;

/// Its lock lets concurrent readers share one read of the file.
type CachedPage = Arc<Mutex<Option<Arc<Page>>>>;

/// Calls that return or store segments block.
pub struct CheckpointData {
    store: Store,
    network_id: NetworkId,
    index: RwLock<PageIndex>,
    archived: ArchivedLog,
    /// Whether an archived file is known to lack a copy.
    has_archive_fault: AtomicBool,
    /// The most recently used is last.
    cache: Mutex<VecDeque<(PageKey, CachedPage)>>,
    /// By root: each log in which a reader missed a segment, and the lowest such index.
    requests: Mutex<BTreeMap<Digest, (LogId, u64)>>,
    new_request: Notify,
    completed_request: Condvar,
    /// The pending checkpoints whose download has failed.
    pub(super) failed_indexes: watch::Sender<BTreeSet<u64>>,
    /// The checkpoints that a replay beside the head will need.
    download_sender: mpsc::UnboundedSender<CheckpointRecord>,
    queued_downloads: tokio::sync::Mutex<mpsc::UnboundedReceiver<CheckpointRecord>>,
}

impl CheckpointData {
    pub fn open(
        store: &Store,
        archive: Archive,
        network_id: NetworkId,
    ) -> Result<Self, StoreError> {
        let (index, cache, requests, new_request, completed_request, failed_indexes) =
            Default::default();
        let (store, (download_sender, queued_downloads)) =
            (store.clone(), mpsc::unbounded_channel());
        let data = Self {
            archived: ArchivedLog::new(store.clone(), archive),
            has_archive_fault: AtomicBool::new(false),
            store,
            network_id,
            index,
            cache,
            requests,
            new_request,
            completed_request,
            failed_indexes,
            download_sender,
            queued_downloads: queued_downloads.into(),
        };
        data.load_index()?;
        Ok(data)
    }

    /// Data that does not continue the previous checkpoint's log counts as withheld.
    ///
    /// A checkpoint that ends in the archived log is pending only while settlement replays the past.
    /// It has since settled or become void, so this needs no read of the archive.
    pub fn is_stored(&self, checkpoint: &CheckpointRecord) -> bool {
        self.has_extension(&checkpoint.start.log, checkpoint.into())
            || (1..=self.archived.count_segments()).contains(&checkpoint.segment_count)
    }

    pub(crate) fn has_archive_fault(&self) -> bool {
        self.has_archive_fault.load(Ordering::Relaxed)
    }

    /// Returns once one copy is durable. A mirror that fails must not stop settlement.
    pub fn insert_segments(&self, segments: VerifiedSegments) -> Result<(), StoreError> {
        let key = segments.get_key();
        if self.find_missing(key.log, key.get_range()).is_some() {
            self.store.insert_best_effort(PAGES, &key, &segments.into_page(&self.network_id))?;
            self.index.write().insert(key);
        }
        Ok(())
    }

    /// Tries once to download a checkpoint of the past, which may have become void.
    pub(super) fn queue_download(&self, checkpoint: CheckpointRecord) {
        self.download_sender.send(checkpoint).ok();
    }

    /// A miss starts the download of the log from `index` on.
    pub fn get_segment(&self, log: &LogId, index: u64) -> Option<ArchivedSegment> {
        let Some((key, page)) = self.get_page(*log, index) else {
            return self.update_request(*log, index, self.archived.read_segment(*log, index));
        };
        let offset = (index - key.start) as usize;
        let signature_verdicts = Some(page.signature_verdicts[offset].clone());
        Some(ArchivedSegment { segment: page.segments[offset].clone(), signature_verdicts })
    }

    pub fn prove_segment(&self, log: &LogId, index: u64) -> Option<merkle::Proof> {
        let Some((key, page)) = self.get_page(*log, index) else {
            return self.update_request(*log, index, self.archived.prove_segment(*log, index));
        };
        Some(page.prove_segments(&key).swap_remove((index - key.start) as usize))
    }

    /// Returns some segments from `start` on, of a `log` that has settled through any checkpoints.
    pub fn read_settled_segments(&self, mut log: LogId, start: u64) -> Option<Vec<Segment>> {
        while let Some(key) = self.index.read().find_first_page(log)
            && key.start > start
        {
            log = LogId { root: key.prefix_root, segment_count: key.start };
        }
        match self.get_page(log, start) {
            Some((key, page)) => Some(page.segments[(start - key.start) as usize..].to_vec()),
            None => Some(self.archived.read_segments(log, start)).filter(|it| !it.is_empty()),
        }
    }

    /// Returns a tree that proves the checkpoint's segments.
    pub fn load_log(&self, checkpoint: &CheckpointRecord) -> anyhow::Result<merkle::Tree> {
        let mut tree = merkle::Tree::from_accumulator(&checkpoint.start.log);
        while let index = tree.get_leaf_count()
            && index < checkpoint.segment_count
        {
            let log = checkpoint.into();
            let digests = match self.get_page(log, index) {
                Some((key, page)) => Some(page.digests[(index - key.start) as usize..].to_vec()),
                // It may be a void checkpoint of the past, which no peer would serve.
                None if log.segment_count <= self.archived.count_segments() => self
                    .archived
                    .read_segment(log, index)
                    .map(|it| vec![it.segment.compute_digest()]),
                None => self.update_request(log, index, None),
            };
            let digests = digests.with_context(|| format!("segment {index} is not stored"))?;
            digests.into_iter().for_each(|digest| tree.append(digest));
        }
        Ok(tree)
    }

    /// Blocks until the download that a miss started has finished, and returns whether it has.
    pub(super) fn wait_for_request(&self, log_root: &Digest, timeout: Duration) -> bool {
        let is_pending = |requests: &mut BTreeMap<_, _>| requests.contains_key(log_root);
        let mut requests = self.requests.lock();
        !self.completed_request.wait_while_for(&mut requests, is_pending, timeout).timed_out()
    }

    /// Wakes the readers whose segments have arrived, and returns what the others lack.
    fn complete_requests(&self) -> Vec<(LogId, Range<u64>)> {
        let mut requests = self.requests.lock();
        requests
            .retain(|_, (log, start)| self.find_missing(*log, *start..log.segment_count).is_some());
        self.completed_request.notify_all();
        requests.values().map(|&(log, start)| (log, start..log.segment_count)).collect()
    }

    /// Removes each lost page whose segments are stored again, and returns the others' segments.
    fn replace_lost_pages(&self) -> Result<Vec<(LogId, Range<u64>)>, StoreError> {
        let lost_keys = self.store.list_lost_keys(PAGES);
        lost_keys.iter().for_each(|key| self.index.write().remove(*key));
        let (missing, replaced): (Vec<_>, Vec<_>) = (lost_keys.into_iter())
            .partition(|key| self.find_missing(key.log, key.get_range()).is_some());
        replaced.iter().try_for_each(|key| self.store.remove(PAGES, key))?;
        Ok(missing.iter().map(|key| (key.log, key.get_range())).collect())
    }

    fn has_extension(&self, prefix: &merkle::Accumulator, log: LogId) -> bool {
        let start = prefix.get_leaf_count();
        self.find_missing(log, start..log.segment_count).is_none()
            && self.compute_prefix_root(log, start) == Some(prefix.compute_root())
    }

    /// Reads a page only if it was stored for a void checkpoint of the same log with an earlier start.
    fn compute_prefix_root(&self, log: LogId, segment_count: u64) -> Option<Digest> {
        let key = self.find_page(log, segment_count)?;
        match key.start == segment_count {
            true => Some(key.prefix_root),
            false => Some(self.read_cached_page(key)?.compute_prefix_root(&key, segment_count)),
        }
    }

    fn load_index(&self) -> Result<(), StoreError> {
        self.archived.load_tree()?;
        let keys = self.store.list_keys(PAGES)?.into_iter();
        (keys.filter(|key| !self.store.is_lost(PAGES, key)))
            .for_each(|key| self.index.write().insert(key));
        Ok(())
    }

    pub(super) fn find_missing(&self, log: LogId, range: Range<u64>) -> Option<u64> {
        self.index.read().find_missing(log, range)
    }

    fn find_page(&self, log: LogId, index: u64) -> Option<PageKey> {
        self.index.read().find_page(log, index)
    }

    fn get_page(&self, log: LogId, index: u64) -> Option<(PageKey, Arc<Page>)> {
        while let Some(key) = self.find_page(log, index) {
            match self.read_cached_page(key) {
                Some(page) => return Some((key, page)),
                None => self.index.write().remove(key),
            }
        }
        None
    }

    /// Returns `archived`, which is what the archive has for a segment that no page holds. Without it,
    /// `log` is downloaded from `index` on, until it is stored or the archive serves it again.
    fn update_request<T>(&self, log: LogId, index: u64, archived: Option<T>) -> Option<T> {
        let mut requests = self.requests.lock();
        if archived.is_none() {
            let (_, start) = requests.entry(log.root).or_insert((log, index));
            *start = index.min(*start);
            self.new_request.notify_one();
        } else if requests.get(&log.root).is_some_and(|(_, start)| *start == index) {
            requests.remove(&log.root);
            self.completed_request.notify_all();
        }
        archived
    }

    /// The store reports a page that it cannot read.
    fn read_cached_page(&self, key: PageKey) -> Option<Arc<Page>> {
        let entry = {
            let mut cache = self.cache.lock();
            let index = cache.iter().position(|(cached_key, _)| *cached_key == key);
            let entry = index.and_then(|index| Some(cache.remove(index)?.1)).unwrap_or_default();
            if cache.len() == MAX_CACHED_PAGES {
                cache.pop_front();
            }
            cache.push_back((key, entry.clone()));
            entry
        };
        let mut page = entry.lock();
        if page.is_none() {
            *page = self.store.get(PAGES, &key).ok()?.map(Arc::new);
        }
        page.clone()
    }
}
