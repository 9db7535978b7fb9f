//! Finds operations by identifier, sender or recipient, and holds the statement entries.
//!
//! The index is derived from the log and written behind it, so no receipt waits for it. A key is
//! `kind || 11-byte prefix || position`; a reader checks the operation at the position.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::config::CompressionPolicy;
use fjall::{CompressionType, Database, Guard, Keyspace, PersistMode, Slice};
use itertools::Itertools as _;
use tovana_ledger::statement::{Entry, SegmentEntries};
use tovana_protocol::base::{TransactionPosition, Txid};
use tovana_protocol::{Address, Digest, Operation, OperationId, decode, encode};

use super::continuity::Continuity;
use super::{Log, MIB, build_keyspace_options, open_database, read_value};
use crate::StoreError;
use crate::execution::PostedOperation;
use crate::segment::Position;

const PREFIX_BYTES: usize = 11;
/// Keys and values of up to 20 bytes need no allocation in the database.
const KEY_BYTES: usize = 1 + PREFIX_BYTES + size_of::<u64>();
const CURSOR_KEY: &[u8] = &[u8::MAX];
const MIN_TABLE_ENTRIES: usize = 65_536;
const ID_KIND: u8 = 0;
/// The keys of these two kinds have the first position of a segment with a statement entry.
const ACCOUNT_KIND: u8 = 3;
const TXID_KIND: u8 = 4;
/// Its keys have a whole operation identifier, and no position.
const POSTED_KIND: u8 = 5;

pub type SegmentIndexes = Box<dyn Iterator<Item = Result<u64, StoreError>>>;
type Key = [u8; KEY_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Sent = 1,
    Received = 2,
}

pub struct Index {
    database: Database,
    entries: Keyspace,
    /// A segment's first position to its [`SegmentEntries`].
    statements: Keyspace,
    /// The keys of the accounts and base transactions in `statements`.
    subjects: Keyspace,
    continuity: Continuity,
}

impl Index {
    pub(super) fn open(directory: &Path) -> Result<Self, StoreError> {
        let database = open_database(directory)?;
        let build_options = || build_keyspace_options().compaction_strategy(build_strategy());
        let entries = database.keyspace("entries", build_options)?;
        let statements = database.keyspace("statements-1", || {
            build_keyspace_options()
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        })?;
        let subjects = database.keyspace("statement-subjects-1", build_keyspace_options)?;
        let continuity = Continuity::open(&[&entries, &statements, &subjects])?;
        Ok(Self { database, entries, statements, subjects, continuity })
    }

    /// Fails unless both parts describe a prefix of `log`. A part that is ahead of it after a power
    /// loss may describe blocks that a takeover drops.
    pub(super) fn check_cursors(&self, log: &Log) -> Result<(), StoreError> {
        for keyspace in [&self.entries, &self.subjects] {
            let (segment_count, log_root) = read_cursor(keyspace)?;
            if segment_count > log.get_extent().count_contiguous()
                || log.compute_root(segment_count)? != log_root
            {
                return Err(StoreError::Missing { kind: "indexed segment", index: segment_count });
            }
        }
        Ok(())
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
        // Only the keys of senders have a value, the nonce.
        let mut entries: Vec<(Key, [u8; 8])> = Vec::new();
        for segment_index in range.clone() {
            let hashed = log.read_hashed_segment(segment_index)?;
            for (index, bytes) in hashed.segment.get_operations().iter().enumerate() {
                let position = Position::new(segment_index, index);
                entries
                    .push((build_key(ID_KIND, &hashed.operation_ids[index].0, position), [0; 8]));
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
        entries.sort_unstable_by_key(|(key, _)| to_sort_key(key));
        let is_large = entries.len() >= MIN_TABLE_ENTRIES;
        let mut entries = (entries.into_iter())
            .map(|(key, nonce)| match key[0] == Direction::Sent as u8 {
                true => (Slice::from(key), nonce.into()),
                false => (Slice::from(key), Slice::empty()),
            })
            .chain([(CURSOR_KEY.into(), encode_cursor(log, range.end)?.into())]);
        if is_large {
            // A sorted table goes straight to disk, past the journal and the memtable.
            let mut table = self.entries.start_ingestion().map_err(blame_index)?;
            entries.try_for_each(|(key, value)| table.write(key, value)).map_err(blame_index)?;
            return table.finish().map_err(blame_index);
        }
        let mut batch = self.database.batch();
        entries.for_each(|(key, value)| batch.insert(&self.entries, key, value));
        self.continuity.commit_batch(batch).map_err(blame_index)
    }

    /// Lists the positions that may hold the operation.
    pub fn list_candidates(&self, id: &OperationId) -> Result<Vec<Position>, StoreError> {
        self.scan(ID_KIND, &id.0, 0..u64::MAX).map(decode_position).collect()
    }

    /// Lists the positions in `range` that may hold an operation from or to `address`.
    pub fn list_positions(
        &self,
        address: &Address,
        direction: Direction,
        range: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<Position, StoreError>> + use<> {
        self.scan(direction as u8, &address.0, range).map(decode_position)
    }

    /// Bisects the positions below `end`, because an account's nonces ascend along the log.
    pub fn find_nonce(
        &self,
        sender: &Address,
        nonce: u64,
        end: Position,
    ) -> Result<Option<Position>, StoreError> {
        let mut range = 0..end.0;
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            let Some(entry) = self.scan(Direction::Sent as u8, &sender.0, middle..range.end).next()
            else {
                range.end = middle;
                continue;
            };
            let (key, value) = entry.into_inner().map_err(blame_index)?;
            match decode::<u64>(&value).map_err(blame_index)?.cmp(&nonce) {
                std::cmp::Ordering::Equal => return Ok(Some(parse_position(&key))),
                std::cmp::Ordering::Less => range.start = parse_position(&key).0 + 1,
                std::cmp::Ordering::Greater => range.end = middle,
            }
        }
        Ok(None)
    }

    fn scan(&self, kind: u8, subject: &[u8; 32], range: Range<u64>) -> fjall::Iter {
        let [start, end] = [range.start, range.end.max(range.start)]
            .map(|position| build_key(kind, subject, Position(position)));
        self.entries.range(start..end)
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
            for Entry { change, cause } in entries.list_other_entries() {
                keys.insert(build_key(ACCOUNT_KIND, &change.account.0, position));
                keys.extend(cause.txid.map(|txid| build_key(TXID_KIND, &txid.0, position)));
            }
        }
        keys.into_iter().for_each(|key| batch.insert(&self.subjects, key, Slice::empty()));
        let cursor = encode_cursor(log, first_index + segments.len() as u64)?;
        batch.insert(&self.subjects, CURSOR_KEY, cursor);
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
        entries.and_then(|entries| entries.ok_or(missing)).map_err(blame_index)
    }

    /// Lists the segments in `range` that may have an entry of `account`.
    pub fn list_account_segments(&self, account: &Address, range: Range<u64>) -> SegmentIndexes {
        let sources = [
            (&self.entries, Direction::Sent as u8),
            (&self.entries, Direction::Received as u8),
            (&self.subjects, ACCOUNT_KIND),
        ];
        let lists =
            sources.map(|(keyspace, kind)| list_segments(keyspace, kind, &account.0, &range));
        // An error sorts first, so it is never left behind the end of a page.
        let merged =
            lists.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        Box::new(merged.dedup_by(|left, right| left.as_ref().ok() == right.as_ref().ok()))
    }

    /// Lists the segments in `range` that may have an entry with `txid`.
    pub fn list_txid_segments(&self, txid: &Txid, range: Range<u64>) -> SegmentIndexes {
        list_segments(&self.subjects, TXID_KIND, &txid.0, &range)
    }
}

fn list_segments(
    keyspace: &Keyspace,
    kind: u8,
    subject: &[u8; 32],
    range: &Range<u64>,
) -> SegmentIndexes {
    let [start, end] = [range.start, range.end.max(range.start)]
        .map(|index| build_key(kind, subject, Position::new(index, 0)));
    Box::new(keyspace.range(start..end).map(decode_position).map_ok(Position::get_segment_index))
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

fn parse_position(key: &[u8]) -> Position {
    Position(key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)))
}

fn decode_position(entry: Guard) -> Result<Position, StoreError> {
    Ok(parse_position(&entry.key().map_err(blame_index)?))
}

/// Returns the number of segments that `keyspace` covers, and their root.
fn read_cursor(keyspace: &Keyspace) -> Result<(u64, Digest), StoreError> {
    Ok(read_value(keyspace, CURSOR_KEY).map_err(blame_index)?.unwrap_or((0, Digest::ZERO)))
}

fn encode_cursor(log: &Log, segment_count: u64) -> Result<Vec<u8>, StoreError> {
    Ok(encode(&(segment_count, log.compute_root(segment_count)?)))
}

/// Tells a failure of the index from one of the log, which most readers use too.
fn blame_index(error: impl Into<StoreError>) -> StoreError {
    StoreError::Index(Box::new(error.into()))
}
