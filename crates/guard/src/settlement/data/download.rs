//! Fetches segments from untrusted sources: first this node's replica, then its peers.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::timeout;
use tovana_protocol::{Address, Digest};
use tovana_settlement::LogId;
use tovana_storage::StoreError;
use tovana_transport::peer::Peer;
use tovana_transport::{MemberClients, PageReader};

use super::server::{GUARD_SEGMENTS_PATH, REPLICA_SEGMENTS_PATH, SegmentQuery};
use super::{CheckpointData, ProvedSegment, VerifiedSegments};
use crate::side_chain::SegmentSource;

const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 8 << 20;
const CONCURRENT_PEERS: usize = 4;

#[derive(Debug, thiserror::Error)]
pub(super) enum DownloadError {
    #[error(
        "no peer serves segment {index} of log {log_root}; connect to a node that has it, or \
         restore mirror_dir"
    )]
    Unavailable { log_root: Digest, index: u64 },
    #[error("the segments of log {log_root} exceed the stated {max_byte_count} bytes")]
    TooLarge { log_root: Digest, max_byte_count: u64 },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Task(#[from] JoinError),
}

pub(super) struct Downloader {
    data: Arc<CheckpointData>,
    replica: Arc<dyn SegmentSource>,
    peers: watch::Receiver<Vec<Peer>>,
    own_address: Address,
    clients: MemberClients,
    reader: PageReader,
    active_roots: Mutex<HashSet<Digest>>,
}

/// Removes a root from the active ones when its download ends or is cancelled.
struct ActiveRoot<'a>(&'a Mutex<HashSet<Digest>>, Digest);

impl Drop for ActiveRoot<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Downloader {
    pub fn new(
        data: Arc<CheckpointData>,
        replica: Arc<dyn SegmentSource>,
        peers: watch::Receiver<Vec<Peer>>,
        own_address: Address,
    ) -> Self {
        let clients = MemberClients::new(|it| it.build_client().read_timeout(SILENCE_TIMEOUT));
        let (reader, active_roots) = Default::default();
        Self { data, replica, peers, own_address, clients, reader, active_roots }
    }

    /// Stores the segments in `range`, unless another call is doing so. What arrived before an error
    /// stays stored. It stops past `max_byte_count`, because a header may understate its data.
    pub async fn store_range(
        &self,
        log: LogId,
        range: Range<u64>,
        max_byte_count: u64,
    ) -> Result<(), DownloadError> {
        if !self.active_roots.lock().insert(log.root) {
            return Ok(());
        }
        let (_active_root, mut result) = (ActiveRoot(&self.active_roots, log.root), Ok(()));
        while result.is_ok()
            && let Some(start) = self.data.find_missing(log, range.clone())
        {
            let is_too_large =
                self.data.index.read().count_bytes(log, range.start) > max_byte_count;
            result = match is_too_large {
                true => Err(DownloadError::TooLarge { log_root: log.root, max_byte_count }),
                false => self.store_page(log, start..range.end).await,
            };
        }
        result
    }

    /// Joins small responses, so that a peer cannot choose the number of files.
    async fn store_page(&self, log: LogId, range: Range<u64>) -> Result<(), DownloadError> {
        let (mut segments, mut result) = (self.fetch_segments(log, range.start).await?, Ok(()));
        while result.is_ok() && !segments.fills_page() && segments.get_key().end < range.end {
            let next = self.fetch_segments(log, segments.get_key().end).await;
            result = next.map(|next| segments.append(next));
        }
        let data = self.data.clone();
        spawn_blocking(move || data.insert_segments(segments)).await??;
        result
    }

    /// Asks one peer first, because it usually has the data, and then several at a time.
    pub async fn fetch_segments(
        &self,
        log: LogId,
        start: u64,
    ) -> Result<VerifiedSegments, DownloadError> {
        if let Ok(proved) = timeout(REPLICA_TIMEOUT, self.replica.read_segments(log, start)).await
            && let Some(segments) = verify_segments(log, start, proved).await
        {
            return Ok(segments);
        }
        let mut peers = self.peers.borrow().clone();
        peers.retain(|peer| peer.address != self.own_address);
        peers.shuffle(&mut rand::rng());
        for group in [Vec::from_iter(peers.pop()), peers] {
            let requests =
                futures::stream::iter(group).map(|it| self.fetch_from_peer(it, log, start));
            let mut responses = requests.buffer_unordered(CONCURRENT_PEERS);
            while let Some(response) = responses.next().await {
                if let Some(segments) = response {
                    return Ok(segments);
                }
            }
        }
        Err(DownloadError::Unavailable { log_root: log.root, index: start })
    }

    async fn fetch_from_peer(
        &self,
        peer: Peer,
        log: LogId,
        start: u64,
    ) -> Option<VerifiedSegments> {
        let query = SegmentQuery { log_root: log.root, segment_count: log.segment_count, start };
        let client = self.clients.get_client(peer.address);
        for path in [REPLICA_SEGMENTS_PATH, GUARD_SEGMENTS_PATH] {
            let request = client.get(format!("{}{path}", peer.url.trim_end_matches('/')));
            if let Ok(proved) =
                self.reader.fetch_page(request.query(&query), MAX_RESPONSE_BYTES).await
                && let Some(segments) = verify_segments(log, start, proved).await
            {
                return Some(segments);
            }
        }
        None
    }
}

async fn verify_segments(
    log: LogId,
    start: u64,
    proved: Vec<ProvedSegment>,
) -> Option<VerifiedSegments> {
    spawn_blocking(move || VerifiedSegments::verify(log, start, proved)).await.ok()?
}
