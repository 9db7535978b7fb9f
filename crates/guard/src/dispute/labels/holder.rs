//! Holds the labels of any watcher for as long as a game lasts.

use anyhow::ensure;
use tovana_dispute::AssertLabels;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, BaseHeight};
use tovana_storage::Table;

use super::{FetchLabels, StoreLabels};
use crate::dispute::fair_queue::build_blocking_route;
use crate::dispute::roles::is_watcher;
use crate::{Guard, Service};

/// Both by owner and channel.
const LABELS: Table<(Address, ChannelId), Vec<AssertLabels>> = Table::new("dispute_labels");
const EXPIRY_HEIGHTS: Table<(Address, ChannelId), BaseHeight> =
    Table::new("dispute_label_expiries");

/// A watcher may play against every signer at once.
const MAX_CHANNELS_PER_OWNER: usize = 128;

pub fn build_service(guard: &Guard) -> Service {
    let store = build_blocking_route(guard, |guard, owner, request: StoreLabels| {
        ensure!(is_watcher(guard, &owner), "{owner} is not a watcher");
        ensure!(guard.base.is_synced(), "this node does not know the base height");
        store_labels(guard, owner, &request)
    });
    let fetch = |guard: &Guard, owner, FetchLabels(channel)| list_labels(guard, owner, channel);
    Service::from_routes("label-holder", store.merge(build_blocking_route(guard, fetch)))
}

/// Also removes the labels of all games that must have ended, since their owners may have left.
fn store_labels(guard: &Guard, owner: Address, request: &StoreLabels) -> anyhow::Result<()> {
    let (key, tip) = ((owner, request.channel), guard.base.get_tip_height());
    let others =
        guard.database.list(EXPIRY_HEIGHTS)?.into_iter().filter(|(other, _)| *other != key);
    let (expired, live): (Vec<_>, Vec<_>) = others.partition(|(_, height)| *height < tip);
    let count = live.iter().filter(|(other, _)| other.0 == owner).count();
    ensure!(count < MAX_CHANNELS_PER_OWNER, "{owner} has labels stored for {count} channels");
    guard.database.write(|batch| {
        let stored = match request.apply(batch.get(LABELS, &key)?) {
            Ok(stored) => stored,
            Err(error) => return Ok(Err(error)),
        };
        for (expired_key, _) in &expired {
            batch.remove(LABELS, expired_key)?;
            batch.remove(EXPIRY_HEIGHTS, expired_key)?;
        }
        batch.put(LABELS, &key, &stored)?;
        let expiry_height = tip.add_blocks(guard.genesis.parameters.claim_timeout);
        batch.put(EXPIRY_HEIGHTS, &key, &expiry_height).map(Ok)
    })?
}

pub fn list_labels(
    guard: &Guard,
    owner: Address,
    channel: ChannelId,
) -> anyhow::Result<Vec<AssertLabels>> {
    Ok(guard.database.get(LABELS, &(owner, channel))?.unwrap_or_default())
}
