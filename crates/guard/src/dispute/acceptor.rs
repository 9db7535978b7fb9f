//! The claimant's side of channel setup.

use std::sync::Arc;

use anyhow::{Context as _, ensure};
use tokio::sync::Semaphore;
use tovana_bridge::Reject;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, Offer, derive_labels};
use tovana_protocol::{Address, Member, Signature, VaultIndex};

use super::chain_view::ChainView;
use super::games::build_statement;
use super::messages::{ConfirmChannel, OpenChannel, RejectPage, SignRejects};
use super::prefetcher::get_next_vault_index;
use super::records::{AcceptedChannel, ChannelReceipt, MAX_CHANNEL_AGE_BLOCKS};
use super::roles::{find_role, get_member};
use crate::{Guard, Service, peer};
use tovana_transport::run_blocking;

/// A challenger's ledger may be ahead of the claimant's by this many pages of vaults.
const MAX_PAGES_AHEAD: u32 = 8;

pub fn build_service(guard: &Guard) -> Service {
    // Compiling a channel takes a core and tens of megabytes. One at a time also makes the
    // check of a challenger's channel count atomic.
    let permits = Arc::new(Semaphore::new(1));
    let open_permits = permits.clone();
    let routes = peer::route(guard, move |guard, _, request| {
        open_channel(guard, open_permits.clone(), request)
    })
    .merge(peer::route(guard, move |guard, _, request| {
        confirm_channel(guard, permits.clone(), request)
    }))
    .merge(peer::route(guard, sign_rejects));
    Service::from_routes("channel-acceptor", routes)
}

/// Checks an offer as `claimant` must.
pub async fn verify_offer(guard: &Guard, claimant: &Member, offer: &Offer) -> anyhow::Result<()> {
    let (challenger, offered) = (offer.terms.bond.challenger, &offer.terms.statement);
    find_role(guard, &challenger)
        .with_context(|| format!("challenger {challenger} has neither a stake nor a bond"))?;
    let age_blocks = guard.base.get_finalized_height().count_blocks_since(offered.start_height);
    ensure!(age_blocks < MAX_CHANNEL_AGE_BLOCKS, "start_height is {age_blocks} blocks old");
    let expected =
        build_statement(guard, offered.start_height, offered.channel_root, claimant.claim_root)
            .await?;
    offer.verify(&guard.network_id, &guard.genesis.parameters, &expected, claimant.claim_key)?;
    Ok(())
}

async fn open_channel(
    guard: Guard,
    permits: Arc<Semaphore>,
    OpenChannel { offer }: OpenChannel,
) -> anyhow::Result<Acceptance> {
    verify_offer(&guard, &get_member(&guard, &guard.keys.get_address())?, &offer).await?;
    let permit = permits.acquire_owned().await?;
    run_blocking(&guard, move |guard| {
        let _permit = permit;
        Ok(Acceptance::sign(&offer, &guard.keys)?.0)
    })
    .await
}

async fn confirm_channel(
    guard: Guard,
    permits: Arc<Semaphore>,
    request: ConfirmChannel,
) -> anyhow::Result<ChannelReceipt> {
    let member = get_member(&guard, &guard.keys.get_address())?;
    verify_offer(&guard, &member, &request.offer).await?;
    let permit = permits.acquire_owned().await?;
    run_blocking(&guard, move |guard| {
        let _permit = permit;
        Ok(store_channel(guard, &member, request)?.sign_receipt(&guard.network_id, &guard.keys))
    })
    .await
}

/// A challenger at its limit gets one of its existing channels. To a signer that relays the call,
/// that is proof that the claimant has not refused.
fn store_channel(
    guard: &Guard,
    claimant: &Member,
    request: ConfirmChannel,
) -> anyhow::Result<AcceptedChannel> {
    let (kind, offer) = (request.kind, &request.offer);
    if let Some(accepted) = guard.channels.get_accepted(&offer.compute_id()) {
        return Ok(accepted.as_ref().clone());
    }
    let (chain, challenger) = (ChainView::new(guard), offer.terms.bond.challenger);
    let mut siblings = Vec::new();
    for accepted in guard.channels.list_accepted() {
        let channel = &accepted.channel;
        if (channel.get_challenger(), channel.kind) == (challenger, kind)
            && (chain.is_live(channel)? || chain.is_in_play(channel)?)
        {
            siblings.push(accepted);
        }
    }
    let role = find_role(guard, &challenger);
    let limit = role.map_or(0, |role| role.get_channel_limit(claimant.role, kind));
    ensure!(limit > 0, "challenger {challenger} may hold no {kind:?} channel against this node");
    if let Some(accepted) = siblings.get(limit - 1) {
        return Ok(accepted.as_ref().clone());
    }
    let graph = Graph::compile(offer, derive_labels(&guard.keys, offer).compute_hashes())?;
    let accepted = request.verify(&guard.network_id, claimant.address, &graph)?;
    guard.channels.insert_accepted(accepted.clone())?;
    tracing::debug!(channel = %accepted.channel.id, %challenger, ?kind, "accepted a channel");
    Ok(accepted)
}

/// Signs only for a channel that this node verified. A Reject for any other tree would let that
/// tree's owner void a true claim without winning a game.
async fn sign_rejects(
    guard: Guard,
    _: Address,
    SignRejects { reject_root, page }: SignRejects,
) -> anyhow::Result<Vec<Signature>> {
    let mut channels = guard.channels.list_accepted().into_iter();
    let accepted = channels
        .find(|accepted| accepted.channel.reject_root == reject_root)
        .with_context(|| format!("no channel has reject root {reject_root}"))?;
    ensure!(ChainView::new(&guard).is_live(&accepted.channel)?, "the channel is used or too old");
    let last_page = RejectPage::from_index(get_next_vault_index(&guard)).0 + MAX_PAGES_AHEAD;
    ensure!(page.0 <= last_page, "page {} is beyond page {last_page}", page.0);
    run_blocking(&guard, move |guard| {
        let claim_tree = accepted.channel.offer.terms.get_claim_tree();
        let reject_tree = accepted.channel.get_reject_tree();
        let build_reject = |index| Reject::new(&claim_tree, &reject_tree, VaultIndex(index));
        let rejects = page.get_indexes().map_while(build_reject);
        Ok(rejects.map(|reject| reject.presign(&guard.keys.claim)).collect())
    })
    .await
}
