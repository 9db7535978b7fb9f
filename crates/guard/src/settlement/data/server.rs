//! Serves stored checkpoint data, which includes forks that no replica follows.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tovana_api::server::Query;
use tovana_protocol::{Digest, encode};
use tovana_settlement::LogId;

use super::{CheckpointData, PAGES, ProvedSegment};

/// [`SegmentQuery`] to `Vec<ProvedSegment>`, which is empty if the node lacks the first one.
pub(super) const GUARD_SEGMENTS_PATH: &str = "/v1/sync/checkpoint-segments";
/// The same, from the log that the node's replica follows.
pub(super) const REPLICA_SEGMENTS_PATH: &str = "/v1/sync/segments";

/// Bounds the memory and the disk reads that strangers take at a time.
static READ_PERMITS: Semaphore = Semaphore::const_new(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SegmentQuery {
    pub log_root: Digest,
    pub segment_count: u64,
    pub start: u64,
}

pub(super) fn build_routes(data: Arc<CheckpointData>) -> Router {
    Router::new().route(GUARD_SEGMENTS_PATH, get(list_segments)).with_state(data)
}

async fn list_segments(
    State(data): State<Arc<CheckpointData>>,
    Query(query): Query<SegmentQuery>,
) -> Vec<u8> {
    let permit = READ_PERMITS.acquire().await;
    let encode_page = move || {
        let _permit = permit;
        encode(&read_segments(&data, query).unwrap_or_default())
    };
    tokio::task::spawn_blocking(encode_page).await.unwrap_or_default()
}

/// Neither evicts settlement's cached pages nor starts a download.
pub(super) fn read_segments(
    data: &CheckpointData,
    query: SegmentQuery,
) -> Option<Vec<ProvedSegment>> {
    let SegmentQuery { log_root, segment_count, start } = query;
    let log = LogId { root: log_root, segment_count };
    let Some(key) = data.find_page(log, start) else {
        let attach_proof =
            |(index, segment)| Some((segment, data.archived.prove_segment(log, index)?));
        return (start..=u64::MAX)
            .zip(data.archived.read_segments(log, start))
            .map(attach_proof)
            .collect();
    };
    let page = data.store.get(PAGES, &key).ok()??;
    let proofs = page.prove_segments(&key);
    Some(page.segments.into_iter().zip(proofs).skip((start - key.start) as usize).collect())
}
