//! Challenges each claimant whom this node's own settlement has found guilty.

use std::collections::BTreeSet;
use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Notify;
use tovana_dispute::{Challenger, Outcome, Selector};
use tovana_ledger::Queries;
use tovana_protocol::BaseHeight;

use super::games::{play_moves, prepare_game};
use super::guarding::guard_claimant;
use super::labels::LabelKeeper;
use super::records::HeldChannel;
use super::tasks::TaskSet;
use crate::{Guard, NodeKind, Service};

pub fn build_service(guard: &Guard) -> Service {
    let help = "Channels in which this node is playing against, or rejecting, a guilty claimant";
    let gauge = guard.metrics.register_gauge("dispute_channels_in_use", help);
    Service::from_task("challenger", move |guard| watch_verdicts(guard, gauge.clone()))
}

async fn watch_verdicts(guard: Guard, channels_in_use: Gauge) -> anyhow::Result<()> {
    let mut tasks = TaskSet::new();
    let mut settled_views = guard.settlement.watch_view();
    let mut channel_changes = guard.channels.subscribe();
    loop {
        tasks.reap_tasks("a dispute");
        let view = settled_views.borrow_and_update().clone();
        let mut channels = guard.channels.list_held();
        channels.retain(|held| {
            held.is_playable()
                && view.get_first_false_claim(&held.channel.get_claim_tree().root).is_some()
        });
        channels_in_use.set(channels.len() as i64);
        let mut claim_trees: BTreeSet<_> =
            channels.iter().map(|held| held.channel.get_claim_tree()).collect();
        // A cosigning watcher that has lost a channel must report the Claims that it cannot stop.
        if guard.kind == NodeKind::Watcher
            && view.ledger.get_member(&guard.keys.get_address()).is_some()
        {
            let members = view.ledger.list_members();
            claim_trees.extend(members.map(|record| record.member.get_claim_tree()));
        }
        for claim_tree in claim_trees {
            if let Some(height) = view.get_first_false_claim(&claim_tree.root) {
                tasks.start(claim_tree, guard_claimant(guard.clone(), claim_tree, height));
            }
        }
        drop(view);
        tokio::select! {
            result = settled_views.changed() => result?,
            result = channel_changes.changed() => result?,
        }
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
    let (mut challenger, mut keeper) = prepare_game(guard, held.channel.id, move |guard| {
        let (offer, seed) = (&record.channel.offer, record.derive_seed(&guard.keys));
        let keeper = LabelKeeper::start(guard, record.channel.id, keeper_wakeup);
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
