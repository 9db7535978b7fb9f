//! The audit's requests to one node.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use tovana_client::api::route::{self, Route};
use tovana_client::api::{CommitteeQuery, ErrorCode, HistoryQuery, MAX_COMMITTEE_CHANGES};
use tovana_client::{Client, NodeClient, NodeError};
use tovana_protocol::{Committee, OperationId, SideHeight};

use super::CATCH_UP_TIMEOUT;
use crate::wait::{POLL_INTERVAL, wait_for};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_ATTEMPT_COUNT: usize = 8;

/// Repeats a request that fails or hangs, for up to [`CATCH_UP_TIMEOUT`]. The audit only reads.
pub(super) async fn retry_request<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
    mut request: impl FnMut() -> F,
) -> anyhow::Result<T> {
    let attempt = async || timeout(REQUEST_TIMEOUT, request()).await?.map(Some).map_err(Into::into);
    wait_for("a request of the audit succeeds", CATCH_UP_TIMEOUT, attempt).await
}

pub(super) async fn call_node<Request: Serialize, Response: DeserializeOwned>(
    node: &NodeClient,
    route: &Route<Request, Response>,
    request: &Request,
) -> anyhow::Result<Response> {
    retry_request(|| node.call(route, &[], request)).await
}

/// Tells a node that is down from a connection that broke.
pub(super) async fn is_reachable(node: &NodeClient) -> bool {
    let probe = async {
        for _ in 0..PROBE_ATTEMPT_COUNT {
            if node.call(&route::GET_STATUS, &[], &()).await.is_ok() {
                return true;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        false
    };
    timeout(PROBE_TIMEOUT, probe).await.unwrap_or(false)
}

pub(super) async fn get_height(node: &NodeClient) -> anyhow::Result<SideHeight> {
    Ok(call_node(node, &route::GET_STATUS, &()).await?.height)
}

/// A node that has just taken a snapshot still downloads and indexes the log before it.
pub(super) async fn wait_for_history(node: &NodeClient) -> anyhow::Result<()> {
    let (entry, query) = (node.get_entry(), HistoryQuery { before: None, limit: Some(1) });
    let request = async || node.call(&route::LIST_HISTORY, &[&entry.address], &query).await;
    retry_request(request).await.map(drop)
}

/// Returns the position at which a certified state root holds the operation.
pub(super) async fn prove_position(
    client: Client,
    node: NodeClient,
    id: OperationId,
) -> anyhow::Result<Option<(u64, u64)>> {
    let Some(proof) = allow_missing(node.call(&route::GET_STATE_PROOF, &[&id], &()).await)? else {
        return Ok(None);
    };
    client.verify_header(&node, &proof.certified_header).await?;
    let is_valid = client.get_verifier().verify_state_proof(id, &proof).is_ok();
    let path = proof.proof;
    Ok(is_valid.then_some((path.segment_proof.leaf_index, path.operation_proof.leaf_index)))
}

pub(super) async fn list_committees(node: &NodeClient) -> anyhow::Result<Vec<Committee>> {
    let (mut committees, mut query) = (Vec::new(), CommitteeQuery::default());
    loop {
        let changes = call_node(node, &route::LIST_COMMITTEE_CHANGES, &query).await?;
        committees.extend(changes.iter().map(|change| change.next_committee.clone()));
        let Some(last) = changes.get(MAX_COMMITTEE_CHANGES - 1) else { return Ok(committees) };
        query.from_height = last.certified_header.header.height.next();
    }
}

pub(super) fn allow_missing<T>(result: Result<T, NodeError>) -> Result<Option<T>, NodeError> {
    match result {
        Err(NodeError::Refused(error)) if error.code == ErrorCode::NotFound => Ok(None),
        result => result.map(Some),
    }
}
