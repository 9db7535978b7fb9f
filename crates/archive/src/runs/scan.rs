//! Reads ranges of sorted runs, one block at a time.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures::future::try_join_all;

use super::block::decode_block;
use super::{Directory, IndexEntry, Run, SortedRuns};
use crate::pack::Key;
use crate::{Archive, ArchiveError, PackId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

/// Ends after its first error.
pub(super) struct RunScan {
    archive: Archive,
    directory: PackId,
    order: Order,
    /// What follows `entries`, or `None` if nothing does.
    unread_keys: Option<RangeInclusive<Key>>,
    entries: VecDeque<IndexEntry>,
}

/// A block, and the keys of a scan that come after it.
type ScannedBlock = (Bytes, Option<RangeInclusive<Key>>);

impl SortedRuns {
    /// Lists the entries of `subject` in `positions`. It accesses the archive only when it is advanced.
    pub fn scan_subject(
        &self,
        archive: &Archive,
        subject: u128,
        positions: Range<u64>,
        order: Order,
    ) -> impl Iterator<Item = Result<IndexEntry, ArchiveError>> + use<> {
        let keys = (subject, positions.start)..=(subject, positions.end.saturating_sub(1));
        let overlaps = |run: &&Run| {
            run.positions.start.max(positions.start) < run.positions.end.min(positions.end)
        };
        let runs = self.runs.iter().filter(overlaps);
        let mut scans: Vec<_> = runs.map(|run| RunScan::new(archive, run, &keys, order)).collect();
        if order == Order::Descending {
            scans.reverse();
        }
        let archive = archive.clone();
        let start_scans = move || {
            // All runs are fetched into the cache at once, because each request may take a round trip.
            let prefetch =
                archive.wait_for_read(try_join_all(scans.iter().map(RunScan::read_block)));
            let error = prefetch.inspect_err(|_| scans.clear()).err();
            error.map(Err).into_iter().chain(scans.into_iter().flatten())
        };
        std::iter::once_with(start_scans).flatten()
    }
}

impl RunScan {
    pub fn new(archive: &Archive, run: &Run, keys: &RangeInclusive<Key>, order: Order) -> Self {
        let (archive, unread_keys) = (archive.clone(), Some(keys.clone()));
        Self { archive, directory: run.directory, order, unread_keys, entries: VecDeque::new() }
    }

    /// Returns `None` if no block can have an unread key.
    async fn read_block(&self) -> Result<Option<ScannedBlock>, ArchiveError> {
        let Some((first, last)) = self.unread_keys.clone().map(RangeInclusive::into_inner) else {
            return Ok(None);
        };
        let key = if self.order == Order::Ascending { first } else { last };
        let directory: Directory = self.archive.read_value(self.directory).await?;
        let pack_index = directory.partition_point(|(first, _)| *first <= key).saturating_sub(1);
        let Some(&(_, id)) = directory.get(pack_index).filter(|(start, _)| *start <= last) else {
            return Ok(None);
        };
        let table = self.archive.read_table(id).await?;
        let index = table.find_block(key);
        let remaining_keys = match self.order {
            Order::Ascending => (table.get_first_key(index + 1))
                .or(directory.get(pack_index + 1).map(|(start, _)| *start))
                .map(|start| start..=last),
            Order::Descending => {
                table.get_first_key(index).and_then(decrement_key).map(|end| first..=end)
            }
        };
        let block = self.archive.read_block(id, &table, index).await?;
        Ok(Some((block, remaining_keys.filter(|keys| !keys.is_empty()))))
    }
}

impl Iterator for RunScan {
    type Item = Result<IndexEntry, ArchiveError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.entries.is_empty() {
            let keys = self.unread_keys.clone()?;
            let result = self.archive.wait_for_read(self.read_block());
            self.unread_keys = None;
            let block;
            (block, self.unread_keys) = match result {
                Ok(scanned) => scanned?,
                Err(error) => return Some(Err(error)),
            };
            let entries = decode_block(&block).skip_while(|entry| entry.get_key() < *keys.start());
            self.entries.extend(entries.take_while(|entry| entry.get_key() <= *keys.end()));
        }
        match self.order {
            Order::Ascending => self.entries.pop_front().map(Ok),
            Order::Descending => self.entries.pop_back().map(Ok),
        }
    }
}

fn decrement_key((subject, position): Key) -> Option<Key> {
    match position.checked_sub(1) {
        Some(position) => Some((subject, position)),
        None => Some((subject.checked_sub(1)?, u64::MAX)),
    }
}
