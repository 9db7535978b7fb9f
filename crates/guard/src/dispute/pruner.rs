//! Deletes finished channels, so that a challenger that opens one after another fills no disk, and
//! indexes the records that return from a mirror.

use tovana_transport::run_blocking;

use super::chain_view::ChainView;
use super::prefetcher::remove_pages;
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
            retire_finished_channels(guard)
        });
        match result.await {
            Ok(()) => needs_reload = false,
            Err(error) => tracing::warn!("cannot prune channels: {error:#}"),
        }
        tokio::select! {
            result = heights.changed() => result?,
            result = restores.changed() => needs_reload = result.map(|()| true)?,
        }
    }
}

fn retire_finished_channels(guard: &Guard) -> anyhow::Result<()> {
    let (chain, channels) = (ChainView::new(guard), &guard.channels);
    for accepted in channels.list_accepted() {
        if !chain.read_phase(&accepted.channel)?.is_open() {
            channels.retire_channel(&accepted.channel.id)?;
        }
    }
    for held in channels.list_held() {
        let channel = &held.channel;
        if !chain.read_phase(channel)?.can_reject() && !channels.is_lent(&channel.id) {
            remove_pages(guard, channel.reject_root)?;
            channels.retire_channel(&channel.id)?;
        }
    }
    Ok(())
}
