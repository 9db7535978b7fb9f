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
use crate::blocking::run_blocking;
use crate::{Context, Service, peer};

/// A challenger's ledger may be ahead of the claimant's by this many pages of vaults.
const MAX_PAGES_AHEAD: u32 = 8;

pub fn build_service(context: &Context) -> Service {
    // Compiling a channel takes a core and tens of megabytes. One at a time also makes the
    // check of a challenger's channel count atomic.
    let permits = Arc::new(Semaphore::new(1));
    let open_permits = permits.clone();
    let routes = peer::route(context, move |context, _, request| {
        open_channel(context, open_permits.clone(), request)
    })
    .merge(peer::route(context, move |context, _, request| {
        confirm_channel(context, permits.clone(), request)
    }))
    .merge(peer::route(context, sign_rejects));
    Service::from_routes("channel-acceptor", routes)
}

/// Checks an offer as `claimant` must.
pub async fn verify_offer(
    context: &Context,
    claimant: &Member,
    offer: &Offer,
) -> anyhow::Result<()> {
    let (challenger, offered) = (offer.terms.bond.challenger, &offer.terms.statement);
    find_role(context, &challenger)
        .with_context(|| format!("challenger {challenger} has neither a stake nor a bond"))?;
    let age_blocks = context.base.get_finalized_height().count_blocks_since(offered.start_height);
    ensure!(age_blocks < MAX_CHANNEL_AGE_BLOCKS, "start_height is {age_blocks} blocks old");
    let expected =
        build_statement(context, offered.start_height, offered.channel_root, claimant.claim_root)
            .await?;
    offer.verify(
        &context.network_id,
        &context.genesis.parameters,
        &expected,
        claimant.claim_key,
    )?;
    Ok(())
}

async fn open_channel(
    context: Context,
    permits: Arc<Semaphore>,
    OpenChannel { offer }: OpenChannel,
) -> anyhow::Result<Acceptance> {
    verify_offer(&context, &get_member(&context, &context.keys.get_address())?, &offer).await?;
    let permit = permits.acquire_owned().await?;
    run_blocking(&context, move |context| {
        let _permit = permit;
        Ok(Acceptance::sign(&offer, &context.keys)?.0)
    })
    .await
}

async fn confirm_channel(
    context: Context,
    permits: Arc<Semaphore>,
    request: ConfirmChannel,
) -> anyhow::Result<ChannelReceipt> {
    let member = get_member(&context, &context.keys.get_address())?;
    verify_offer(&context, &member, &request.offer).await?;
    let permit = permits.acquire_owned().await?;
    run_blocking(&context, move |context| {
        let _permit = permit;
        Ok(store_channel(context, &member, request)?
            .sign_receipt(&context.network_id, &context.keys))
    })
    .await
}

/// A challenger at its limit gets one of its existing channels. To a signer that relays the call,
/// that is proof that the claimant has not refused.
fn store_channel(
    context: &Context,
    claimant: &Member,
    request: ConfirmChannel,
) -> anyhow::Result<AcceptedChannel> {
    let (kind, offer) = (request.kind, &request.offer);
    if let Some(accepted) = context.channels.get_accepted(&offer.compute_id()) {
        return Ok(accepted.as_ref().clone());
    }
    let (chain, challenger) = (ChainView::new(context), offer.terms.bond.challenger);
    let mut siblings = Vec::new();
    for accepted in context.channels.list_accepted() {
        let channel = &accepted.channel;
        if (channel.get_challenger(), channel.kind) == (challenger, kind)
            && (chain.is_live(channel)? || chain.is_in_play(channel)?)
        {
            siblings.push(accepted);
        }
    }
    let role = find_role(context, &challenger);
    let limit = role.map_or(0, |role| role.get_channel_limit(claimant.role, kind));
    ensure!(limit > 0, "challenger {challenger} may hold no {kind:?} channel against this node");
    if let Some(accepted) = siblings.get(limit - 1) {
        return Ok(accepted.as_ref().clone());
    }
    let graph = Graph::compile(offer, derive_labels(&context.keys, offer).compute_hashes())?;
    let accepted = request.verify(&context.network_id, claimant.address, &graph)?;
    context.channels.insert_accepted(accepted.clone())?;
    tracing::debug!(channel = %accepted.channel.id, %challenger, ?kind, "accepted a channel");
    Ok(accepted)
}

/// Signs only for a channel that this node verified. A Reject for any other tree would let that
/// tree's owner void a true claim without winning a game.
async fn sign_rejects(
    context: Context,
    _: Address,
    SignRejects { reject_root, page }: SignRejects,
) -> anyhow::Result<Vec<Signature>> {
    let mut channels = context.channels.list_accepted().into_iter();
    let accepted = channels
        .find(|accepted| accepted.channel.reject_root == reject_root)
        .with_context(|| format!("no channel has reject root {reject_root}"))?;
    ensure!(ChainView::new(&context).is_live(&accepted.channel)?, "the channel is used or too old");
    let last_page = RejectPage::from_index(get_next_vault_index(&context)).0 + MAX_PAGES_AHEAD;
    ensure!(page.0 <= last_page, "page {} is beyond page {last_page}", page.0);
    run_blocking(&context, move |context| {
        let claim_tree = accepted.channel.offer.terms.get_claim_tree();
        let reject_tree = accepted.channel.get_reject_tree();
        let build_reject = |index| Reject::new(&claim_tree, &reject_tree, VaultIndex(index));
        let rejects = page.get_indexes().map_while(build_reject);
        Ok(rejects.map(|reject| reject.presign(&context.keys.claim)).collect())
    })
    .await
}
