//! Reads the checkpoint data that has moved to the archive.
//!
//! The archive holds one log, the settled one, and so serves each checkpoint that is a prefix of it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tovana_archive::{Archive, ArchiveError, ChunkTree};
use tovana_protocol::{Segment, merkle};
use tovana_prover::ArchivedSegment;
use tovana_settlement::LogId;
use tovana_storage::{RecordTable, Store, StoreError};

/// By the number of archived segments. The record is mirrored, so the archive is usable after the
/// loss of the data directory.
const CHUNK_TREES: RecordTable<u64, ChunkTree> = RecordTable::new("settlement-archive");
/// If the newest record is corrupt, the previous one still names all but one chunk.
const RETAINED_TREE_COUNT: usize = 2;
/// One for settlement, each concurrent replay and each peer that is served.
const MAX_CACHED_LOGS: usize = 8;
const TARGET_RESPONSE_BYTES: usize = 1 << 20;
/// What a proof adds to a segment in a response, at most.
const PROOF_BYTES: usize = 2_048;

pub(super) struct ArchivedLog {
    pub archive: Archive,
    store: Store,
    tree: RwLock<Arc<ChunkTree>>,
    /// The logs that were last found to be prefixes of the archived one, the newest first.
    known_prefixes: Mutex<VecDeque<LogId>>,
}

/// A mirror that is only being filled takes writes.
fn is_mirror_failing(store: &Store) -> bool {
    !matches!(store.check_mirror(), Ok(()) | Err(StoreError::IncompleteMirror(_)))
}

impl ArchivedLog {
    pub fn new(store: Store, archive: Archive) -> Self {
        let tree = RwLock::new(Arc::new(ChunkTree::new(&archive)));
        Self { archive, store, tree, known_prefixes: Mutex::default() }
    }

    /// Call it before each use of the archive that may write. A failing mirror may be an empty mount
    /// point, which must stay empty.
    pub fn update_mirror_state(&self) {
        self.archive.set_mirror_writable(!is_mirror_failing(&self.store));
    }

    pub fn get_tree(&self) -> Arc<ChunkTree> {
        self.tree.read().clone()
    }

    pub fn count_segments(&self) -> u64 {
        self.tree.read().count_segments()
    }

    /// Takes the longest stored tree, unless the current one is longer.
    pub fn load_tree(&self) -> Result<(), StoreError> {
        for (segment_count, stored) in self.store.list(CHUNK_TREES)? {
            let mut tree = self.tree.write();
            if segment_count > tree.count_segments() {
                *tree = Arc::new(stored);
            }
        }
        Ok(())
    }

    /// Returns once every copy of the store has `tree`, except a mirror that is known to be failing.
    /// The store's scrubber completes that one when it recovers.
    pub fn save_tree(&self, tree: &ChunkTree) -> Result<(), StoreError> {
        let segment_count = tree.count_segments();
        self.store.remove_if_corrupt(CHUNK_TREES, &segment_count)?;
        let is_mirror_failing = is_mirror_failing(&self.store);
        let insert = if is_mirror_failing { Store::insert_best_effort } else { Store::insert };
        insert(&self.store, CHUNK_TREES, &segment_count, tree)
            .or_else(StoreError::ignore_conflict)?;
        self.load_tree()?;
        let mut counts = self.store.list_keys(CHUNK_TREES)?;
        counts.sort_unstable();
        // The oldest trees may be the only ones that a failing mirror has.
        let mirrored_count = if is_mirror_failing { RETAINED_TREE_COUNT } else { 0 };
        let mut obsolete_counts =
            counts.iter().skip(mirrored_count).rev().skip(RETAINED_TREE_COUNT);
        obsolete_counts.try_for_each(|count| self.store.remove(CHUNK_TREES, count))
    }

    /// Whether the archive has all of `log`.
    pub fn has_log(&self, log: LogId) -> Result<bool, ArchiveError> {
        if self.known_prefixes.lock().contains(&log) {
            return Ok(true);
        }
        let tree = self.get_tree();
        let is_prefix = log.segment_count <= tree.count_segments()
            && tree.compute_root(&self.archive, log.segment_count)? == log.root;
        if is_prefix {
            let mut known_prefixes = self.known_prefixes.lock();
            known_prefixes.truncate(MAX_CACHED_LOGS - 1);
            known_prefixes.push_front(log);
        }
        Ok(is_prefix)
    }

    /// Returns `None` also if the archive fails, which it then reports itself.
    pub fn read_segment(&self, log: LogId, index: u64) -> Option<ArchivedSegment> {
        let tree = self.find_tree(log, index)?;
        let segment = tree.read_segment(&self.archive, index).ok()?;
        // Only a segment with an invalid signature has a row.
        let rows = tree.find_rows(&self.archive, index).ok()?;
        let verdicts = self.archive.read_row(rows, index).ok()?;
        let verdicts = verdicts.unwrap_or_else(|| vec![true; segment.get_operations().len()]);
        Some(ArchivedSegment { segment, signature_verdicts: Some(verdicts) })
    }

    /// Returns about a megabyte of `log` from `start` on, or nothing.
    pub fn read_segments(&self, log: LogId, start: u64) -> Vec<Segment> {
        let Some(tree) = self.find_tree(log, start) else { return Vec::new() };
        let (mut segments, mut byte_count) = (Vec::new(), 0);
        while let index = start + segments.len() as u64
            && index < log.segment_count
            && byte_count < TARGET_RESPONSE_BYTES
            && let Ok(segment) = tree.read_segment(&self.archive, index)
        {
            byte_count += PROOF_BYTES + segment.count_bytes();
            segments.push(segment);
        }
        segments
    }

    pub fn prove_segment(&self, log: LogId, index: u64) -> Option<merkle::Proof> {
        self.find_tree(log, index)?.prove_segment(&self.archive, index, log.segment_count).ok()
    }

    fn find_tree(&self, log: LogId, index: u64) -> Option<Arc<ChunkTree>> {
        (index < log.segment_count && self.has_log(log).ok()?).then(|| self.get_tree())
    }
}
