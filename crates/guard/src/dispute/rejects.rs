//! After a won game: rejects each false claim of the loser, past or future.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tovana_bridge::{Reject, compute_claim_txid};
use tovana_dispute::{FalseClaim, Inclusion, Rejecter};
use tovana_protocol::base::Tag;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Signature, VaultIndex};

use super::chain_view::ChainView;
use super::games::submit_moves;
use super::prefetcher::get_prefetched_signature;
use super::records::HeldChannel;
use crate::Guard;
use crate::peer::{self, PeerRequest};
use tovana_transport::run_blocking;

const CLAIM_OUTPUT_COUNT: usize = 3;
const MAX_FETCHED_SIGNATURES: usize = 8_192;
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks any node for Reject signatures that it has. Only the channel's challenger can use them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FetchRejects {
    claimant: Address,
    reject_tree: FanOutTree,
    indexes: Vec<VaultIndex>,
}

impl PeerRequest for FetchRejects {
    const NAME: &str = "fetch-rejects";
    const ALLOWS_STRANGERS: bool = true;
    type Response = Vec<Option<Signature>>;
}

pub fn build_routes(guard: &Guard) -> Router {
    peer::route(guard, async |guard: Guard, _, request: FetchRejects| {
        let FetchRejects { claimant, reject_tree, indexes } = request;
        let count = indexes.len();
        anyhow::ensure!(count <= MAX_FETCHED_SIGNATURES, "{count} indexes exceed the limit");
        run_blocking(&guard, move |guard| {
            indexes
                .iter()
                .map(|index| find_signature(guard, &claimant, &reject_tree, *index))
                .collect()
        })
        .await
    })
}

/// Counts the Rejects that a won game will need into the fee reserve. Runs until it is dropped.
pub async fn forecast_rejects(
    guard: &Guard,
    held: &HeldChannel,
    mut start_height: BaseHeight,
) -> anyhow::Result<Infallible> {
    let mut forecast = guard.broadcaster.start_forecast();
    loop {
        forecast.add_transactions(scan_false_claims(guard, held, &mut start_height).await?.len());
    }
}

/// Waits for settlement to reach `start_height`, returns the claimant's false claims from there
/// on, and advances it.
async fn scan_false_claims(
    guard: &Guard,
    held: &HeldChannel,
    start_height: &mut BaseHeight,
) -> anyhow::Result<Vec<FalseClaim>> {
    let view = guard.settlement.wait_for_height(*start_height).await;
    let heights = std::mem::replace(start_height, view.height.next()).0..=view.height.0;
    let tree = held.channel.offer.terms.get_claim_tree();
    let to_false_claim = move |(Inclusion { txid, height }, tag)| {
        let Tag::Claim { claim_root, vault_index } = tag else { return None };
        let is_false = claim_root == tree.root
            && compute_claim_txid(&tree, vault_index) == Some(txid)
            && view.get_claim_verdict(&claim_root, vault_index) != Some(true);
        is_false.then_some(FalseClaim { txid, vault_index, height, reject_signature: None })
    };
    run_blocking(guard, move |guard| {
        let claims = ChainView::new(guard).scan_tags(heights, CLAIM_OUTPUT_COUNT)?;
        Ok(claims.into_iter().filter_map(to_false_claim).collect())
    })
    .await
}

/// Runs for as long as the node does. A restart scans from the first false claim again.
pub async fn reject_false_claims(
    guard: &Guard,
    held: &Arc<HeldChannel>,
    first_claim_height: BaseHeight,
) -> anyhow::Result<()> {
    let mut start_height = first_claim_height;
    let (mut unsigned_claims, mut retry_height) = (Vec::new(), first_claim_height);
    loop {
        let mut claims = scan_false_claims(guard, held, &mut start_height).await?;
        // A signature may yet arrive from a peer that is down, so look again now and then.
        let parameters = &guard.genesis.parameters;
        if start_height >= retry_height {
            retry_height = start_height.add_blocks(parameters.select_timeout);
            claims.extend(unsigned_claims.drain(..).filter(|claim: &FalseClaim| {
                start_height.count_blocks_since(claim.height) < parameters.claim_timeout
            }));
        }
        if claims.is_empty() {
            continue;
        }
        let claims = submit_rejects(guard, held, claims).await?;
        if !claims.is_empty() {
            let (claimant, claim_count) = (held.claimant, claims.len());
            tracing::warn!(%claimant, claim_count, "claims wait: no node has their Reject signatures");
        }
        unsigned_claims.extend(claims);
    }
}

/// Returns the claims for which no node has a signature. Those with a local signature go out
/// first, so that they never wait for a peer.
async fn submit_rejects(
    guard: &Guard,
    held: &Arc<HeldChannel>,
    mut claims: Vec<FalseClaim>,
) -> anyhow::Result<Vec<FalseClaim>> {
    let record = held.clone();
    let claims = run_blocking(guard, move |guard| {
        let tree = record.channel.get_reject_tree();
        for claim in &mut claims {
            claim.reject_signature =
                find_signature(guard, &record.claimant, &tree, claim.vault_index)?;
        }
        Ok(claims)
    })
    .await?;
    let mut unsigned_claims = submit_plan(guard, held, claims).await?;
    for claims in unsigned_claims.chunks_mut(MAX_FETCHED_SIGNATURES) {
        fetch_signatures(guard, held, claims).await;
    }
    submit_plan(guard, held, unsigned_claims).await
}

async fn submit_plan(
    guard: &Guard,
    held: &HeldChannel,
    claims: Vec<FalseClaim>,
) -> anyhow::Result<Vec<FalseClaim>> {
    let rejecter = Rejecter::new(
        held.channel.offer.terms.get_claim_tree(),
        held.channel.get_reject_tree(),
        held.derive_seed(&guard.keys).derive_key(),
        guard.genesis.parameters.claim_timeout,
    );
    let plan =
        run_blocking(
            guard,
            move |guard| Ok(rejecter.plan_rejects(&ChainView::new(guard), claims)?),
        )
        .await?;
    if !plan.moves.is_empty() {
        let transaction_count = plan.moves.len();
        tracing::info!(claimant = %held.claimant, transaction_count, "rejecting false claims");
        submit_moves(guard, plan.moves).await?;
    }
    Ok(plan.unsigned_claims)
}

fn find_signature(
    guard: &Guard,
    claimant: &Address,
    reject_tree: &FanOutTree,
    index: VaultIndex,
) -> anyhow::Result<Option<Signature>> {
    match get_prefetched_signature(guard, reject_tree, index)? {
        Some(signature) => Ok(Some(signature)),
        None => Ok(guard.graphs.get_reject_signature(claimant, reject_tree, index)?),
    }
}

/// Gives each of `claims` the first valid signature that a peer returns.
async fn fetch_signatures(guard: &Guard, held: &HeldChannel, claims: &mut [FalseClaim]) {
    let claim_tree = held.channel.offer.terms.get_claim_tree();
    let reject_tree = held.channel.get_reject_tree();
    let indexes = claims.iter().map(|claim| claim.vault_index).collect();
    let request = &FetchRejects { claimant: held.claimant, reject_tree, indexes };
    let call = async |peer| guard.peers.call(&peer, request, FETCH_TIMEOUT).await;
    let mut responses: FuturesUnordered<_> =
        guard.peers.list_addresses().into_iter().map(call).collect();
    let mut found = HashMap::new();
    while found.len() < claims.len()
        && let Some(response) = responses.next().await
    {
        for (index, signature) in request.indexes.iter().zip(response.unwrap_or_default()) {
            if let Some(signature) = signature
                && !found.contains_key(index)
                && let Some(reject) = Reject::new(&claim_tree, &reject_tree, *index)
                && reject.verify_signature(&signature)
            {
                found.insert(*index, signature);
            }
        }
    }
    for claim in claims {
        claim.reject_signature = found.get(&claim.vault_index).copied();
    }
}
