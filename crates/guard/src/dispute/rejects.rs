//! Finds Reject signatures: in this node's store, and on peers.

use std::collections::HashSet;

use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tovana_dispute::verify_reject_signature;
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Signature, VaultIndex};

use super::fair_queue::build_blocking_route;
use super::messages::CALL_TIMEOUT;
use super::monitor::NodeState;
use super::prefetcher::{get_prefetched_signature, may_be_prefetched};
use crate::Guard;
use crate::peer::PeerRequest;

const MAX_FETCHED_SIGNATURES: usize = 1_024;

/// Asks any node for Reject signatures that it has. Only the channel's challenger can use them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FetchRejects {
    trees: (ClaimTree, FanOutTree),
    indexes: Vec<VaultIndex>,
}

impl PeerRequest for FetchRejects {
    const NAME: &str = "fetch-rejects-v2";
    const ALLOWS_STRANGERS: bool = true;
    type Response = Vec<Option<Signature>>;
    const MAX_BYTES: usize = 128 * MAX_FETCHED_SIGNATURES;
}

pub fn build_routes(guard: &Guard) -> Router {
    build_blocking_route(guard, |guard, _, FetchRejects { trees, indexes }| {
        let count = indexes.len();
        anyhow::ensure!(
            count <= MAX_FETCHED_SIGNATURES,
            "{count} indexes exceed the limit of {MAX_FETCHED_SIGNATURES}"
        );
        // Anyone can name absent records, and each would cost a read of the mirror.
        let read_signature = |index| match may_be_prefetched(&guard.store, &trees.1, index) {
            true => find_signature(guard, trees, index),
            false => find_graph_signature(guard, trees, index),
        };
        Ok(indexes.into_iter().map(read_signature).collect())
    })
}

/// Returns a valid signature from any source that is readable.
pub fn find_signature(
    node: &impl NodeState,
    trees: (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    get_prefetched_signature(node.get_store(), &trees.1, index)
        .unwrap_or_else(|error| log_read_error(index, error))
        .filter(|signature| verify_reject_signature(trees, index, signature))
        .or_else(|| find_graph_signature(node, trees, index))
}

fn find_graph_signature(
    node: &impl NodeState,
    trees @ (claim_tree, reject_tree): (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    let graph = node.get_graphs().get_graph(index);
    let graph = graph.unwrap_or_else(|error| log_read_error(index, error.into()))?;
    // Signing matched the channel by claim tree, whatever address the signer had.
    (graph.proposal.signers.iter().filter(|signer| signer.get_claim_tree() == claim_tree))
        .filter_map(|signer| graph.get_reject_signature(&signer.address, &reject_tree, index))
        .find(|signature| verify_reject_signature(trees, index, signature))
}

fn log_read_error<T>(index: VaultIndex, error: anyhow::Error) -> Option<T> {
    tracing::warn!(%index, "cannot read a Reject signature: {error:#}");
    None
}

/// Passes on the valid signatures of each answer as it arrives, so a silent peer delays none.
pub async fn fetch_signatures(
    guard: &Guard,
    trees: (ClaimTree, FanOutTree),
    indexes: &[VaultIndex],
    receive: impl Fn(Vec<(VaultIndex, Signature)>),
) -> anyhow::Result<()> {
    let mut responses = FuturesUnordered::new();
    for peer in guard.peers.list_addresses() {
        for chunk in indexes.chunks(MAX_FETCHED_SIGNATURES) {
            responses.push(async move {
                let request = FetchRejects { trees, indexes: chunk.to_vec() };
                let signatures = guard.peers.call(&peer, &request, CALL_TIMEOUT).await;
                request.indexes.into_iter().zip(signatures.unwrap_or_default())
            });
        }
    }
    let mut missing_indexes: HashSet<_> = indexes.iter().copied().collect();
    while !missing_indexes.is_empty()
        && let Some(response) = responses.next().await
    {
        let mut signatures: Vec<_> = response
            .filter_map(|(index, signature)| missing_indexes.get(&index).copied().zip(signature))
            .collect();
        let signatures = spawn_blocking(move || {
            signatures.retain(|(index, it)| verify_reject_signature(trees, *index, it));
            signatures
        })
        .await?;
        for (index, _) in &signatures {
            missing_indexes.remove(index);
        }
        if !signatures.is_empty() {
            receive(signatures);
        }
    }
    if let claim_count @ 1.. = missing_indexes.len() {
        tracing::warn!(claim_count, "claims wait: no node has their Reject signatures");
    }
    Ok(())
}
