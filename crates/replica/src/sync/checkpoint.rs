//! The data of checkpoints, for settlement.
//!
//! A quorum may checkpoint a fork of the followed log, so these functions name a log by its root.

use std::ops::Range;

use tokio::sync::Semaphore;
use tovana_protocol::{CertifiedHeader, Digest, Segment, SideHeight, merkle};

use super::messages::ProvedSegment;
use super::server::collect_segments;
use crate::{Replica, StoreError, run_blocking};

/// Separate from the permits of peers, and bounds the threads that a stalled disk blocks.
static LOCAL_READ_PERMITS: Semaphore = Semaphore::const_new(8);

impl Replica {
    /// Returns one page of the log `log_root` from `start` on, as a peer would get it.
    pub async fn read_segments(
        &self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
    ) -> Result<Vec<ProvedSegment>, StoreError> {
        let (replica, permit) = (self.clone(), LOCAL_READ_PERMITS.acquire().await);
        let read = move |index| replica.get_checkpoint_segment(log_root, segment_count, index);
        run_blocking(move || {
            let _permit = permit;
            collect_segments(start, read)
        })
        .await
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
        let is_stored = range.end <= segment_count && self.follows_log(log_root, segment_count)?;
        is_stored.then(|| self.chain.log.read_digests(range)).transpose()
    }

    /// Whether the log `log_root` is a prefix of the one that this node follows.
    pub fn follows_log(&self, log_root: Digest, segment_count: u64) -> Result<bool, StoreError> {
        Ok(segment_count <= self.count_stored_segments()
            && self.chain.log.compute_root(segment_count)? == log_root)
    }

    /// Whether the followed log is at least as long as the log `log_root`, and has another prefix.
    pub fn conflicts_with_log(
        &self,
        log_root: Digest,
        segment_count: u64,
    ) -> Result<bool, StoreError> {
        Ok(segment_count <= self.count_stored_segments()
            && self.chain.log.compute_root(segment_count)? != log_root)
    }

    /// Returns the header of the longest prefix of the followed log that has at most
    /// `max_segment_count` segments.
    pub fn find_last_header(
        &self,
        max_segment_count: u64,
    ) -> Result<Option<CertifiedHeader>, StoreError> {
        let record = self.chain.log.find_last_header(max_segment_count, SideHeight(u64::MAX))?;
        Ok(record.map(|record| record.certified))
    }

    /// Whether every action in segment `index` of the followed log has a valid signature.
    pub fn has_valid_signatures(&self, index: u64) -> Result<bool, StoreError> {
        let is_stored = index < self.count_stored_segments();
        Ok(is_stored && !self.chain.log.has_invalid_signature(index)?)
    }

    fn count_stored_segments(&self) -> u64 {
        self.chain.log.get_extent().count_contiguous()
    }
}
