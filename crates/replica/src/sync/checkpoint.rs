//! The data of checkpoints, for settlement.
//!
//! Settlement executes whatever a quorum checkpointed, so these functions name a log by its root.
//! It may be a prefix of the followed log, or a fork of it, with any operations.

use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::timeout;
use tovana_protocol::{Digest, Segment, merkle};

use super::messages::{ProvedSegment, SEGMENTS_PATH, SegmentQuery};
use crate::{FetchError, Peer, Replica, StoreError, run_blocking};

/// A checkpoint may reach the base ledger just before its blocks reach this node.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(500);
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_PEERS: usize = 8;

impl Replica {
    /// Makes the segments in `start..segment_count` of the log `log_root` durable on this node.
    /// Each is verified against the root and the size limits. Tries each peer once for a page.
    ///
    /// The download stops past `max_byte_count`, because a header may understate its data.
    pub async fn fetch_segments(
        &self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
        max_byte_count: u64,
    ) -> Result<(), FetchError> {
        self.wait_for_own_log(segment_count).await;
        let mut query = SegmentQuery { log_root, segment_count, start };
        let mut byte_count = 0;
        loop {
            let replica = self.clone();
            let missing = run_blocking(move || replica.find_missing_segment(query)).await?;
            let Some((start, stored_byte_count)) = missing else {
                let chain = self.chain.clone();
                return Ok(run_blocking(move || chain.log.sync()).await?);
            };
            byte_count += stored_byte_count;
            if byte_count > max_byte_count {
                return Err(FetchError::TooLarge { log_root, max_byte_count });
            }
            query.start = start;
            let page = self.download_page(query).await;
            let page = page.ok_or(FetchError::Unavailable { log_root, index: start })?;
            let chain = self.chain.clone();
            run_blocking(move || chain.log.insert_fork_segments(&log_root, &page)).await?;
        }
    }

    /// Durably stores segments of the log `log_root` that the caller has verified against it.
    pub fn insert_checkpoint_segments(
        &self,
        log_root: Digest,
        segments: &[(Segment, merkle::Proof)],
    ) -> Result<(), StoreError> {
        self.chain.log.insert_fork_segments(&log_root, segments)?;
        self.chain.log.sync()
    }

    /// Returns a segment of the log `log_root` with its proof, if this node has it.
    pub fn get_checkpoint_segment(
        &self,
        log_root: Digest,
        segment_count: u64,
        index: u64,
    ) -> Result<Option<(Segment, merkle::Proof)>, StoreError> {
        let log = &self.chain.log;
        if index < segment_count && self.follows_log(log_root, segment_count)? {
            return Ok(Some((log.read_segment(index)?, log.prove_segment(index, segment_count)?)));
        }
        log.get_fork_segment(&log_root, segment_count, index)
    }

    /// Returns the digests of the segments in `range`, if this node has all of them.
    pub fn get_segment_digests(
        &self,
        log_root: Digest,
        segment_count: u64,
        range: Range<u64>,
    ) -> Result<Option<Vec<Digest>>, StoreError> {
        if range.end <= segment_count && self.follows_log(log_root, segment_count)? {
            return self.chain.log.read_digests(range).map(Some);
        }
        let read_digest = |index| {
            let stored = self.get_checkpoint_segment(log_root, segment_count, index)?;
            Ok(stored.map(|(segment, _)| segment.compute_digest()))
        };
        range.map(read_digest).collect()
    }

    /// Whether the log `log_root` is a prefix of the one that this node follows.
    pub fn follows_log(&self, log_root: Digest, segment_count: u64) -> Result<bool, StoreError> {
        Ok(segment_count <= self.count_stored_segments()
            && self.chain.log.compute_root(segment_count)? == log_root)
    }

    /// Whether every action in segment `index` of the followed log has a valid signature.
    pub fn has_valid_signatures(&self, index: u64) -> Result<bool, StoreError> {
        let is_stored = index < self.count_stored_segments();
        Ok(is_stored && !self.chain.log.has_invalid_signature(index)?)
    }

    fn count_stored_segments(&self) -> u64 {
        self.chain.log.get_extent().count_contiguous()
    }

    /// Avoids a second copy of segments that are on their way into the followed log.
    async fn wait_for_own_log(&self, segment_count: u64) {
        let log = &self.chain.log;
        while log.get_extent().gap.is_some() {
            let count = self.count_stored_segments();
            let progress = log.wait_for_extent(|extent| extent.count_contiguous() > count);
            if count >= segment_count || timeout(BACKFILL_TIMEOUT, progress).await.is_err() {
                return;
            }
        }
        let caught_up = log.wait_for_extent(|extent| extent.count_contiguous() >= segment_count);
        timeout(FOLLOWER_TIMEOUT, caught_up).await.ok();
    }

    /// Returns the first index that is not stored, and the size of the segments before it.
    fn find_missing_segment(&self, query: SegmentQuery) -> Result<Option<(u64, u64)>, StoreError> {
        let SegmentQuery { log_root, segment_count, start } = query;
        if self.follows_log(log_root, segment_count)? {
            return Ok(None);
        }
        let mut byte_count = 0;
        for index in start..segment_count {
            match self.chain.log.get_fork_segment(&log_root, segment_count, index)? {
                Some((segment, _)) => byte_count += segment.count_bytes() as u64,
                None => return Ok(Some((index, byte_count))),
            }
        }
        Ok(None)
    }

    /// Asks one peer first, because it usually has the data, and then several at a time.
    async fn download_page(&self, query: SegmentQuery) -> Option<Vec<ProvedSegment>> {
        let mut requests =
            self.peers.list_shuffled().into_iter().map(|peer| self.fetch_page(peer, query));
        if let Some(page) = requests.next()?.await {
            return Some(page);
        }
        let mut pages =
            futures::stream::iter(requests.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_PEERS);
        loop {
            if let Some(page) = pages.next().await? {
                return Some(page);
            }
        }
    }

    async fn fetch_page(&self, peer: Peer, query: SegmentQuery) -> Option<Vec<ProvedSegment>> {
        let page: Vec<ProvedSegment> =
            self.peers.fetch_page(&peer, SEGMENTS_PATH, &query).await.ok()?;
        let is_valid = move |(index, (segment, proof)): (u64, &ProvedSegment)| {
            (proof.leaf_index, proof.leaf_count) == (index, query.segment_count)
                && segment.check_limits().is_ok()
                && proof.compute_root(segment.compute_digest()) == Some(query.log_root)
        };
        run_blocking(move || {
            let is_useful = !page.is_empty() && (query.start..).zip(&page).all(is_valid);
            is_useful.then_some(page)
        })
        .await
    }
}
