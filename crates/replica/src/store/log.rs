//! The finalized log: segments, their Merkle tree, and the certified headers that cover them.
//!
//! Reads of what has left the database go to the archive.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Guard, Keyspace, KvSeparationOptions, PersistMode};
use parking_lot::RwLock;
use tokio::sync::{SetOnce, watch};
use tovana_api::{CommitteeChange, CustodyStatement};
use tovana_archive::{Archive, ChunkTree};
use tovana_protocol::{
    BaseHeight, CertifiedHeader, Committee, Digest, Segment, SideHeight, StateCommitment, encode,
    merkle,
};
use tovana_storage::{FileAccess, write_file_atomically};

use super::archived_log::list_archived_headers;
use super::continuity::{Continuity, MARKER_PREFIX};
use super::copy::copy_database;
use super::operation_offset::{OPERATION_OFFSET_KEY, OperationOffset};
use super::retained::choose_retained_path;
use super::{build_keyspace_options, decode_entry, open_database, open_unless_damaged, read_value};
use crate::execution::LogState;
use crate::segment::HashedSegment;
use crate::{AuditCursor, StoreError};

pub(super) const HEAD_KEY: &[u8] = b"head";
pub(super) const GAP_KEY: &[u8] = b"gap";
pub(super) const CHUNKS_KEY: &[u8] = b"archive";
const TAKEOVER_PREFIX: &[u8] = b"takeover";
const CUSTODY_KEY: &[u8] = b"custody";
const SETTLED_KEY: &[u8] = b"settled";
const PEER_SNAPSHOT_KEY: &[u8] = b"installed-snapshot";
const AUDIT_KEY: &[u8] = b"audit";
const ROLLBACKS_KEY: &[u8] = b"rollbacks";
/// A file with this extension, beside the directory, makes the next start read every row.
const SUSPECT_EXTENSION: &str = "suspect";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderRecord {
    pub certified: CertifiedHeader,
    /// The preimage of the header's `parent_state_root`.
    pub parent_state: StateCommitment,
}

/// Segments that a snapshot let this node skip, and that it has yet to download.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub start: Cursor,
    pub end: u64,
}

/// A point in the chain, with all that is needed to verify what follows it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub height: SideHeight,
    pub log: LogState,
    /// The epoch and committee of the next block.
    pub epoch: u64,
    pub committee: Committee,
}

/// What a replay needs to continue after a takeover.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct TakeoverStart {
    /// The state is the settled ledger after this base block.
    pub height: BaseHeight,
    pub log: LogState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TruncationCause {
    /// The removed blocks can never settle.
    Rollback,
    Damage,
}

/// Which segments the log holds.
#[derive(Clone, Default)]
pub struct Extent {
    pub segment_count: u64,
    pub gap: Option<Gap>,
}

impl Extent {
    /// Whether the log can compute the root of its first `segment_count` segments.
    pub fn has_root(&self, segment_count: u64) -> bool {
        self.segment_count >= segment_count
            && (segment_count <= self.count_contiguous() || self.has_segments_from(segment_count))
    }

    /// Whether no segment from `index` on is missing.
    pub fn has_segments_from(&self, index: u64) -> bool {
        self.gap.as_ref().is_none_or(|gap| gap.end <= index)
    }

    pub fn has_segments(&self, range: Range<u64>) -> bool {
        range.end <= self.count_contiguous()
            || (range.end <= self.segment_count && self.has_segments_from(range.start))
    }

    /// Returns the number of segments before the first missing one.
    pub fn count_contiguous(&self) -> u64 {
        self.gap.as_ref().map_or(self.segment_count, |gap| gap.start.log.get_segment_count())
    }
}

pub struct Log {
    pub(super) database: Database,
    /// Segment index to segment.
    pub(super) segments: Keyspace,
    /// Level and index to the root of that complete subtree.
    pub(super) nodes: Keyspace,
    /// Segment count to the first [`HeaderRecord`] with that count.
    pub(super) headers: Keyspace,
    /// Epoch to the [`CommitteeChange`] that ended it.
    pub(super) epochs: Keyspace,
    /// The head, the gap, the settled count, the last custody statement, the archived chunks, each
    /// takeover, and the index of each segment with an invalid signature.
    pub(super) metadata: Keyspace,
    /// Log root, segment count and index to the segment and its proof.
    forks: Keyspace,
    pub archive: Archive,
    /// A chunk is added before its rows are deleted, so a reader that misses a row finds its chunk.
    pub(super) chunks: RwLock<Arc<ChunkTree>>,
    pub(super) continuity: Continuity,
    pub(super) extent: watch::Sender<Extent>,
    pub(super) recent_segments: RwLock<VecDeque<(u64, Arc<HashedSegment>)>>,
    pub(super) directory: PathBuf,
    /// No power loss can remove this many first segments.
    synced_count: AtomicU64,
    pub(super) operation_offset: RwLock<Option<OperationOffset>>,
    /// The first corruption that a read found.
    corruption: Arc<SetOnce<StoreError>>,
}

impl Log {
    /// Starts from an empty log if the stored one is damaged, and retains that one. Any other failure
    /// changes nothing, so the next start tries again.
    pub fn open(directory: &Path, archive: &Archive) -> Result<Self, StoreError> {
        let open = || Self::open_stored(directory, archive);
        if let Some(log) = open_unless_damaged(open, StoreError::is_corruption)? {
            return Ok(log);
        }
        let path = choose_retained_path(directory)?;
        tracing::error!(path = %path.display(), "moving the damaged log aside");
        std::fs::rename(directory, path)?;
        open()
    }

    /// Opens a copy of the log in `source`. `directory` must not exist.
    pub fn open_copy(
        source: &Path,
        directory: &Path,
        archive: &Archive,
    ) -> Result<Self, StoreError> {
        copy_database(source, directory)?;
        Self::open_stored(directory, archive)
    }

    fn open_stored(directory: &Path, archive: &Archive) -> Result<Self, StoreError> {
        let database = open_database(directory)?;
        // Compaction then moves only keys, and never rewrites a segment.
        let build_blob_options =
            || build_keyspace_options().with_kv_separation(Some(KvSeparationOptions::default()));
        let segments = database.keyspace("segments", build_blob_options)?;
        let nodes = database.keyspace("nodes", build_keyspace_options)?;
        let headers = database.keyspace("headers", build_keyspace_options)?;
        let epochs = database.keyspace("epochs", build_keyspace_options)?;
        let metadata = database.keyspace("metadata", build_keyspace_options)?;
        let chunks = read_value(&metadata, CHUNKS_KEY)?.unwrap_or_else(|| ChunkTree::new(archive));
        let log = Self {
            archive: archive.clone(),
            chunks: RwLock::new(Arc::new(chunks)),
            synced_count: AtomicU64::new(0),
            operation_offset: RwLock::new(read_value(&metadata, OPERATION_OFFSET_KEY)?),
            continuity: Continuity::open(&[&segments, &nodes, &headers, &epochs, &metadata])?,
            segments,
            nodes,
            headers,
            epochs,
            metadata,
            forks: database.keyspace("forks", build_blob_options)?,
            recent_segments: RwLock::default(),
            extent: watch::Sender::default(),
            database,
            directory: directory.to_owned(),
            corruption: Arc::default(),
        };
        let suspect_path = directory.with_extension(SUSPECT_EXTENSION);
        if suspect_path.try_exists()? {
            tracing::warn!("verifying the log after a failure");
            for keyspace in
                [&log.metadata, &log.epochs, &log.nodes, &log.headers, &log.forks, &log.segments]
            {
                keyspace.iter().try_for_each(|entry| entry.value().map(drop))?;
            }
            std::fs::remove_file(suspect_path)?;
        }
        let segment_count = log.get_head()?.map_or(0, |head| head.certified.header.segment_count);
        log.extent.send_replace(Extent { segment_count, gap: read_value(&log.metadata, GAP_KEY)? });
        // The library syncs its journal when it opens it.
        log.synced_count.store(log.get_extent().count_contiguous(), Ordering::Release);
        Ok(log)
    }

    pub async fn wait_for_corruption(&self) -> StoreError {
        self.corruption.wait().await.clone()
    }

    /// Makes the next [`Self::open`] verify the log, if a corrupt table may have caused the fatal
    /// `error`. A compaction that reads one poisons the database, and does not say why.
    pub fn record_failure(&self, error: &StoreError) {
        if error.is_poisoned() || error.is_corrupt_table() {
            let path = self.directory.with_extension(SUSPECT_EXTENSION);
            // This fails on a full disk, which needs no verification.
            write_file_atomically(&path, FileAccess::Public, |file| writeln!(file, "{error}")).ok();
        }
    }

    fn read_value<T: BorshDeserialize>(
        &self,
        keyspace: &Keyspace,
        key: impl AsRef<[u8]>,
    ) -> Result<Option<T>, StoreError> {
        record_corruption(&self.corruption, read_value(keyspace, key))
    }

    pub(super) fn decode_entry<T: BorshDeserialize>(&self, entry: Guard) -> Result<T, StoreError> {
        record_corruption(&self.corruption, decode_entry(entry))
    }

    pub fn get_extent(&self) -> watch::Ref<'_, Extent> {
        self.extent.borrow()
    }

    pub async fn wait_for_extent(&self, predicate: impl FnMut(&Extent) -> bool) -> Extent {
        let mut extents = self.extent.subscribe();
        extents.wait_for(predicate).await.expect("the log owns the sender").clone()
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        let segment_count = self.get_extent().count_contiguous();
        self.database.persist(PersistMode::SyncData)?;
        self.synced_count.fetch_max(segment_count, Ordering::AcqRel);
        Ok(())
    }

    pub(super) fn count_synced_segments(&self) -> u64 {
        self.synced_count.load(Ordering::Acquire)
    }

    pub fn get_head(&self) -> Result<Option<HeaderRecord>, StoreError> {
        self.read_value(&self.metadata, HEAD_KEY)
    }

    /// Lists the headers that cover segment `index`, oldest first, without those that add nothing.
    pub fn list_headers(
        &self,
        index: u64,
    ) -> impl Iterator<Item = Result<HeaderRecord, StoreError>> + use<> {
        let corruption = Arc::clone(&self.corruption);
        // The lock keeps the rows from being deleted before the scan has its snapshot.
        let chunks = self.chunks.read();
        let first_key = index.max(chunks.count_segments()).saturating_add(1);
        let entries = self.headers.range(first_key.to_be_bytes()..MARKER_PREFIX);
        list_archived_headers(self.archive.clone(), Arc::clone(&chunks), index)
            .chain(entries.map(move |entry| record_corruption(&corruption, decode_entry(entry))))
    }

    /// Returns the newest header that adds a segment, and is within both limits.
    /// Of the archived headers, it finds only the last.
    pub fn find_last_header(
        &self,
        max_segment_count: u64,
        max_height: SideHeight,
    ) -> Result<Option<HeaderRecord>, StoreError> {
        let max_segment_count = max_segment_count.min(self.get_extent().segment_count);
        for entry in self.headers.range(..=max_segment_count.to_be_bytes()).rev() {
            let record: HeaderRecord = self.decode_entry(entry)?;
            if record.certified.header.height <= max_height {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// As [`Self::find_last_header`], for [`Self::truncate`]. The log cannot end inside its archived
    /// part, so it would have to start again from genesis.
    pub fn find_truncation_head(
        &self,
        max_segment_count: u64,
        max_height: SideHeight,
    ) -> Result<Option<HeaderRecord>, StoreError> {
        let max_segment_count = max_segment_count.min(self.get_extent().count_contiguous());
        let head = self.find_last_header(max_segment_count, max_height)?;
        Ok(head.filter(|it| it.certified.header.segment_count >= self.count_archived_segments()))
    }

    /// Returns the number of segments that are known to be those of the settled log.
    pub fn get_settled_count(&self) -> Result<u64, StoreError> {
        Ok(self.read_value(&self.metadata, SETTLED_KEY)?.unwrap_or(0))
    }

    pub fn set_settled_count(&self, segment_count: u64) -> Result<(), StoreError> {
        self.set_metadata(SETTLED_KEY, &segment_count)
    }

    /// Returns the last log for which this node signed custody, or was about to, unless a rollback
    /// has removed that log.
    pub fn get_custody_statement(&self) -> Result<Option<CustodyStatement>, StoreError> {
        let statement: Option<CustodyStatement> = self.read_value(&self.metadata, CUSTODY_KEY)?;
        let Some(statement) = statement else { return Ok(None) };
        Ok(self.has_prefix(statement.segment_count, statement.log_root)?.then_some(statement))
    }

    pub fn set_custody_statement(&self, statement: &CustodyStatement) -> Result<(), StoreError> {
        self.set_metadata(CUSTODY_KEY, statement)
    }

    pub fn count_rollbacks(&self) -> Result<u64, StoreError> {
        Ok(self.read_value(&self.metadata, ROLLBACKS_KEY)?.unwrap_or(0))
    }

    fn set_metadata(&self, key: &[u8], value: &impl BorshSerialize) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        batch.insert(&self.metadata, key, encode(value));
        self.continuity.commit_batch(batch)
    }

    /// Returns at least the segment count of the last snapshot that was taken from a peer, or else 0.
    /// Each such snapshot raises it.
    pub fn get_peer_snapshot_end(&self) -> Result<u64, StoreError> {
        Ok(self.read_value(&self.metadata, PEER_SNAPSHOT_KEY)?.unwrap_or(0))
    }

    /// It is durable on return, and so before the snapshot is.
    pub fn record_peer_snapshot(&self, segment_count: u64) -> Result<(), StoreError> {
        let segment_count = segment_count.max(self.get_peer_snapshot_end()? + 1);
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        batch.insert(&self.metadata, PEER_SNAPSHOT_KEY, encode(&segment_count));
        self.continuity.commit_batch(batch)
    }

    pub fn get_audit_cursor(&self) -> Result<Option<AuditCursor>, StoreError> {
        self.read_value(&self.metadata, AUDIT_KEY)
    }

    pub fn set_audit_cursor(&self, cursor: &AuditCursor) -> Result<(), StoreError> {
        self.set_metadata(AUDIT_KEY, cursor)
    }

    /// Durably removes all that follows `head`, which [`Self::find_truncation_head`] returned.
    pub fn truncate(
        &self,
        head: Option<&HeaderRecord>,
        cause: TruncationCause,
    ) -> Result<(), StoreError> {
        let segment_count = head.map_or(0, |head| head.certified.header.segment_count);
        let epoch = head.map_or(0, |head| head.certified.header.epoch);
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        // Merkle nodes stay, because no reader reaches one before it is overwritten.
        for entry in self.segments.range(segment_count.to_be_bytes()..MARKER_PREFIX) {
            let key = entry.key()?;
            batch.remove(&self.metadata, key.clone());
            batch.remove(&self.segments, key);
        }
        for entry in self.headers.range((segment_count + 1).to_be_bytes()..MARKER_PREFIX) {
            batch.remove(&self.headers, entry.key()?);
        }
        for CommitteeChange { certified_header, .. } in self.list_committee_changes()? {
            let header = certified_header.header;
            if header.segment_count > segment_count || header.epoch > epoch {
                batch.remove(&self.epochs, header.epoch.to_be_bytes());
                batch.remove(&self.metadata, build_takeover_key(header.epoch));
            }
        }
        batch.remove(&self.metadata, GAP_KEY);
        if cause == TruncationCause::Rollback {
            batch.insert(&self.metadata, ROLLBACKS_KEY, encode(&(self.count_rollbacks()? + 1)));
        }
        let settled_count = segment_count.min(self.get_settled_count()?);
        batch.insert(&self.metadata, SETTLED_KEY, encode(&settled_count));
        match head {
            Some(head) => batch.insert(&self.metadata, HEAD_KEY, encode(head)),
            None => {
                [HEAD_KEY, CHUNKS_KEY].into_iter().for_each(|it| batch.remove(&self.metadata, it));
                *self.chunks.write() = Arc::new(ChunkTree::new(&self.archive));
            }
        }
        self.continuity.commit_batch(batch)?;
        self.recent_segments.write().clear();
        self.synced_count.store(segment_count, Ordering::Release);
        self.extent.send_replace(Extent { segment_count, gap: None });
        Ok(())
    }

    pub fn get_committee_change(&self, epoch: u64) -> Result<Option<CommitteeChange>, StoreError> {
        self.read_value(&self.epochs, epoch.to_be_bytes())
    }

    /// Returns the last takeover up to `epoch`.
    pub fn find_takeover(&self, epoch: u64) -> Result<Option<TakeoverStart>, StoreError> {
        let keys = build_takeover_key(0)..=build_takeover_key(epoch);
        self.metadata.range(keys).next_back().map(|it| self.decode_entry(it)).transpose()
    }

    pub fn list_takeovers(&self) -> Result<Vec<TakeoverStart>, StoreError> {
        self.metadata.prefix(TAKEOVER_PREFIX).map(|it| self.decode_entry(it)).collect()
    }

    pub fn list_committee_changes(&self) -> Result<Vec<CommitteeChange>, StoreError> {
        self.epochs.range(..MARKER_PREFIX).map(|it| self.decode_entry(it)).collect()
    }

    pub fn get_segment(&self, index: u64) -> Result<Option<Segment>, StoreError> {
        match self.read_value(&self.segments, index.to_be_bytes())? {
            None if index < self.count_archived_segments() => {
                Ok(Some(self.get_chunks().read_segment(&self.archive, index)?))
            }
            segment => Ok(segment),
        }
    }

    /// Lists the newest segments with their indexes, oldest first.
    pub fn list_recent_segments(&self) -> Vec<(u64, Arc<HashedSegment>)> {
        self.recent_segments.read().iter().cloned().collect()
    }

    /// Returns a segment that the log is known to hold.
    pub fn read_hashed_segment(&self, index: u64) -> Result<Arc<HashedSegment>, StoreError> {
        let recent = self.recent_segments.read();
        if let Ok(offset) = recent.binary_search_by_key(&index, |(index, _)| *index) {
            return Ok(Arc::clone(&recent[offset].1));
        }
        drop(recent);
        self.read_segment(index).map(HashedSegment::new)
    }

    /// Returns a segment that the log is known to hold.
    pub fn read_segment(&self, index: u64) -> Result<Segment, StoreError> {
        self.get_segment(index)?.ok_or(StoreError::Missing { kind: "segment", index })
    }

    pub fn has_invalid_signature(&self, index: u64) -> Result<bool, StoreError> {
        Ok(self.read_value::<()>(&self.metadata, index.to_be_bytes())?.is_some())
    }

    pub fn read_digests(&self, range: Range<u64>) -> Result<Vec<Digest>, StoreError> {
        let chunks = self.chunks.read();
        let local_start = chunks.count_segments().min(range.end).max(range.start);
        let entries =
            self.nodes.range(build_node_key(0, local_start)..build_node_key(0, range.end));
        drop(chunks);
        let archived = (range.start..local_start).map(|index| self.read_node(0, index));
        archived.chain(entries.map(|it| self.decode_entry(it))).collect()
    }

    /// Proves segment `index` against the root of the first `segment_count` segments.
    pub fn prove_segment(
        &self,
        index: u64,
        segment_count: u64,
    ) -> Result<merkle::Proof, StoreError> {
        let mut result = Ok(());
        let proof = merkle::Proof::build(index, segment_count, &mut |level, index| {
            let node = result.clone().and_then(|()| self.read_node(level, index));
            node.map_err(|error| result = Err(error)).unwrap_or(Digest::ZERO)
        });
        result.map(|()| proof)
    }

    /// Returns the root of the first `segment_count` segments, which the log must hold.
    pub fn compute_root(&self, segment_count: u64) -> Result<Digest, StoreError> {
        tovana_archive::join_peaks(segment_count, |level, index| self.read_node(level, index))
    }

    /// Whether the first `segment_count` segments are known to have the root `log_root`.
    pub fn has_prefix(&self, segment_count: u64, log_root: Digest) -> Result<bool, StoreError> {
        let has_root = self.get_extent().has_root(segment_count);
        Ok(has_root && self.compute_root(segment_count)? == log_root)
    }

    pub fn read_node(&self, level: u32, index: u64) -> Result<Digest, StoreError> {
        match self.read_value(&self.nodes, build_node_key(level, index))? {
            None if index < self.count_archived_segments() >> level => {
                Ok(self.get_chunks().read_merkle_node(&self.archive, level, index)?)
            }
            node => node.ok_or(StoreError::Missing { kind: "Merkle node", index }),
        }
    }

    /// Only version 0.1.0 stored forks here. The guard copies them from here into its own store.
    pub fn get_fork_segment(
        &self,
        log_root: &Digest,
        segment_count: u64,
        index: u64,
    ) -> Result<Option<(Segment, merkle::Proof)>, StoreError> {
        self.read_value(&self.forks, build_fork_key(log_root, segment_count, index))
    }
}

fn record_corruption<T>(
    corruption: &SetOnce<StoreError>,
    result: Result<T, StoreError>,
) -> Result<T, StoreError> {
    if let Some(error) = result.as_ref().err().filter(|error| error.is_corrupt_table()) {
        corruption.set(error.clone()).ok();
    }
    result
}

pub(super) fn build_node_key(level: u32, index: u64) -> Vec<u8> {
    [&[level as u8], index.to_be_bytes().as_slice()].concat()
}

pub(super) fn build_takeover_key(epoch: u64) -> Vec<u8> {
    [TAKEOVER_PREFIX, &epoch.to_be_bytes()].concat()
}

fn build_fork_key(log_root: &Digest, segment_count: u64, index: u64) -> Vec<u8> {
    [log_root.0.as_slice(), &segment_count.to_be_bytes(), &index.to_be_bytes()].concat()
}
