//! Deletes finished channels, so that a challenger that opens one after another fills no disk, and
//! indexes the records that return from a mirror.

use tovana_broadcaster::Broadcast;
use tovana_transport::run_blocking;

use super::backup::needs_full_backup;
use super::chain_view::ChainView;
use super::coverage::is_unspent;
use super::lender::build_root_spend;
use crate::Guard;

pub async fn prune_channels(guard: Guard) -> anyhow::Result<()> {
    let mut heights = guard.base.subscribe();
    let mut restores = guard.store.subscribe_to_restores();
    let mut needs_reload = true;
    loop {
        let result = run_blocking(&guard, move |guard| {
            if needs_reload {
                guard.channels.load_records()?;
            }
            guard.channels.prune_records(&ChainView::new(guard))?;
            forget_ended_games(guard);
            Ok([close_damaged_channels(guard)?, close_retired_channels(guard)?].concat())
        });
        match result.await {
            Ok(root_spends) => {
                needs_reload = false;
                guard.broadcaster.submit(root_spends).await;
            }
            Err(error) => tracing::warn!("cannot prune channels: {error:#}"),
        }
        tokio::select! {
            result = heights.changed() => result?,
            result = restores.changed() => needs_reload = result.map(|()| true)?,
        }
    }
}

/// A game that failed to start never sees its own end.
fn forget_ended_games(guard: &Guard) {
    let (chain, channels) = (ChainView::new(guard), &guard.channels);
    channels.game_failures.retain_keys(&guard.health, |id| {
        let phase = (channels.get_held(id).map(|held| chain.read_phase(&held.channel)))
            .or_else(|| Some(chain.read_phase(&channels.get_accepted(id)?.channel)));
        phase.is_some_and(|phase| phase.map_or(true, |it| it.is_open()))
    });
}

/// Returns the root spends of the damaged channels that neither a peer nor the mirror can restore.
/// One against a guilty claimant stays open, because it has no replacement.
fn close_damaged_channels(guard: &Guard) -> anyhow::Result<Vec<Broadcast>> {
    let (chain, settled) = (ChainView::new(guard), guard.settlement.get_view());
    let mut root_spends = Vec::new();
    for held in guard.channels.list_held() {
        let channel = &held.channel;
        let has_backup = needs_full_backup(guard, &held);
        if !(has_backup
            || guard.channels.is_intact(&channel.id)
            || guard.channels.is_lent(&channel.id))
            && guard.store.check_mirror().is_ok()
            && settled.get_first_false_claim(&channel.get_claim_tree().root).is_none()
            && chain.is_live(channel)?
            && guard.channels.read_acceptance(&channel.id).is_err()
        {
            root_spends.push(build_root_spend(guard, &held));
        }
    }
    Ok(root_spends)
}

/// Returns the root spends of the channels whose program an upgrade has replaced.
fn close_retired_channels(guard: &Guard) -> anyhow::Result<Vec<Broadcast>> {
    let mut root_spends = Vec::new();
    for held in guard.channels.list_held() {
        if held.channel.is_retired(&guard.genesis) && is_unspent(guard, held.channel.get_root())? {
            root_spends.push(build_root_spend(guard, &held));
        }
    }
    Ok(root_spends)
}
