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
use tovana_broadcaster::{Broadcast, Class, Outcome};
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
use crate::{Guard, Service};
use tovana_transport::run_blocking;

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

pub fn build_service(guard: &Guard) -> Service {
    let help = "Claimants against which this node should have a channel, and has none";
    let gauge = guard.metrics.register_gauge("dispute_uncovered_claimants", help);
    Service::from_task("channel-opener", move |guard| maintain_channels(guard, gauge.clone()))
}

async fn maintain_channels(guard: Guard, uncovered_count: Gauge) -> anyhow::Result<()> {
    guard.channels.wait_until_recovered().await;
    let permits = Arc::new(MAX_CONCURRENT_SETUPS.map(Semaphore::new));
    let mut setups = TaskSet::new();
    let mut heights = guard.base.subscribe();
    loop {
        setups.reap_tasks("channel setup");
        // A plan is removed after its channel is stored, so reading plans first misses neither.
        let plans = guard.database.list(PLANS)?;
        let mut missing = list_missing_channels(&guard)?;
        let primaries = missing.iter().filter(|(_, kind)| *kind == ChannelKind::Primary);
        uncovered_count.set(primaries.count() as i64);
        for (nonce, plan) in plans {
            missing.retain(|(member, kind)| (member, *kind) != (&plan.claimant, plan.kind));
            let (guard, permits) = (guard.clone(), permits.clone());
            setups.start(nonce, async move {
                let permits = &permits[plan.kind as usize];
                let attempt = || open_channel(&guard, permits, nonce, &plan);
                retry_with_backoff("channel setup", attempt).await;
                Ok(())
            });
        }
        if missing.is_empty() {
            heights.changed().await?;
        } else {
            plan_channels(&guard, missing).await?;
        }
    }
}

fn list_missing_channels(guard: &Guard) -> anyhow::Result<Vec<(Member, ChannelKind)>> {
    let Some(role) = find_role(guard, &guard.keys.get_address()) else {
        return Ok(Vec::new());
    };
    // A channel counts as used only once settlement has judged the claims before its Challenge.
    // Otherwise a node that is catching up would open another against the same cheater.
    let mut chain = ChainView::new(guard);
    chain.height = chain.height.min(guard.settlement.get_view().height);
    let mut usable = HashSet::<(Address, ChannelKind)>::new();
    for held in guard.channels.list_held() {
        let channel = &held.channel;
        if chain.height.count_blocks_since(channel.get_start_height()) < REPLACEMENT_AGE_BLOCKS
            && chain.is_live(channel)?
            && !(channel.kind == ChannelKind::Spare && is_lent(guard, &channel.id)?)
        {
            usable.insert((held.claimant, channel.kind));
        }
    }
    let kinds: &[_] = match role {
        ChallengerRole::CosigningWatcher => &[ChannelKind::Primary, ChannelKind::Spare],
        ChallengerRole::Operator | ChallengerRole::StandingWatcher => &[ChannelKind::Primary],
    };
    let targets = list_targets(guard, role);
    Ok(kinds
        .iter()
        .flat_map(|kind| targets.iter().map(|member| (member.clone(), *kind)))
        .filter(|(member, kind)| !usable.contains(&(member.address, *kind)))
        .collect())
}

/// Creates all the roots in one base transaction. A root must be final before any Reject relies
/// on it, because a channel whose root never confirms cannot be used.
async fn plan_channels(guard: &Guard, channels: Vec<(Member, ChannelKind)>) -> anyhow::Result<()> {
    let nonces: Vec<_> = channels.iter().map(|_| Digest(rand::random())).collect();
    let build_root = |nonce| {
        let key = ChannelSeed::derive(&guard.keys, nonce).derive_key();
        TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin()
    };
    let funded = guard.broadcaster.fund(nonces.iter().map(build_root).collect()).await?;
    let txid = funded.transaction.compute_txid();
    let broadcast = Broadcast::new(Class::Move, funded.transaction)
        .with_anchor(funded.change_vout, guard.keys.payout);
    guard.broadcaster.submit(vec![broadcast]).await;
    let outcome = guard.broadcaster.wait_for_outcome(txid).await;
    ensure!(matches!(outcome, Outcome::Finalized(_)), "root transaction {txid} was conflicted");

    let start_height = guard.settlement.get_view().height;
    run_blocking(guard, move |guard| {
        Ok(guard.database.write(|batch| {
            (0..).zip(nonces).zip(channels).try_for_each(|((vout, nonce), (claimant, kind))| {
                let root = OutPoint { txid: txid.to_protocol(), vout };
                batch.put(PLANS, &nonce, &Plan { claimant, kind, root, start_height })
            })
        })?)
    })
    .await
}

async fn open_channel(
    guard: &Guard,
    permits: &Semaphore,
    nonce: Digest,
    plan: &Plan,
) -> anyhow::Result<()> {
    let _permit = permits.acquire().await?;
    let Plan { ref claimant, kind, root, start_height } = *plan;
    let seed = ChannelSeed::derive(&guard.keys, &nonce);
    let offer = Offer::new(
        &guard.network_id,
        &guard.genesis.parameters,
        build_statement(guard, start_height, root, claimant.claim_root).await?,
        claimant.claim_key,
        &guard.keys.identity,
        &seed,
    )?;
    let claimant = claimant.address;
    let (acceptance, graph) = calls::open_channel(guard, claimant, &offer).await?;
    let channel = Channel::new(kind, offer.clone(), &graph);
    let confirmation = run_blocking(guard, move |_| Ok(Confirmation::sign(&graph, &seed))).await?;
    let terms = channel.build_receipt_terms(claimant);
    let signature = terms.sign(&guard.network_id, &guard.keys);
    let request = ConfirmChannel { kind, offer, confirmation, signature };
    let receipt = calls::confirm_channel(guard, claimant, request).await?;
    ensure!(receipt.terms == terms, "claimant {claimant} allows this node no more channels");
    run_blocking(guard, move |guard| {
        tracing::debug!(channel = %channel.id, %claimant, ?kind, "opened a channel");
        let seed_source = SeedSource::Derived { nonce };
        let held = HeldChannel { channel, claimant, receipt, seed_source };
        guard.channels.insert_held(held, &acceptance)?;
        Ok(guard.database.remove(PLANS, &nonce)?)
    })
    .await
}
