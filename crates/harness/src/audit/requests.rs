//! The audit's requests to one node.

use tovana_client::api::{ErrorCode, HistoryQuery, MAX_PAGE_ENTRIES, route};
use tovana_client::{Client, NodeClient, NodeError};
use tovana_protocol::{
    InclusionProof, MAX_SEGMENT_OPERATIONS, Member, Operation, OperationId, SignedAction,
};

use super::CATCH_UP_TIMEOUT;
use crate::wait::wait_until;

/// A node that has just taken a snapshot still downloads and indexes the log before it.
pub(super) async fn wait_for_history(node: &NodeClient) -> anyhow::Result<()> {
    let (entry, query) = (node.get_entry(), HistoryQuery { before: None, limit: Some(1) });
    wait_until(&format!("{} serves its history", entry.api_url), CATCH_UP_TIMEOUT, async || {
        node.call(&route::LIST_HISTORY, &[&entry.address], &query).await?;
        Ok(true)
    })
    .await
}

/// Returns the position at which a certified state root holds the operation.
pub(super) async fn prove_position(
    client: Client,
    node: NodeClient,
    id: OperationId,
    has_stopped: bool,
) -> anyhow::Result<Option<(u64, u64)>> {
    let get_position =
        |proof: &InclusionProof| (proof.segment_proof.leaf_index, proof.operation_proof.leaf_index);
    if has_stopped {
        // No state root will ever follow the last block, so the certified log has to do.
        let receipt = client.restrict_to_watchers()?.get_receipt(id).await?;
        return Ok(receipt.map(|receipt| get_position(&receipt.proof)));
    }
    let Some(proof) = allow_missing(node.call(&route::GET_STATE_PROOF, &[&id], &()).await)? else {
        return Ok(None);
    };
    client.verify_header(&node, &proof.certified_header).await?;
    let is_valid = client.get_verifier().verify_state_proof(id, &proof).is_ok();
    Ok(is_valid.then(|| get_position(&proof.proof)))
}

/// Returns each action of `member`, with the index of its segment.
pub(super) async fn list_actions(
    node: &NodeClient,
    member: &Member,
) -> anyhow::Result<Vec<(SignedAction, u64)>> {
    let mut actions = Vec::new();
    let mut query = HistoryQuery { before: None, limit: Some(MAX_PAGE_ENTRIES) };
    loop {
        let page = node.call(&route::LIST_HISTORY, &[&member.address], &query).await?;
        actions.extend(page.entries.into_iter().filter_map(|entry| match entry.operation {
            Operation::Signed(signed) if signed.sender == member.address => {
                Some((signed, entry.position / MAX_SEGMENT_OPERATIONS as u64))
            }
            _ => None,
        }));
        query.before = page.next_before;
        if query.before.is_none() {
            return Ok(actions);
        }
    }
}

pub(super) fn allow_missing<T>(result: Result<T, NodeError>) -> Result<Option<T>, NodeError> {
    match result {
        Err(NodeError::Refused(error)) if error.code == ErrorCode::NotFound => Ok(None),
        result => result.map(Some),
    }
}
