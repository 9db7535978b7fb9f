//! Which segments of which logs are stored.

use std::collections::BTreeMap;
use std::ops::Range;

use tovana_protocol::Digest;
use tovana_settlement::LogId;

use super::page::PageKey;

/// Pages may overlap, because posts on the base ledger do.
#[derive(Default)]
pub(super) struct PageIndex(BTreeMap<(u64, Digest, u64, u64), PageKey>);

impl PageIndex {
    pub fn insert(&mut self, key @ PageKey { log, start, end, .. }: PageKey) {
        self.0.insert((log.segment_count, log.root, start, end), key);
    }

    pub fn remove(&mut self, PageKey { log, start, end, .. }: PageKey) {
        self.0.remove(&(log.segment_count, log.root, start, end));
    }

    pub fn find_page(&self, log: LogId, index: u64) -> Option<PageKey> {
        self.list_pages(log, index).rfind(|key| index < key.end)
    }

    pub fn find_first_page(&self, log: LogId) -> Option<PageKey> {
        self.list_pages(log, u64::MAX).next()
    }

    /// Lists the pages of all logs with at most `segment_count` segments, the shortest log first.
    pub fn list_pages_up_to(&self, segment_count: u64) -> impl DoubleEndedIterator<Item = PageKey> {
        self.0.range(..(segment_count + 1, Digest::ZERO, 0, 0)).map(|(_, key)| *key)
    }

    /// Follows `log` back through its checkpoints, and returns the pages that make it up from segment
    /// `start` on, the newest first. The error names segments that would let it continue.
    pub fn trace_log(
        &self,
        mut log: LogId,
        start: u64,
    ) -> Result<Vec<PageKey>, (LogId, Range<u64>)> {
        let (mut pages, mut end) = (Vec::<PageKey>::new(), log.segment_count);
        while end > start {
            if let Some(last) = pages.last()
                && self.find_page(log, end - 1).is_none()
            {
                log = LogId { root: last.prefix_root, segment_count: end };
            }
            let Some(key) = self.find_page(log, end - 1) else {
                let previous = self.list_pages_up_to(end - 1).next_back();
                return Err((log, previous.map_or(0, |key| key.log.segment_count).max(start)..end));
            };
            end = key.start;
            pages.push(key);
        }
        Ok(pages)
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

    /// Counts from segment `start` on. Skips each page that overlaps an earlier one, so the result is
    /// a lower bound.
    pub fn count_bytes(&self, log: LogId, start: u64) -> u64 {
        let (mut end, mut byte_count) = (start, 0);
        for key in self.list_pages(log, u64::MAX) {
            if key.start >= end {
                (end, byte_count) = (key.end, byte_count + key.byte_count);
            }
        }
        byte_count
    }

    fn list_pages(&self, log: LogId, max_start: u64) -> impl DoubleEndedIterator<Item = PageKey> {
        let LogId { root, segment_count } = log;
        (self.0.range((segment_count, root, 0, 0)..=(segment_count, root, max_start, u64::MAX)))
            .map(|(_, key)| *key)
    }
}
