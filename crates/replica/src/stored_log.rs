//! Reads the finalized log with no ledger state, to build checkpoints and to serve their data.
//!
//! A quorum may checkpoint a fork of the followed log, so these functions name a log by its root.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::Semaphore;
use tovana_api::CustodyStatement;
use tovana_archive::Archive;
use tovana_protocol::{CertifiedHeader, Committee, Digest, Genesis, Segment, SideHeight, merkle};

use crate::store::{LOG_DIRECTORY_NAME, Log};
use crate::sync::collect_segments;
use crate::{Replica, StoreError, run_blocking};

/// Separate from the permits of peers, and bounds the threads that a stalled disk blocks.
static LOCAL_READ_PERMITS: Semaphore = Semaphore::const_new(8);

/// The headers and digests from which a node builds a checkpoint. Each call blocks the thread.
pub trait CertifiedLog {
    /// Whether the log `log_root` is a prefix of this one.
    fn follows_log(&self, log_root: Digest, segment_count: u64) -> Result<bool, StoreError>;

    fn get_head(&self) -> Result<Option<CertifiedHeader>, StoreError>;

    /// Returns the first header whose log holds segment `index`.
    fn get_covering_header(&self, index: u64) -> Result<Option<CertifiedHeader>, StoreError>;

    /// Returns the header of the longest prefix that has at most `max_count` segments.
    fn find_last_header(&self, max_count: u64) -> Result<Option<CertifiedHeader>, StoreError>;

    /// Returns the last header of `epoch`. A checkpoint must stop there.
    fn get_epoch_end(&self, epoch: u64) -> Result<Option<CertifiedHeader>, StoreError>;

    fn get_committee(&self, epoch: u64) -> Result<Option<Committee>, StoreError>;

    /// The log must hold the segments in `range`.
    fn read_digests(&self, range: Range<u64>) -> Result<Vec<Digest>, StoreError>;
}

/// The log of a running replica, or a copy of a replica's files. Cheap to clone.
#[derive(Clone)]
pub struct StoredLog {
    log: Arc<Log>,
    genesis: Arc<Genesis>,
}

impl StoredLog {
    /// Copies the log of the replica in `data_directory` to `copy_directory`, and opens the copy.
    /// Blocks the thread.
    ///
    /// It takes no lock, so it works beside a replica that hangs. It may fail while that one writes.
    pub fn open_copy(
        data_directory: &Path,
        copy_directory: &Path,
        archive: &Archive,
        genesis: Arc<Genesis>,
    ) -> Result<Self, StoreError> {
        Self::open_copy_of(
            &data_directory.join(LOG_DIRECTORY_NAME),
            copy_directory,
            archive,
            genesis,
        )
    }

    /// As [`Self::open_copy`], for a path from [`list_retained_logs`](crate::list_retained_logs).
    pub fn open_copy_of(
        log_directory: &Path,
        copy_directory: &Path,
        archive: &Archive,
        genesis: Arc<Genesis>,
    ) -> Result<Self, StoreError> {
        Ok(Self { log: Arc::new(Log::open_copy(log_directory, copy_directory, archive)?), genesis })
    }

    /// Counts the times that a fork or a takeover has shortened this log. Damage does not count.
    pub fn count_rollbacks(&self) -> Result<u64, StoreError> {
        self.log.count_rollbacks()
    }

    /// Returns the longest log for which the node has signed custody, unless a rollback or a
    /// takeover has removed it.
    pub fn get_custody_statement(&self) -> Result<Option<CustodyStatement>, StoreError> {
        self.log.get_custody_statement()
    }

    /// Whether the first `segment_count` segments are known to have another root than `log_root`.
    pub fn conflicts_with_log(
        &self,
        log_root: Digest,
        segment_count: u64,
    ) -> Result<bool, StoreError> {
        let has_root = self.log.get_extent().has_root(segment_count);
        Ok(has_root && self.log.compute_root(segment_count)? != log_root)
    }

    /// The log must hold segment `index`.
    pub fn read_segment(&self, index: u64) -> Result<Segment, StoreError> {
        self.log.read_segment(index)
    }

    /// Returns one page of the log `log_root` from `start` on, as a peer would get it.
    pub async fn read_segments(
        self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
    ) -> Result<Vec<(Segment, merkle::Proof)>, StoreError> {
        let permit = LOCAL_READ_PERMITS.acquire().await;
        run_blocking(move || {
            let _permit = permit;
            self.collect_segments(log_root, segment_count, start)
        })
        .await
    }

    pub(crate) fn collect_segments(
        &self,
        log_root: Digest,
        segment_count: u64,
        start: u64,
    ) -> Result<Vec<(Segment, merkle::Proof)>, StoreError> {
        collect_segments(start, |index| {
            if index < segment_count
                && self.has_segment(index)
                && self.follows_log(log_root, segment_count)?
            {
                let segment = self.log.read_segment(index)?;
                return Ok(Some((segment, self.log.prove_segment(index, segment_count)?)));
            }
            self.log.get_fork_segment(&log_root, segment_count, index)
        })
    }

    fn has_segment(&self, index: u64) -> bool {
        self.log.get_extent().has_segments(index..index.saturating_add(1))
    }
}

impl CertifiedLog for StoredLog {
    fn follows_log(&self, log_root: Digest, segment_count: u64) -> Result<bool, StoreError> {
        self.log.has_prefix(segment_count, log_root)
    }

    fn get_head(&self) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(self.log.get_head()?.map(|record| record.certified))
    }

    fn get_covering_header(&self, index: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(self.log.list_headers(index).next().transpose()?.map(|record| record.certified))
    }

    fn find_last_header(&self, max_count: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        let record = self.log.find_last_header(max_count, SideHeight(u64::MAX))?;
        Ok(record.map(|record| record.certified))
    }

    fn get_epoch_end(&self, epoch: u64) -> Result<Option<CertifiedHeader>, StoreError> {
        Ok(self.log.get_committee_change(epoch)?.map(|change| change.certified_header))
    }

    fn get_committee(&self, epoch: u64) -> Result<Option<Committee>, StoreError> {
        Ok(match epoch.checked_sub(1) {
            Some(previous) => self.log.get_committee_change(previous)?.map(|it| it.next_committee),
            None => Some(self.genesis.get_committee()),
        })
    }

    fn read_digests(&self, range: Range<u64>) -> Result<Vec<Digest>, StoreError> {
        if !self.log.get_extent().has_segments(range.clone()) {
            return Err(StoreError::Missing { kind: "segment", index: range.start });
        }
        self.log.read_digests(range)
    }
}

impl Replica {
    pub fn get_stored_log(&self) -> StoredLog {
        StoredLog { log: Arc::clone(&self.chain.log), genesis: Arc::clone(&self.chain.genesis) }
    }

    /// Whether the log `log_root` is a prefix of the one that this node follows.
    pub fn follows_log(&self, log_root: Digest, segment_count: u64) -> Result<bool, StoreError> {
        self.get_stored_log().follows_log(log_root, segment_count)
    }

    /// Whether every action in segment `index` of the followed log has a valid signature.
    pub fn has_valid_signatures(&self, index: u64) -> Result<bool, StoreError> {
        let is_stored = self.get_stored_log().has_segment(index);
        Ok(is_stored && !self.chain.log.has_invalid_signature(index)?)
    }
}
