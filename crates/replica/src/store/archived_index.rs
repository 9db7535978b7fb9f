//! The part of the index that has moved to the archive: sorted runs of keys, and statement entries.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::{Keyspace, PersistMode};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tovana_archive::{
    Archive, ArchiveError, ChunkTree, IndexEntry, Order, PackId, Row, SortedRuns,
};
use tovana_ledger::statement::SegmentEntries;
use tovana_protocol::encode;

use super::index::{
    ID_KIND, KEY_BYTES, Key, blame_index, list_operation_keys, list_statement_keys, parse_position,
};
use super::{Index, Log, read_value};
use crate::StoreError;
use crate::segment::Position;

/// In the keyspace of subjects, after every kind of key.
const ARCHIVED_KEY: &[u8] = &[u8::MAX - 1];
/// The archive keeps 7 of the 11 bytes of an identifier's prefix. A reader checks each candidate, and
/// among 10^12 operations only one lookup in 70,000 finds a false one.
const ID_SUBJECT_MASK: u128 = !(u32::MAX as u128);

/// Names the archived files of an index. Each change returns a new value.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ArchivedIndex {
    statements: ChunkTree,
    runs: SortedRuns,
}

/// The next chunk of the index, as read from the local disk.
pub struct IndexChunk {
    entries: Vec<IndexEntry>,
    statements: Vec<Row>,
}

pub(super) struct ArchivedPart {
    pub archive: Archive,
    /// It grows before keys expire, so a reader finds each key here or in its local snapshot.
    value: RwLock<Arc<ArchivedIndex>>,
    /// Earlier values that a reader may still use.
    replaced_values: Mutex<Vec<Weak<ArchivedIndex>>>,
    expired_keys: ExpiredKeys,
}

/// Drops the keys below a position during compactions. Keys are random, so every table is rewritten
/// in time, and a tombstone for each would double the writes.
#[derive(Clone, Default)]
pub(super) struct ExpiredKeys {
    end_position: Arc<AtomicU64>,
}

impl ArchivedIndex {
    pub fn count_segments(&self) -> u64 {
        self.statements.count_segments()
    }

    pub fn get_next_range(&self) -> Range<u64> {
        self.statements.get_next_range()
    }

    pub fn append_chunk(&self, archive: &Archive, chunk: IndexChunk) -> Result<Self, ArchiveError> {
        let positions = self.get_end_position()..Position::new(self.get_next_range().end, 0).0;
        Ok(Self {
            runs: self.runs.append_run(archive, positions, &chunk.entries)?,
            statements: self.statements.append_rows(archive, chunk.statements)?,
        })
    }

    /// See [`SortedRuns::advance_merge`].
    pub fn advance_merge(&self, archive: &Archive) -> Result<Option<Self>, ArchiveError> {
        Ok(self.runs.advance_merge(archive)?.map(|runs| Self { runs, ..self.clone() }))
    }

    /// [`Index::has_outdated_readers`] must be false.
    pub fn delete_obsolete_files(&self, archive: &Archive) -> Result<Option<Self>, ArchiveError> {
        Ok(self.runs.delete_obsolete_files(archive)?.map(|runs| Self { runs, ..self.clone() }))
    }

    /// Counts the parts that a scrubber visits: each chunk of statements, and each file of the runs.
    pub fn count_parts(&self) -> u64 {
        self.statements.count_chunks() + self.runs.count_packs()
    }

    pub fn list_packs(&self, archive: &Archive, part: u64) -> Result<Vec<PackId>, ArchiveError> {
        match part.checked_sub(self.statements.count_chunks()) {
            None => self.statements.list_packs(archive, part),
            Some(index) => Ok(self.runs.find_pack(archive, index)?.into_iter().collect()),
        }
    }

    pub(super) fn get_end_position(&self) -> u64 {
        Position::new(self.count_segments(), 0).0
    }

    /// Lists the positions in `range` that have the subject of `key`, with their values.
    pub(super) fn scan_subject(
        self: &Arc<Self>,
        archive: &Archive,
        key: &Key,
        range: Range<u64>,
        order: Order,
    ) -> impl Iterator<Item = Result<(Position, u64), StoreError>> + use<> {
        let entries = self.runs.scan_subject(archive, to_subject(key), range, order);
        // The files of these runs are not deleted while the scan holds this reference.
        let reference = Arc::clone(self);
        entries.map(move |entry| {
            let _reference = &reference;
            Ok(entry.map(|entry| (Position(entry.position), entry.value))?)
        })
    }
}

impl ArchivedPart {
    pub fn open(
        archive: &Archive,
        subjects: &Keyspace,
        expired_keys: ExpiredKeys,
    ) -> Result<Self, StoreError> {
        let value = read_value(subjects, ARCHIVED_KEY)?.unwrap_or_else(|| ArchivedIndex {
            statements: ChunkTree::new(archive),
            runs: SortedRuns::default(),
        });
        expired_keys.end_position.store(value.get_end_position(), Ordering::Release);
        let (archive, value) = (archive.clone(), RwLock::new(Arc::new(value)));
        Ok(Self { archive, value, replaced_values: Mutex::default(), expired_keys })
    }

    pub fn lock_value(&self) -> RwLockReadGuard<'_, Arc<ArchivedIndex>> {
        self.value.read()
    }

    pub fn get_value(&self) -> Arc<ArchivedIndex> {
        Arc::clone(&self.lock_value())
    }

    /// Returns `None` if segment `index` is not archived.
    pub fn read_statements(&self, index: u64) -> Result<Option<SegmentEntries>, ArchiveError> {
        let value = self.get_value();
        if index >= value.count_segments() {
            return Ok(None);
        }
        self.archive.read_row(value.statements.find_rows(&self.archive, index)?, index)
    }
}

impl Index {
    pub fn get_archived(&self) -> Arc<ArchivedIndex> {
        self.archived.get_value()
    }

    /// Both parts of the index must cover the next chunk.
    pub fn read_next_chunk(&self, log: &Log) -> Result<IndexChunk, StoreError> {
        let range = self.get_archived().get_next_range();
        let (mut keys, mut statements) = (list_operation_keys(log, range.clone())?, Vec::new());
        for index in range {
            let entries = self.read_statements(index)?;
            keys.extend(
                list_statement_keys(&entries, Position::new(index, 0))
                    .zip(std::iter::repeat([0; 8])),
            );
            statements.push((index, encode(&entries)));
        }
        let build_entry = |(key, value): (Key, _)| IndexEntry {
            subject: to_subject(&key),
            position: parse_position(&key).0,
            value: u64::from_le_bytes(value),
        };
        let mut entries: Vec<_> = keys.into_iter().map(build_entry).collect();
        entries.sort_unstable();
        entries.dedup();
        Ok(IndexChunk { entries, statements })
    }

    /// Durably replaces the value of [`Self::get_archived`], and deletes what `value` adds to it.
    pub fn set_archived(&self, value: ArchivedIndex) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for index in self.get_archived().count_segments()..value.count_segments() {
            batch.remove(&self.statements, Position::new(index, 0).0.to_be_bytes());
        }
        batch.insert(&self.subjects, ARCHIVED_KEY, encode(&value));
        let end_position = value.get_end_position();
        let replaced = std::mem::replace(&mut *self.archived.value.write(), Arc::new(value));
        self.archived.replaced_values.lock().push(Arc::downgrade(&replaced));
        self.continuity.commit_batch(batch).map_err(blame_index)?;
        self.archived.expired_keys.end_position.store(end_position, Ordering::Release);
        Ok(())
    }

    /// Whether anything still uses an earlier value of [`Self::get_archived`].
    pub fn has_outdated_readers(&self) -> bool {
        let mut replaced_values = self.archived.replaced_values.lock();
        replaced_values.retain(|value| value.strong_count() > 0);
        !replaced_values.is_empty()
    }
}

impl Factory for ExpiredKeys {
    fn name(&self) -> &str {
        "expired keys"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for ExpiredKeys {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        // The keys without a position have other lengths. A key never changes its value, so no older
        // version can reappear, and no tombstone is needed.
        let is_expired = item.key().len() == KEY_BYTES
            && parse_position(item.key()).0 < self.end_position.load(Ordering::Acquire);
        Ok(if is_expired { Verdict::Destroy } else { Verdict::Keep })
    }
}

/// Returns the kind and the prefix of `key`.
fn to_subject(key: &Key) -> u128 {
    let subject = u128::from_be_bytes(*key.first_chunk().expect("a key has 20 bytes")) >> 32;
    if key[0] == ID_KIND { subject & ID_SUBJECT_MASK } else { subject }
}
