//! Makes the block of a receipt durable on the cosigning watchers, before a client gets the receipt.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{ApiError, CertificateSender, ErrorCode};
use tovana_ledger::Queries;
use tovana_protocol::{Address, CertifiedHeader, Header, Receipt, SideHeight};

use crate::sync::{Peers, SyncError, commit_proposals};
use crate::{Replica, run_blocking};

/// How long a posted certificate waits for the follower, before each attempt to decode its blocks.
const FOLLOWER_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(400)];
const LOG_SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// The key is a watcher, and the number of rollbacks, after each of which heights repeat.
#[derive(Default)]
pub struct CertificateSenders(Mutex<HashMap<(Address, u64), Arc<CertificateSender>>>);

impl CertificateSenders {
    fn select_senders(
        &self,
        peers: &Peers,
        watchers: &[Address],
        excluded: &[Address],
        rollback_count: u64,
    ) -> Vec<Arc<CertificateSender>> {
        let mut senders = self.0.lock();
        senders
            .retain(|(watcher, count), _| *count == rollback_count && watchers.contains(watcher));
        for &watcher in watchers.iter().filter(|it| **it != peers.get_own_address()) {
            senders.entry((watcher, rollback_count)).or_insert_with(|| {
                let peers = peers.clone();
                CertificateSender::new(move |certified| {
                    let peers = peers.clone();
                    async move { peers.submit_certificate(watcher, &certified).await }
                })
            });
        }
        let selected = senders.iter().filter(|((watcher, _), _)| !excluded.contains(watcher));
        selected.map(|(_, sender)| Arc::clone(sender)).collect()
    }
}

impl Replica {
    /// Returns once each cosigning watcher with a live lease has synced the block of `certified`, or
    /// is known to fail. It skips the `excluded` ones.
    pub(super) async fn post_certificate(&self, certified: &CertifiedHeader, excluded: &[Address]) {
        let view = self.get_view();
        let roster = view.state.get_roster(view.state.get_imported_height());
        drop(view);
        let watchers = roster.map(|roster| roster.live_watchers).unwrap_or_default();
        let rollback_count = self.chain.metrics.rollbacks.get();
        let senders = self.certificate_senders.select_senders(
            &self.peers,
            &watchers,
            excluded,
            rollback_count,
        );
        let certified = Arc::new(certified.clone());
        let posts = join_all(senders.iter().map(|sender| sender.send_certificate(&certified)));
        tokio::join!(posts, self.sync_watcher_log(certified.header.segment_count));
    }

    pub(super) async fn release_receipt(&self, receipt: Receipt) -> ApiResult<Receipt> {
        self.post_certificate(&receipt.certified_header, &[]).await;
        Ok(Json(receipt))
    }

    /// Returns `false` if the first `segment_count` segments are not durable in time. An operator
    /// does not wait, because its commits would queue behind syncs that anyone can request.
    async fn sync_watcher_log(&self, segment_count: u64) -> bool {
        self.peers.is_operator()
            || timeout(LOG_SYNC_TIMEOUT, self.chain.sync_segments(segment_count)).await.is_ok()
    }
}

pub async fn submit_certificate(
    State(replica): State<Replica>,
    Json(certified): Json<CertifiedHeader>,
) -> ApiResult<SideHeight> {
    let Header { height, epoch, log_root, segment_count, .. } = certified.header;
    // Every receipt leads to this request, and following costs less than decoding shards.
    for delay in FOLLOWER_DELAYS {
        let has_block = replica.wait_for_view(|view| view.header.segment_count >= segment_count);
        if timeout(delay, has_block).await.is_err() && epoch == replica.get_view().epoch {
            commit_proposals(&replica.chain, certified.clone()).await.map_err(
                |error| match error {
                    SyncError::Store(error) => error.into(),
                    SyncError::Certificate(_) => ApiError::new(ErrorCode::InvalidSignature, error),
                    _ => ApiError::new(ErrorCode::Unavailable, error),
                },
            )?;
        }
    }
    let (head_height, reader) = (replica.get_view().header.height, replica.clone());
    let message = if !run_blocking(move || reader.follows_log(log_root, segment_count)).await? {
        format!("this node lacks the block at height {height}, or one before it")
    } else if !replica.sync_watcher_log(segment_count).await {
        format!("the block at height {height} was not synced within {LOG_SYNC_TIMEOUT:?}")
    } else {
        return Ok(Json(head_height));
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}
