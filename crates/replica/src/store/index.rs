//! Finds operations by identifier, sender or recipient, and holds the statement entries.
//!
//! The index is derived from the log and written behind it, so no receipt waits for it. A key is
//! `kind || 11-byte prefix || position`; a reader checks the operation at the position. Old keys and
//! statement entries are in the archive.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use fjall::compaction::Leveled;
use fjall::config::CompressionPolicy;
use fjall::{CompressionType, Database, Guard, Keyspace, PersistMode, Slice};
use itertools::Itertools as _;
use tovana_archive::{Archive, Order};
use tovana_ledger::statement::{Entry, SegmentEntries};
use tovana_protocol::base::{TransactionPosition, Txid};
use tovana_protocol::{Address, Digest, Operation, OperationId, encode};

use super::archived_index::{ArchivedPart, ExpiredKeys};
use super::continuity::Continuity;
use super::undo::build_undo_row;
use super::{Log, MIB, build_keyspace_options, open_filtered_database, read_value};
use crate::StoreError;
use crate::execution::PostedOperation;
use crate::segment::Position;

const PREFIX_BYTES: usize = 11;
/// Keys and values of up to 20 bytes need no allocation in the database.
pub(super) const KEY_BYTES: usize = 1 + PREFIX_BYTES + size_of::<u64>();
pub(super) const CURSOR_KEY: &[u8] = &[u8::MAX];
const ENTRIES_NAME: &str = "entries";
const SUBJECTS_NAME: &str = "statement-subjects-1";
const MIN_TABLE_ENTRIES: usize = 65_536;
pub(super) const ID_KIND: u8 = 0;
/// The keys of these two kinds have the first position of a segment with a statement entry.
const ACCOUNT_KIND: u8 = 3;
const TXID_KIND: u8 = 4;
/// Its keys have a whole operation identifier, and no position. They are never archived.
const POSTED_KIND: u8 = 5;
/// See [`undo`](super::undo).
pub(super) const UNDO_KIND: u8 = 6;

pub type SegmentIndexes = Box<dyn Iterator<Item = Result<u64, StoreError>>>;
type Scan = Box<dyn Iterator<Item = Result<(Position, u64), StoreError>>>;
pub(super) type Key = [u8; KEY_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Sent = 1,
    Received = 2,
}

/// Which keys a lookup reads. Keys only move to the archive, so two lookups in this order miss none.
#[derive(Clone, Copy)]
pub enum Tier {
    Local,
    Archived,
}

pub struct Index {
    pub(super) database: Database,
    pub(super) entries: Keyspace,
    /// A segment's first position to its [`SegmentEntries`].
    pub(super) statements: Keyspace,
    /// The keys of the accounts and base transactions in `statements`.
    pub(super) subjects: Keyspace,
    pub(super) continuity: Continuity,
    pub(super) archived: ArchivedPart,
    /// No undo record ends below this segment count.
    pub(super) undo_start: AtomicU64,
}

impl Index {
    pub(super) fn open(directory: &Path, archive: &Archive) -> Result<Self, StoreError> {
        let expired_keys = ExpiredKeys::default();
        let filter = Arc::new(expired_keys.clone());
        let database = open_filtered_database(directory, move |name| {
            [ENTRIES_NAME, SUBJECTS_NAME].contains(&name).then(|| filter.clone() as _)
        })?;
        let build_options = || build_keyspace_options().compaction_strategy(build_strategy());
        let entries = database.keyspace(ENTRIES_NAME, build_options)?;
        let statements = database.keyspace("statements-1", || {
            build_keyspace_options()
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        })?;
        let subjects = database.keyspace(SUBJECTS_NAME, build_keyspace_options)?;
        let continuity = Continuity::open(&[&entries, &statements, &subjects])?;
        let archived = ArchivedPart::open(archive, &subjects, expired_keys)?;
        Ok(Self {
            database,
            entries,
            statements,
            subjects,
            continuity,
            archived,
            undo_start: 0.into(),
        })
    }

    /// Fails if any earlier write or compaction has failed.
    pub fn flush(&self) -> Result<(), StoreError> {
        self.database.persist(PersistMode::Buffer).map_err(blame_index)
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.database.persist(PersistMode::SyncData).map_err(blame_index)
    }

    /// Returns the number of indexed segments.
    pub fn get_segment_count(&self) -> Result<u64, StoreError> {
        Ok(read_cursor(&self.entries)?.0)
    }

    pub fn insert_segments(&self, log: &Log, range: Range<u64>) -> Result<(), StoreError> {
        let mut entries = list_operation_keys(log, range.clone())?;
        entries.sort_unstable_by_key(|(key, _)| to_sort_key(key));
        let is_large = entries.len() >= MIN_TABLE_ENTRIES;
        let undo_row = build_undo_row(log, range.clone(), entries.iter().map(|(key, _)| key))?;
        let entries = (entries.into_iter())
            .map(|(key, nonce)| match key[0] == Direction::Sent as u8 {
                true => (Slice::from(key), nonce.into()),
                false => (Slice::from(key), Slice::empty()),
            })
            .chain(undo_row)
            .chain([(CURSOR_KEY.into(), encode_cursor(log, range.end)?.into())]);
        if is_large {
            // A sorted table goes straight to disk, past the journal and the memtable.
            let result = self.continuity.ingest_rows(&self.database, &self.entries, entries);
            return result.map_err(blame_index);
        }
        let mut batch = self.database.batch();
        entries.for_each(|(key, value)| batch.insert(&self.entries, key, value));
        self.continuity.commit_batch(batch).map_err(blame_index)
    }

    /// Lists the positions in `tier` that may hold the operation.
    pub fn list_candidates(
        &self,
        id: &OperationId,
        tier: Tier,
    ) -> Result<Vec<Position>, StoreError> {
        let range = self.get_positions(tier);
        self.scan(ID_KIND, &id.0, range, Order::Ascending)
            .map_ok(|(position, _)| position)
            .collect()
    }

    /// Lists the positions in `range` that may hold an operation from or to `address`.
    pub fn list_positions(
        &self,
        address: &Address,
        direction: Direction,
        range: Range<u64>,
    ) -> impl Iterator<Item = Result<Position, StoreError>> + use<> {
        self.scan(direction as u8, &address.0, range, Order::Ascending).map_ok(|it| it.0)
    }

    /// As [`Self::list_positions`], from `end` downwards.
    pub fn list_newest_positions(
        &self,
        address: &Address,
        direction: Direction,
        end: u64,
    ) -> impl Iterator<Item = Result<Position, StoreError>> + use<> {
        self.scan(direction as u8, &address.0, 0..end, Order::Descending).map_ok(|it| it.0)
    }

    /// Bisects the positions below `end`, because an account's nonces ascend along the log.
    pub fn find_nonce(
        &self,
        sender: &Address,
        nonce: u64,
        end: Position,
    ) -> Result<Option<Position>, StoreError> {
        // The first probe is at the start of the local keys, so a recent nonce needs no archive.
        let mut first_probe = Some(self.get_positions(Tier::Local).start).filter(|it| *it < end.0);
        let mut range = 0..end.0;
        while !range.is_empty() {
            let middle = first_probe.take().unwrap_or(range.start.midpoint(range.end));
            let mut entries =
                self.scan(Direction::Sent as u8, &sender.0, middle..range.end, Order::Ascending);
            match entries.next().transpose()? {
                Some((position, found)) if found == nonce => return Ok(Some(position)),
                Some((position, found)) if found < nonce => range.start = position.0 + 1,
                _ => range.end = middle,
            }
        }
        Ok(None)
    }

    /// Whether [`Self::find_nonce`] can read the archive. This reads only local keys.
    pub fn may_read_archive(
        &self,
        sender: &Address,
        nonce: u64,
        end: Position,
    ) -> Result<bool, StoreError> {
        let start = self.get_positions(Tier::Local).start;
        if start == 0 {
            return Ok(false);
        }
        let mut entries =
            self.scan(Direction::Sent as u8, &sender.0, start..end.0.max(start), Order::Ascending);
        Ok(entries.next().transpose()?.is_none_or(|(_, first_nonce)| first_nonce > nonce))
    }

    fn get_positions(&self, tier: Tier) -> Range<u64> {
        let boundary = self.archived.get_value().get_end_position();
        match tier {
            Tier::Local => boundary..u64::MAX,
            Tier::Archived => 0..boundary,
        }
    }

    /// Lists positions with their values. It reads the archive only if it is advanced to archived ones.
    fn scan(&self, kind: u8, subject: &[u8; 32], range: Range<u64>, order: Order) -> Scan {
        let is_operation_kind = kind < ACCOUNT_KIND;
        let keyspace = if is_operation_kind { &self.entries } else { &self.subjects };
        // The lock keeps the keys from expiring before the scan has its snapshot.
        let archived = self.archived.lock_value();
        let start = range.start.max(archived.get_end_position());
        let [first, end] =
            [start, range.end.max(start)].map(|it| build_key(kind, subject, Position(it)));
        let local = keyspace.range(first..end).map(decode_key_and_value);
        let archived = archived.scan_subject(&self.archived.archive, &first, range, order);
        match order {
            Order::Ascending => Box::new(archived.chain(local)),
            Order::Descending => Box::new(local.rev().chain(archived)),
        }
    }
}

/// Statements. The keys of operations already lead to the entries of logged transfers.
impl Index {
    pub fn count_statement_segments(&self) -> Result<u64, StoreError> {
        Ok(read_cursor(&self.subjects)?.0)
    }

    pub fn insert_statements(
        &self,
        log: &Log,
        first_index: u64,
        segments: &[SegmentEntries],
    ) -> Result<(), StoreError> {
        let (mut batch, mut keys) = (self.database.batch(), BTreeSet::new());
        for (segment_index, entries) in (first_index..).zip(segments) {
            let position = Position::new(segment_index, 0);
            batch.insert(&self.statements, position.0.to_be_bytes(), encode(entries));
            keys.extend(list_statement_keys(entries, position));
        }
        let end = first_index + segments.len() as u64;
        if let Some((key, record)) = build_undo_row(log, first_index..end, &keys)? {
            batch.insert(&self.subjects, key, record);
        }
        keys.into_iter().for_each(|key| batch.insert(&self.subjects, key, Slice::empty()));
        batch.insert(&self.subjects, CURSOR_KEY, encode_cursor(log, end)?);
        self.continuity.commit_batch(batch).map_err(blame_index)
    }

    /// Must precede the statements of the segments that executed `operations`.
    pub fn insert_posted_operations(
        &self,
        operations: &[PostedOperation],
    ) -> Result<(), StoreError> {
        if operations.is_empty() {
            return Ok(());
        }
        let mut batch = self.database.batch();
        for (id, position) in operations {
            batch.insert(&self.subjects, build_posted_key(id), encode(position));
        }
        self.continuity.commit_batch(batch).map_err(blame_index)
    }

    pub fn find_posted_operation(
        &self,
        id: &OperationId,
    ) -> Result<Option<TransactionPosition>, StoreError> {
        read_value(&self.subjects, build_posted_key(id)).map_err(blame_index)
    }

    pub fn read_statements(&self, index: u64) -> Result<SegmentEntries, StoreError> {
        let missing = StoreError::Missing { kind: "statement entries of segment", index };
        let entries = read_value(&self.statements, Position::new(index, 0).0.to_be_bytes());
        match entries.map_err(blame_index)? {
            None => self.archived.read_statements(index)?.ok_or_else(|| blame_index(missing)),
            Some(entries) => Ok(entries),
        }
    }

    /// Lists the segments in `range` that may have an entry of `account`.
    pub fn list_account_segments(&self, account: &Address, range: Range<u64>) -> SegmentIndexes {
        let kinds = [Direction::Sent as u8, Direction::Received as u8, ACCOUNT_KIND];
        let lists = kinds.map(|kind| self.list_segments(kind, &account.0, &range));
        // An error sorts first, so it is never left behind the end of a page.
        let merged =
            lists.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        Box::new(merged.dedup_by(|left, right| left.as_ref().ok() == right.as_ref().ok()))
    }

    /// Lists the segments in `range` that may have an entry with `txid`.
    pub fn list_txid_segments(&self, txid: &Txid, range: Range<u64>) -> SegmentIndexes {
        self.list_segments(TXID_KIND, &txid.0, &range)
    }

    fn list_segments(&self, kind: u8, subject: &[u8; 32], range: &Range<u64>) -> SegmentIndexes {
        let [start, end] = [range.start, range.end].map(|index| Position::new(index, 0).0);
        let entries = self.scan(kind, subject, start..end, Order::Ascending);
        Box::new(entries.map_ok(|(position, _)| position.get_segment_index()))
    }
}

/// Lists the keys of the operations in the segments `range`. Only those of senders have a value, the
/// nonce.
pub(super) fn list_operation_keys(
    log: &Log,
    range: Range<u64>,
) -> Result<Vec<(Key, [u8; 8])>, StoreError> {
    let mut entries: Vec<(Key, [u8; 8])> = Vec::new();
    for segment_index in range {
        let hashed = log.read_hashed_segment(segment_index)?;
        for (index, bytes) in hashed.segment.get_operations().iter().enumerate() {
            let position = Position::new(segment_index, index);
            entries.push((build_key(ID_KIND, &hashed.operation_ids[index].0, position), [0; 8]));
            let (transfer, signed) = match Operation::decode(bytes) {
                Ok(Operation::Signed(signed)) => (signed.action.get_transfer(), signed),
                Ok(Operation::SkipAction(signed)) => (None, *signed),
                _ => continue,
            };
            let key = build_key(Direction::Sent as u8, &signed.sender.0, position);
            entries.push((key, signed.nonce.to_le_bytes()));
            if let Some((recipient, _)) = transfer {
                let key = build_key(Direction::Received as u8, &recipient.0, position);
                entries.push((key, [0; 8]));
            }
        }
    }
    Ok(entries)
}

/// `position` is the first of the segment that has `entries`. A key may repeat.
pub(super) fn list_statement_keys(
    entries: &SegmentEntries,
    position: Position,
) -> impl Iterator<Item = Key> {
    entries.list_other_entries().flat_map(move |Entry { change, cause }| {
        let txid_key = cause.txid.map(|txid| build_key(TXID_KIND, &txid.0, position));
        txid_key.into_iter().chain([build_key(ACCOUNT_KIND, &change.account.0, position)])
    })
}

/// Keys are random, so each merge rewrites the whole level below. A small first level and a small
/// ratio between levels cost a few more seeks for a read, and a third of the default's writes.
fn build_strategy() -> Arc<Leveled> {
    let strategy = Leveled::default().with_l0_threshold(8).with_table_target_size(16 * MIB);
    Arc::new(strategy.with_level_ratio_policy(vec![4.0]))
}

fn build_key(kind: u8, subject: &[u8; 32], position: Position) -> Key {
    let mut key = [kind; KEY_BYTES];
    key[1..=PREFIX_BYTES].copy_from_slice(&subject[..PREFIX_BYTES]);
    key[1 + PREFIX_BYTES..].copy_from_slice(&position.0.to_be_bytes());
    key
}

fn build_posted_key(id: &OperationId) -> Vec<u8> {
    [[POSTED_KIND].as_slice(), &id.0].concat()
}

/// Has the order of `key`, and compares without a call to `memcmp`.
fn to_sort_key(key: &Key) -> (u128, u32) {
    let [high @ .., first, second, third, fourth] = *key;
    (u128::from_be_bytes(high), u32::from_be_bytes([first, second, third, fourth]))
}

pub(super) fn parse_position(key: &[u8]) -> Position {
    Position(key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)))
}

/// An empty value counts as 0.
fn decode_key_and_value(entry: Guard) -> Result<(Position, u64), StoreError> {
    let (key, value) = entry.into_inner().map_err(blame_index)?;
    Ok((parse_position(&key), value.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))))
}

/// Returns the number of segments that `keyspace` covers, and their root.
pub(super) fn read_cursor(keyspace: &Keyspace) -> Result<(u64, Digest), StoreError> {
    Ok(read_value(keyspace, CURSOR_KEY).map_err(blame_index)?.unwrap_or((0, Digest::ZERO)))
}

fn encode_cursor(log: &Log, segment_count: u64) -> Result<Vec<u8>, StoreError> {
    Ok(encode(&(segment_count, log.compute_root(segment_count)?)))
}

/// Tells a failure of the index from one of the log, which most readers use too.
pub(super) fn blame_index(error: impl Into<StoreError>) -> StoreError {
    StoreError::Index(Box::new(error.into()))
}
