//! Removes the end of the index if a power loss has removed the end of the log.
//!
//! Readers need the index of segments that the log has not synced, and the index may reach the disk
//! first. A takeover could replace those segments. So each such write includes a record of its keys,
//! which is deleted once the log is synced.

#[cfg(all(test, target_os = "linux"))]
mod tests;

use std::ops::Range;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Keyspace, Slice};
use tovana_protocol::{Digest, encode};

use super::index::{CURSOR_KEY, Key, UNDO_KIND, blame_index, parse_position, read_cursor};
use super::{Index, Log, read_value};
use crate::StoreError;

/// Its key has the segment count at which the write ends.
#[derive(BorshSerialize, BorshDeserialize)]
struct UndoRecord {
    /// The segment count and the root that the keyspace covers without `keys`.
    cursor: (u64, Digest),
    keys: Vec<Key>,
}

/// `keys` are those of the segments in `range`. Returns `None` if the log has synced them all.
pub(super) fn build_undo_row<'a>(
    log: &Log,
    range: Range<u64>,
    keys: impl IntoIterator<Item = &'a Key>,
) -> Result<Option<(Slice, Slice)>, StoreError> {
    let start = log.count_synced_segments().max(range.start);
    if start >= range.end {
        return Ok(None);
    }
    let keys = keys.into_iter().filter(|key| parse_position(*key).get_segment_index() >= start);
    let record =
        UndoRecord { cursor: (start, log.compute_root(start)?), keys: keys.copied().collect() };
    Ok(Some((build_undo_key(range.end), encode(&record).into())))
}

fn build_undo_key(segment_count: u64) -> Slice {
    [[UNDO_KIND].as_slice(), &segment_count.to_be_bytes()].concat().into()
}

impl Index {
    /// Fails unless both parts then describe a prefix of `log`. Archived segments have settled, so a
    /// part that ends in them needs no check.
    pub(super) fn rewind_to_log(&self, log: &Log) -> Result<(), StoreError> {
        for keyspace in [&self.entries, &self.subjects] {
            loop {
                let (segment_count, log_root) = read_cursor(keyspace)?;
                if segment_count <= log.get_extent().count_contiguous()
                    && (segment_count <= log.count_archived_segments()
                        || log.compute_root(segment_count)? == log_root)
                {
                    break;
                }
                self.undo_write(keyspace, segment_count)?;
            }
        }
        Ok(())
    }

    /// The statement entries stay, because no reader reaches one before it is overwritten.
    fn undo_write(&self, keyspace: &Keyspace, segment_count: u64) -> Result<(), StoreError> {
        let undo_key = build_undo_key(segment_count);
        let missing = StoreError::Missing { kind: "indexed segment", index: segment_count };
        let UndoRecord { cursor, keys } = read_value(keyspace, &undo_key)?.ok_or(missing)?;
        let mut batch = self.database.batch();
        keys.into_iter().for_each(|key| batch.remove(keyspace, key));
        batch.remove(keyspace, undo_key);
        batch.insert(keyspace, CURSOR_KEY, encode(&cursor));
        self.continuity.commit_batch(batch)
    }

    /// Deletes the undo records of the segments that `log` has synced.
    pub fn remove_undo_records(&self, log: &Log) -> Result<(), StoreError> {
        let (mut batch, end) = (self.database.batch(), log.count_synced_segments() + 1);
        // A record that is written meanwhile may end below `end`, but not at or below a cursor.
        let next_start = self.get_segment_count()?.min(self.count_statement_segments()?) + 1;
        // The start spares the scan the tombstones of earlier calls.
        let start = self.undo_start.swap(next_start.min(end), Ordering::Relaxed).min(end);
        for keyspace in [&self.entries, &self.subjects] {
            for entry in keyspace.range(build_undo_key(start)..build_undo_key(end)) {
                batch.remove(keyspace, entry.key().map_err(blame_index)?);
            }
        }
        if batch.is_empty() {
            return Ok(());
        }
        self.continuity.commit_batch(batch).map_err(blame_index)
    }
}
