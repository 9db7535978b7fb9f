//! Defends this node in every channel whose Challenge is final.

use std::sync::Arc;

use tokio::sync::Notify;
use tovana_circuit::{Asserter, Statement};
use tovana_dispute::{ChannelPhase, Claimant};
use tovana_protocol::Genesis;

use super::chain_view::ChainView;
use super::games::{play_moves, prepare_game};
use super::records::{AcceptedChannel, Channel};
use super::tasks::TaskSet;
use crate::{Guard, Service};

/// `build_asserter` supplies the wire values of each game.
pub fn build_claimant_service<A: Asserter + Send + 'static>(
    build_asserter: impl Fn(&Guard, Statement) -> A + Clone + Send + Sync + 'static,
) -> Service {
    Service::from_task("defender", move |guard| watch_channels(guard, build_asserter.clone()))
}

async fn watch_channels<A: Asserter + Send + 'static>(
    guard: Guard,
    build_asserter: impl Fn(&Guard, Statement) -> A,
) -> anyhow::Result<()> {
    let mut games = TaskSet::new();
    let mut heights = guard.base.subscribe();
    let mut channel_changes = guard.channels.subscribe();
    loop {
        games.reap_tasks("the defence of a channel");
        let chain = ChainView::new(&guard);
        for accepted in guard.channels.list_accepted() {
            let channel = &accepted.channel;
            // A failed read is repeated after the next block, and must stop no other game.
            if !games.is_started(&channel.id)
                && matches!(chain.read_phase(channel), Ok(ChannelPhase::InPlay))
                && needs_defence(&guard.genesis, &chain, channel)
            {
                let asserter = build_asserter(&guard, channel.offer.terms.statement);
                games.start(channel.id, defend_channel(guard.clone(), accepted, asserter));
            }
        }
        tokio::select! {
            result = heights.changed() => result?,
            result = channel_changes.changed() => result?,
        }
    }
}

/// A retired channel can reject only swept vaults, so its game decides only its bond. Its program
/// is true up to the block of the commit that replaced it, so only an earlier Challenge is winnable.
fn needs_defence(genesis: &Genesis, chain: &ChainView, channel: &Channel) -> bool {
    let program_height = genesis.get_era_start().map(|start| start.program_height);
    let is_winnable = || {
        let challenge = chain.find_challenge(channel).ok().flatten();
        challenge.is_some_and(|challenge| Some(challenge.height) <= program_height)
    };
    !channel.is_retired(genesis) || (channel.offer.root_bond.is_some() && is_winnable())
}

async fn defend_channel(
    guard: Guard,
    accepted: Arc<AcceptedChannel>,
    asserter: impl Asserter + Send + 'static,
) -> anyhow::Result<()> {
    let AcceptedChannel { channel, confirmation, .. } = accepted.as_ref().clone();
    tracing::warn!(channel = %channel.id, challenger = %channel.get_challenger(), "challenged");
    let mut claimant = prepare_game(&guard, channel.id, move |guard| {
        let offer = &accepted.channel.offer;
        let graph = confirmation.verify(offer, &guard.keys)?;
        Ok(Claimant::new(graph, offer, confirmation, &guard.keys, asserter))
    })
    .await?;
    let take_move = move |chain: &ChainView| claimant.take_move(chain);
    let outcome = play_moves(&guard, &channel, &Notify::new(), take_move).await?;
    tracing::info!(channel = %channel.id, ?outcome, "the game against this node has ended");
    Ok(())
}
