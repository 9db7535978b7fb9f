//! Commits the block of a certificate that a client posts.
//!
//! A receipt whose custody is the operators' may hold the only certificate for blocks that a
//! watcher has as shards. Wallets of earlier releases post the certificate of every receipt.

use std::time::Duration;

use axum::extract::State;
use tokio::time::timeout;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{ApiError, ErrorCode};
use tovana_protocol::{CertifiedHeader, Header, SideHeight};

use crate::Replica;
use crate::client_pools::LOOKUPS;
use crate::sync::{SyncError, commit_proposals};

/// How long a posted certificate waits for its block, before each attempt to decode the shards.
const COMMIT_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(400)];
const LOG_SYNC_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn submit_certificate(
    State(replica): State<Replica>,
    Json(certified): Json<CertifiedHeader>,
) -> ApiResult<SideHeight> {
    let Header { height, epoch, log_root, segment_count, .. } = certified.header;
    // The block usually arrives by itself, and anyone can make this node verify a certificate.
    for delay in COMMIT_DELAYS {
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
    let message = if !LOOKUPS.run_work(move || reader.follows_log(log_root, segment_count)).await? {
        format!("this node lacks the block at height {height}, or one before it")
    } else if !replica.peers.is_operator()
        && timeout(LOG_SYNC_TIMEOUT, replica.chain.sync_segments(segment_count)).await.is_err()
    {
        format!("the block at height {height} was not synced within {LOG_SYNC_TIMEOUT:?}")
    } else {
        return Ok(Json(head_height));
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}
