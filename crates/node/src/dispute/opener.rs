//! Keeps a channel against each claimant, and replaces it when it is lent, used or old.
//!
//! A channel starts as a plan: a final root output, and the nonce of its seed. The plan is stored
//! first, so a restart makes the same offer again and uses up none of the claimant's limit.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Semaphore;
use tovana_chain::{Broadcast, Outcome};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_dispute::setup::{ChannelSeed, Confirmation, Offer};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::{Address, Amount, BaseHeight, Digest, Member};
use tovana_storage::Table;

use super::calls;
use super::chain_view::ChainView;
use super::games::build_statement;
use super::lender::is_lent;
use super::messages::ConfirmChannel;
use super::records::{Channel, ChannelKind, HeldChannel, REPLACEMENT_AGE_BLOCKS, SeedSource};
use super::roles::{ChallengerRole, find_role, list_targets};
use super::tasks::{TaskSet, retry_with_backoff};
use crate::blocking::run_blocking;
use crate::{Context, Service};

/// By nonce.
const PLANS: Table<Digest, Plan> = Table::new("dispute_channel_plans");

/// Bounds the memory of acceptances in flight. Spares have their own permits, so that they never
/// hold up the channels that deposits wait for.
const MAX_CONCURRENT_SETUPS: [usize; 2] = [16, 2];

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Plan {
    claimant: Member,
    kind: ChannelKind,
    root: OutPoint,
    start_height: BaseHeight,
}

pub fn build_service(context: &Context) -> Service {
    let help = "Claimants against which this node should have a channel, and has none";
    let gauge = context.metrics.register_gauge("dispute_uncovered_claimants", help);
    Service::from_task("channel-opener", move |context| maintain_channels(context, gauge.clone()))
}

async fn maintain_channels(context: Context, uncovered_count: Gauge) -> anyhow::Result<()> {
    context.channels.wait_until_recovered().await;
    let permits = Arc::new(MAX_CONCURRENT_SETUPS.map(Semaphore::new));
    let mut setups = TaskSet::new();
    let mut heights = context.base.subscribe();
    loop {
        setups.reap_tasks("channel setup");
        // A plan is removed after its channel is stored, so reading plans first misses neither.
        let plans = context.database.list(PLANS)?;
        let mut missing = list_missing_channels(&context)?;
        let primaries = missing.iter().filter(|(_, kind)| *kind == ChannelKind::Primary);
        uncovered_count.set(primaries.count() as i64);
        for (nonce, plan) in plans {
            missing.retain(|(member, kind)| (member, *kind) != (&plan.claimant, plan.kind));
            let (context, permits) = (context.clone(), permits.clone());
            setups.start(nonce, async move {
                let permits = &permits[plan.kind as usize];
                let attempt = || open_channel(&context, permits, nonce, &plan);
                retry_with_backoff("channel setup", attempt).await;
                Ok(())
            });
        }
        if missing.is_empty() {
            heights.changed().await?;
        } else {
            plan_channels(&context, missing).await?;
        }
    }
}

fn list_missing_channels(context: &Context) -> anyhow::Result<Vec<(Member, ChannelKind)>> {
    let Some(role) = find_role(context, &context.keys.get_address()) else {
        return Ok(Vec::new());
    };
    // A channel counts as used only once settlement has judged the claims before its Challenge.
    // Otherwise a node that is catching up would open another against the same cheater.
    let mut chain = ChainView::new(context);
    chain.height = chain.height.min(context.settlement.get_view().height);
    let mut usable = HashSet::<(Address, ChannelKind)>::new();
    for held in context.channels.list_held() {
        let channel = &held.channel;
        if chain.height.count_blocks_since(channel.get_start_height()) < REPLACEMENT_AGE_BLOCKS
            && chain.is_live(channel)?
            && !(channel.kind == ChannelKind::Spare && is_lent(context, &channel.id)?)
        {
            usable.insert((held.claimant, channel.kind));
        }
    }
    let kinds: &[_] = match role {
        ChallengerRole::CosigningWatcher => &[ChannelKind::Primary, ChannelKind::Spare],
        ChallengerRole::Operator | ChallengerRole::StandingWatcher => &[ChannelKind::Primary],
    };
    let targets = list_targets(context, role);
    Ok(kinds
        .iter()
        .flat_map(|kind| targets.iter().map(|member| (member.clone(), *kind)))
        .filter(|(member, kind)| !usable.contains(&(member.address, *kind)))
        .collect())
}

/// Creates all the roots in one base transaction. A root must be final before any Reject relies
/// on it, because a channel whose root never confirms cannot be used.
async fn plan_channels(
    context: &Context,
    channels: Vec<(Member, ChannelKind)>,
) -> anyhow::Result<()> {
    let nonces: Vec<_> = channels.iter().map(|_| Digest(rand::random())).collect();
    let build_root = |nonce| {
        let key = ChannelSeed::derive(&context.keys, nonce).derive_key();
        TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin()
    };
    let funded = context.broadcaster.fund(nonces.iter().map(build_root).collect()).await?;
    let txid = funded.transaction.compute_txid();
    let broadcast =
        Broadcast::new(funded.transaction).with_anchor(funded.change_vout, context.keys.payout);
    context.broadcaster.submit(vec![broadcast]).await?;
    let outcome = context.broadcaster.wait_for_outcome(txid).await;
    ensure!(matches!(outcome, Outcome::Finalized(_)), "root transaction {txid} was conflicted");

    let start_height = context.settlement.get_view().height;
    run_blocking(context, move |context| {
        Ok(context.database.write(|batch| {
            (0..).zip(nonces).zip(channels).try_for_each(|((vout, nonce), (claimant, kind))| {
                let root = OutPoint { txid: txid.to_protocol(), vout };
                batch.put(PLANS, &nonce, &Plan { claimant, kind, root, start_height })
            })
        })?)
    })
    .await
}

async fn open_channel(
    context: &Context,
    permits: &Semaphore,
    nonce: Digest,
    plan: &Plan,
) -> anyhow::Result<()> {
    let _permit = permits.acquire().await?;
    let Plan { ref claimant, kind, root, start_height } = *plan;
    let seed = ChannelSeed::derive(&context.keys, &nonce);
    let offer = Offer::new(
        &context.network_id,
        &context.genesis.parameters,
        build_statement(context, start_height, root, claimant.claim_root).await?,
        claimant.claim_key,
        &context.keys.identity,
        &seed,
    )?;
    let claimant = claimant.address;
    let (acceptance, graph) = calls::open_channel(context, claimant, &offer).await?;
    let channel = Channel::new(kind, offer.clone(), &graph);
    let confirmation =
        run_blocking(context, move |_| Ok(Confirmation::sign(&graph, &seed))).await?;
    let terms = channel.build_receipt_terms(claimant);
    let signature = terms.sign(&context.network_id, &context.keys);
    let request = ConfirmChannel { kind, offer, confirmation, signature };
    let receipt = calls::confirm_channel(context, claimant, request).await?;
    ensure!(receipt.terms == terms, "claimant {claimant} allows this node no more channels");
    run_blocking(context, move |context| {
        tracing::debug!(channel = %channel.id, %claimant, ?kind, "opened a channel");
        let seed_source = SeedSource::Derived { nonce };
        let held = HeldChannel { channel, claimant, receipt, seed_source };
        context.channels.insert_held(held, &acceptance)?;
        Ok(context.database.remove(PLANS, &nonce)?)
    })
    .await
}
