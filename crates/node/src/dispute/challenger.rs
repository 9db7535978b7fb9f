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
use crate::blocking::run_blocking;
use crate::{Context, Service};

pub fn build_service(context: &Context) -> Service {
    let help = "Channels in which this node is playing against, or rejecting, a guilty claimant";
    let gauge = context.metrics.register_gauge("dispute_channels_in_use", help);
    Service::from_task("challenger", move |context| watch_verdicts(context, gauge.clone()))
}

/// Plays every primary channel against a guilty claimant. There is more than one only around a
/// replacement, when each may hold Reject signatures that the other lacks.
async fn watch_verdicts(context: Context, channels_in_use: Gauge) -> anyhow::Result<()> {
    let mut games = TaskSet::new();
    let mut settled_views = context.settlement.watch_view();
    let mut channel_changes = context.channels.subscribe();
    loop {
        channels_in_use.set(games.reap_tasks("a dispute") as i64);
        let view = settled_views.borrow_and_update().clone();
        for held in context.channels.list_held() {
            if (held.channel.kind == ChannelKind::Primary || held.is_borrowed())
                && !games.is_started(&held.channel.id)
                && let Some(height) = view.get_first_false_claim(&held.channel.get_claim_root())
            {
                games.start(held.channel.id, defeat_claimant(context.clone(), held, height));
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
    context: Context,
    held: Arc<HeldChannel>,
    first_claim_height: BaseHeight,
) -> anyhow::Result<()> {
    let channel = &held.channel;
    let root_spender = ChainView::new(&context).find_spender(channel.get_root())?;
    if root_spender.is_some_and(|spender| spender.txid != channel.challenge_txid) {
        return Ok(());
    }
    tracing::warn!(claimant = %held.claimant, %first_claim_height, "disputing a false claim");
    if root_spender.is_none() {
        wait_until_caught_up(&context).await?;
    }
    let deadline = first_claim_height.add_blocks(context.genesis.parameters.challenge_window);
    let player = Player::new(channel.offer.terms.statement, context.settlement.get_prover());
    let outcome = tokio::select! {
        outcome = play_challenger(&context, &held, player, deadline) => outcome?,
        Err(error) = forecast_rejects(&context, &held, first_claim_height) => return Err(error),
    };
    match outcome {
        Outcome::Forfeited(_) => reject_false_claims(&context, &held, first_claim_height).await,
        Outcome::Dismissed(dismiss) => {
            tracing::error!(claimant = %held.claimant, txid = %dismiss.txid, "a guilty claimant won");
            Ok(())
        }
    }
}

/// The first Select needs settlement at the height of the Challenge, and the claimant can start
/// its timeout in that same block. A Challenge from further behind would give the channel away.
async fn wait_until_caught_up(context: &Context) -> anyhow::Result<()> {
    let max_lag_blocks = context.genesis.parameters.select_timeout / 2;
    let (mut settled_views, mut is_logged) = (context.settlement.watch_view(), false);
    loop {
        context.base.wait_until_synced().await;
        let settled_height = settled_views.borrow_and_update().height;
        let lag_blocks = context.base.get_finalized_height().count_blocks_since(settled_height);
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
    context: &Context,
    held: &Arc<HeldChannel>,
    selector: impl Selector + Send + 'static,
    challenge_deadline: BaseHeight,
) -> anyhow::Result<Outcome> {
    let (record, wakeup) = (held.clone(), Arc::new(Notify::new()));
    let keeper_wakeup = wakeup.clone();
    let (mut challenger, mut keeper) = run_blocking(context, move |context| {
        let (offer, seed) = (&record.channel.offer, record.derive_seed(&context.keys));
        let keeper = LabelKeeper::start(context, record.channel.id, keeper_wakeup)?;
        let acceptance = context.channels.read_acceptance(&record.channel.id)?;
        let graph = acceptance.verify(offer)?;
        Ok((Challenger::new(graph, acceptance, &seed, selector, challenge_deadline), keeper))
    })
    .await?;
    play_moves(context, &held.channel, &wakeup, move |chain| {
        keeper.update_challenger(&mut challenger);
        challenger.take_move(chain)
    })
    .await
}
