//! Continues under the committee that has taken over on the base ledger.
//!
//! No certificate links that committee to its predecessor, so a replica learns of it only from its
//! own node's settlement. The settled log and ledger then replace whatever it has followed.

use std::sync::Arc;
use std::time::Duration;

use tovana_api::CommitteeChange;
use tovana_ledger::schedule::{TakeoverRecord, build_takeover_state};
use tovana_protocol::{Header, SideHeight};

use super::Chain;
use crate::execution::{ChainState, LogState};
use crate::runtime;
use crate::segment::{CheckedSegment, HashedSegment};
use crate::store::{HeaderRecord, LogBatch, TakeoverStart};
use crate::{StoreError, run_blocking};

/// After this long with no new segment, no peer is taken to have the rest of the settled log.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

impl Chain {
    /// Returns the next takeover, once peers have supplied what they have of the log before it.
    /// Settlement has those segments too, but not their headers.
    pub async fn wait_for_takeover(&self) -> TakeoverRecord {
        let mut takeovers = self.takeovers.subscribe();
        loop {
            let view = self.get_view();
            let (epoch, segment_count) = (view.epoch, view.header.segment_count);
            drop(view);
            let next = (takeovers.borrow_and_update().iter())
                .find(|record| record.takeover.certified_header.header.epoch >= epoch)
                .cloned();
            let Some(record) = next else {
                takeovers.changed().await.ok();
                continue;
            };
            let progress = self.wait_for_view(|view| view.header.segment_count > segment_count);
            if segment_count >= record.takeover.certified_header.header.segment_count
                || runtime::timeout(CATCH_UP_TIMEOUT, progress).await.is_err()
            {
                return record;
            }
        }
    }

    /// Lists the headers of the takeovers in the log, oldest first.
    pub fn list_takeover_headers(&self) -> Vec<Header> {
        self.read_committee_changes(|changes| {
            let headers = changes.iter().map(|change| &change.certified_header);
            headers.filter(|it| it.is_takeover()).map(|it| it.header.clone()).collect()
        })
    }

    /// Lists the last header before each range of segments that a takeover took from settlement
    /// without headers, and the header of that takeover.
    pub fn list_header_gaps(&self) -> Result<Vec<(Header, Header)>, StoreError> {
        let mut gaps = Vec::new();
        let archived_count = self.log.count_archived_segments();
        // Archived files never change, so a gap in them stays.
        for takeover in
            self.list_takeover_headers().into_iter().filter(|it| it.segment_count > archived_count)
        {
            let index = takeover.segment_count - 1;
            let covering = self.log.list_headers(index).next().transpose()?;
            if covering.is_some_and(|record| record.certified.header == takeover) {
                let last = self.log.find_last_header(index, SideHeight(u64::MAX))?;
                let genesis_header = || Header::from_genesis(&self.genesis);
                gaps.push((last.map_or_else(genesis_header, |it| it.certified.header), takeover));
            }
        }
        Ok(gaps)
    }

    /// Stores a verified change from before a takeover. Blocks the thread.
    pub fn insert_committee_change(&self, change: &CommitteeChange) -> Result<(), StoreError> {
        let _guard = self.commit_lock.lock();
        let mut batch = LogBatch::new(&self.log);
        batch.insert_committee_change(change);
        batch.write()?;
        let mut changes = self.committee_changes.write();
        let epoch = change.certified_header.header.epoch;
        let index = changes.partition_point(|it| it.certified_header.header.epoch < epoch);
        changes.insert(index, change.clone());
        Ok(())
    }

    /// Fails while the heights, times and committees of some segments are unknown.
    pub fn check_headers(&self) -> Result<(), StoreError> {
        if *self.lacks_headers.borrow() { Err(StoreError::HeadersMissing) } else { Ok(()) }
    }

    /// No task may be running.
    pub async fn apply_takeover(
        self: &Arc<Self>,
        record: TakeoverRecord,
    ) -> Result<(), StoreError> {
        self.wait_for_writes().await;
        let TakeoverRecord { height, takeover } = record;
        let header = takeover.certified_header.header.clone();
        tracing::warn!(%height, "the settled ledger's committee has taken over");
        let common_count = self.count_common_segments(&header).await?;
        if common_count < self.get_view().header.segment_count {
            self.log.set_settled_count(common_count)?;
            self.roll_back(SideHeight(u64::MAX)).await?;
        }
        let adds_segments = self.get_view().header.segment_count < header.segment_count;
        let log = self.copy_settled_segments(&header).await?;
        let tree = self.executor.load_settled_ledger(height, header.segment_count).await?;
        self.run_write(move |chain| {
            let (certified_header, next_committee) =
                (takeover.certified_header, takeover.committee);
            let parent_state = build_takeover_state(header.log_root, header.segment_count);
            let head = HeaderRecord { certified: certified_header.clone(), parent_state };
            let mut batch = LogBatch::new(&chain.log);
            if adds_segments {
                batch.insert_header(&head);
            }
            batch.set_head(&head);
            batch.insert_committee_change(&CommitteeChange { certified_header, next_committee });
            batch.insert_takeover(header.epoch, &TakeoverStart { height, log: log.clone() });
            batch.write()?;
            chain.log.sync()?;
            chain.replace_head(Some(head), ChainState { tree, log })
        })
        .await
    }

    /// Returns the length of the longest prefix that the followed log shares with that of `header`.
    async fn count_common_segments(&self, header: &Header) -> Result<u64, StoreError> {
        let extent = self.log.get_extent().clone();
        if extent.has_root(header.segment_count)
            && self.log.compute_root(header.segment_count)? == header.log_root
        {
            return Ok(header.segment_count);
        }
        let end = extent.count_contiguous().min(header.segment_count);
        let mut index = self.log.get_settled_count()?.min(end);
        while index < end {
            let settled = self.fetch_settled_segments(header, index).await;
            let digests = self.log.read_digests(index..end.min(index + settled.len() as u64))?;
            let pairs = settled.iter().zip(digests);
            let equal_count = pairs.take_while(|(hashed, digest)| hashed.digest == *digest).count();
            index += equal_count as u64;
            if equal_count < settled.len() {
                break;
            }
        }
        Ok(index)
    }

    /// Stores the segments from the head up to `header`, and returns the log after them.
    async fn copy_settled_segments(
        self: &Arc<Self>,
        header: &Header,
    ) -> Result<LogState, StoreError> {
        let mut log = self.get_view().log.clone();
        while log.get_segment_count() < header.segment_count {
            let page = self.fetch_settled_segments(header, log.get_segment_count()).await;
            let mut accumulator = log.accumulator.clone();
            page.iter().for_each(|hashed| log.append(hashed));
            let write = move |chain: &Self| {
                let segments = CheckedSegment::check_all(&chain.network_id, &page, |_| Vec::new());
                let mut batch = LogBatch::new(&chain.log);
                batch.insert_segments(&mut accumulator, &segments);
                batch.write()
            };
            self.run_write(write).await?;
        }
        // The next checkpoint must exceed the size that the last one declared, even if that is false.
        Ok(LogState { byte_count: header.byte_count, ..log })
    }

    async fn fetch_settled_segments(&self, header: &Header, start: u64) -> Vec<Arc<HashedSegment>> {
        let read_segments = self.settled_segments.wait().await;
        let segments = read_segments(header.log_root, start..header.segment_count).await;
        run_blocking(|| segments.into_iter().map(HashedSegment::new).collect()).await
    }
}
