//! Which segments of which logs are stored.

use std::collections::BTreeMap;
use std::ops::Range;

use tovana_protocol::Digest;
use tovana_settlement::LogId;

use super::page::PageKey;

/// Pages may overlap, because posts on the base ledger do.
#[derive(Default)]
pub(super) struct PageIndex(BTreeMap<(Digest, u64, u64, u64), PageKey>);

impl PageIndex {
    pub fn insert(&mut self, key @ PageKey { log, start, end, .. }: PageKey) {
        self.0.insert((log.root, log.segment_count, start, end), key);
    }

    pub fn remove(&mut self, PageKey { log, start, end, .. }: PageKey) {
        self.0.remove(&(log.root, log.segment_count, start, end));
    }

    pub fn find_page(&self, log: LogId, index: u64) -> Option<PageKey> {
        self.list_pages(log, index).rfind(|key| index < key.end)
    }

    pub fn find_first_page(&self, log: LogId) -> Option<PageKey> {
        self.list_pages(log, u64::MAX).next()
    }

    /// Returns the first index in `range` that no page holds.
    pub fn find_missing(&self, log: LogId, range: Range<u64>) -> Option<u64> {
        let skip_page = |index, key: PageKey| match key.get_range().contains(&index) {
            true => key.end,
            false => index,
        };
        Some(self.list_pages(log, range.end).fold(range.start, skip_page))
            .filter(|index| range.contains(index))
    }

    /// Skips each page that overlaps an earlier one, so the result is a lower bound.
    pub fn count_bytes(&self, log: LogId) -> u64 {
        let (mut end, mut byte_count) = (0, 0);
        for key in self.list_pages(log, u64::MAX) {
            if key.start >= end {
                (end, byte_count) = (key.end, byte_count + key.byte_count);
            }
        }
        byte_count
    }

    fn list_pages(&self, log: LogId, max_start: u64) -> impl DoubleEndedIterator<Item = PageKey> {
        let LogId { root, segment_count } = log;
        (self.0.range((root, segment_count, 0, 0)..=(root, segment_count, max_start, u64::MAX)))
            .map(|(_, key)| *key)
    }
}
