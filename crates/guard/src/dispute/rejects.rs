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
use tovana_storage::Store;

use super::fair_queue::build_blocking_route;
use super::messages::CALL_TIMEOUT;
use super::monitor::NodeState;
use super::prefetcher::{get_prefetched_signature, may_be_prefetched};
use crate::Guard;
use crate::cosign::GraphStore;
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
        let read_signature = |index| serve_signature(&guard.store, &guard.graphs, trees, index);
        Ok(indexes.into_iter().map(read_signature).collect())
    })
}

/// Anyone can name absent records, and each would cost a read of the mirror.
fn serve_signature(
    store: &Store,
    graphs: &GraphStore,
    trees: (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    (may_be_prefetched(store, &trees.1, index))
        .then(|| find_prefetched_signature(store, trees, index))
        .flatten()
        .or_else(|| find_graph_signature(graphs, trees, index))
}

/// Returns a valid signature from any source that is readable.
pub fn find_signature(
    node: &impl NodeState,
    trees: (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    find_prefetched_signature(node.get_store(), trees, index)
        .or_else(|| find_graph_signature(node.get_graphs(), trees, index))
}

fn find_prefetched_signature(
    store: &Store,
    trees: (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    get_prefetched_signature(store, &trees.1, index)
        .unwrap_or_else(|error| log_read_error(index, error))
        .filter(|signature| verify_reject_signature(trees, index, signature))
}

fn find_graph_signature(
    graphs: &GraphStore,
    trees @ (claim_tree, reject_tree): (ClaimTree, FanOutTree),
    index: VaultIndex,
) -> Option<Signature> {
    let graph = graphs.get_graph(index);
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tovana_protocol::base::{OutPoint, OutputKey, Txid};
    use tovana_protocol::{Address, NetworkId};
    use tovana_storage::{MemoryDisk, MirrorConfig, Scrubber};

    use super::*;
    use crate::dispute::prefetcher::SINGLES;

    /// Only the mirror has the record, and it is corrupt, so a read of it records a fault.
    #[test]
    fn request_for_an_absent_signature_does_not_read_the_mirror() {
        let (primary, mirror) = (MemoryDisk::new(0), MemoryDisk::new(1));
        let owner = (NetworkId([1; 32]), Address([2; 32]));
        let config = MirrorConfig { disk: Arc::new(mirror.clone()), owner, is_mountable: true };
        let store = Store::open(Arc::new(primary.clone()), Some(config));
        let directory = tempfile::tempdir().unwrap();
        let graphs = GraphStore::open(directory.path(), &store).unwrap();
        let mut scrubber = Scrubber::new(store.clone(), 0);
        (0..31).for_each(|_| scrubber.run_tick().unwrap());
        let (root, index) = (OutPoint { txid: Txid([3; 32]), vout: 0 }, VaultIndex(0));
        let tree = FanOutTree { root, key: OutputKey([4; 32]) };
        store.insert(SINGLES, &(root, index), &Signature([0; 64])).unwrap();
        primary.erase();
        let path = mirror.list_files().into_iter().find(|it| it.starts_with("reject-singles"));
        mirror.corrupt_file(&path.unwrap()).unwrap();

        assert_eq!(serve_signature(&store, &graphs, (tree, tree), index), None);
        store.check_redundancy().expect("the request has read the mirror");
        assert_eq!(find_prefetched_signature(&store, (tree, tree), index), None);
        store.check_redundancy().expect_err("the node's own lookup has not read the mirror");
    }
}
