//! Holds the labels of any challenger for as long as a game lasts.

use anyhow::ensure;
use tovana_dispute::AssertLabels;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, BaseHeight};
use tovana_storage::Table;

use super::{FetchLabels, StoreLabels};
use crate::{Guard, Service, peer};
use tovana_transport::run_blocking;

/// Both by owner and channel.
const LABELS: Table<(Address, ChannelId), Vec<AssertLabels>> = Table::new("dispute_labels");
const EXPIRY_HEIGHTS: Table<(Address, ChannelId), BaseHeight> =
    Table::new("dispute_label_expiries");

/// A watcher may play against every signer at once.
const MAX_CHANNELS_PER_OWNER: usize = 128;

pub fn build_service(guard: &Guard) -> Service {
    let store = async |guard: Guard, owner, request: StoreLabels| {
        ensure!(guard.base.is_synced(), "this node does not know the base height");
        run_blocking(&guard, move |guard| store_labels(guard, owner, &request)).await
    };
    let fetch = async |guard: Guard, owner, FetchLabels(channel)| {
        run_blocking(&guard, move |guard| list_labels(guard, owner, channel)).await
    };
    let routes = peer::route(guard, store).merge(peer::route(guard, fetch));
    Service::from_routes("label-holder", routes)
}

/// Also removes the labels of the owner's games that must have ended.
fn store_labels(guard: &Guard, owner: Address, request: &StoreLabels) -> anyhow::Result<()> {
    let (key, tip) = ((owner, request.channel), guard.base.get_tip_height());
    let rows = guard.database.list_from(EXPIRY_HEIGHTS, &owner, MAX_CHANNELS_PER_OWNER)?;
    let others = rows.into_iter().filter(|(other, _)| other.0 == owner && *other != key);
    let (expired, live): (Vec<_>, Vec<_>) = others.partition(|(_, height)| *height < tip);
    let count = live.len();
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
