//! Challenges each claimant whom this node's own settlement has found guilty.

use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Notify;
use tovana_circuit::Player;
use tovana_dispute::{Challenger, FinalizedChain, Outcome, Selector};
use tovana_protocol::BaseHeight;

use super::chain_view::ChainView;
use super::games::play_moves;
use super::labels::LabelKeeper;
use super::records::{ChannelKind, HeldChannel};
use super::rejects::{forecast_rejects, reject_false_claims};
use super::tasks::TaskSet;
use crate::{Guard, Service};
use tovana_transport::run_blocking;

pub fn build_service(guard: &Guard) -> Service {
    let help = "Channels in which this node is playing against, or rejecting, a guilty claimant";
    let gauge = guard.metrics.register_gauge("dispute_channels_in_use", help);
    Service::from_task("challenger", move |guard| watch_verdicts(guard, gauge.clone()))
}

/// Plays every primary channel against a guilty claimant. There is more than one only around a
/// replacement, when each may hold Reject signatures that the other lacks.
async fn watch_verdicts(guard: Guard, channels_in_use: Gauge) -> anyhow::Result<()> {
    let mut games = TaskSet::new();
    let mut settled_views = guard.settlement.watch_view();
    let mut channel_changes = guard.channels.subscribe();
    loop {
        channels_in_use.set(games.reap_tasks("a dispute") as i64);
        let view = settled_views.borrow_and_update().clone();
        for held in guard.channels.list_held() {
            if (held.channel.kind == ChannelKind::Primary || held.is_borrowed())
                && !games.is_started(&held.channel.id)
                && let Some(height) = view.get_first_false_claim(&held.channel.get_claim_root())
            {
                games.start(held.channel.id, defeat_claimant(guard.clone(), held, height));
            }
        }
        // A channel that a peer restores may be in the middle of a game.
        tokio::select! {
            result = settled_views.changed() => result?,
            result = channel_changes.changed() => result?,
        }
    }
}

async fn defeat_claimant(
    guard: Guard,
    held: Arc<HeldChannel>,
    first_claim_height: BaseHeight,
) -> anyhow::Result<()> {
    let channel = &held.channel;
    let root_spender = ChainView::new(&guard).find_spender(channel.get_root())?;
    if root_spender.is_some_and(|spender| spender.txid != channel.challenge_txid) {
        return Ok(());
    }
    tracing::warn!(claimant = %held.claimant, %first_claim_height, "disputing a false claim");
    if root_spender.is_none() {
        wait_until_caught_up(&guard).await?;
    }
    let deadline = first_claim_height.add_blocks(guard.genesis.parameters.challenge_window);
    let player = Player::new(channel.offer.terms.statement, guard.settlement.get_prover());
    let outcome = tokio::select! {
        outcome = play_challenger(&guard, &held, player, deadline) => outcome?,
        Err(error) = forecast_rejects(&guard, &held, first_claim_height) => return Err(error),
    };
    match outcome {
        Outcome::Forfeited(_) => reject_false_claims(&guard, &held, first_claim_height).await,
        Outcome::Dismissed(dismiss) => {
            tracing::error!(claimant = %held.claimant, txid = %dismiss.txid, "a guilty claimant won");
            Ok(())
        }
    }
}

/// The first Select needs settlement at the height of the Challenge, and the claimant can start
/// its timeout in that same block. A Challenge from further behind would give the channel away.
async fn wait_until_caught_up(guard: &Guard) -> anyhow::Result<()> {
    let max_lag_blocks = guard.genesis.parameters.select_timeout / 2;
    let (mut settled_views, mut is_logged) = (guard.settlement.watch_view(), false);
    loop {
        guard.base.wait_until_synced().await;
        let settled_height = settled_views.borrow_and_update().height;
        let lag_blocks = guard.base.get_finalized_height().count_blocks_since(settled_height);
        if lag_blocks <= max_lag_blocks {
            return Ok(());
        }
        if !std::mem::replace(&mut is_logged, true) {
            tracing::warn!(lag_blocks, "the Challenge waits for settlement");
        }
        settled_views.changed().await?;
    }
}

/// Broadcasts the channel's Challenge, or resumes its game, and plays until it has an outcome.
pub async fn play_challenger(
    guard: &Guard,
    held: &Arc<HeldChannel>,
    selector: impl Selector + Send + 'static,
    challenge_deadline: BaseHeight,
) -> anyhow::Result<Outcome> {
    let (record, wakeup) = (held.clone(), Arc::new(Notify::new()));
    let keeper_wakeup = wakeup.clone();
    let (mut challenger, mut keeper) = run_blocking(guard, move |guard| {
        let (offer, seed) = (&record.channel.offer, record.derive_seed(&guard.keys));
        let keeper = LabelKeeper::start(guard, record.channel.id, keeper_wakeup)?;
        let acceptance = guard.channels.read_acceptance(&record.channel.id)?;
        let graph = acceptance.verify(offer)?;
        Ok((Challenger::new(graph, acceptance, &seed, selector, challenge_deadline), keeper))
    })
    .await?;
    play_moves(guard, &held.channel, &wakeup, move |chain| {
        keeper.update_challenger(&mut challenger);
        challenger.take_move(chain)
    })
    .await
}
