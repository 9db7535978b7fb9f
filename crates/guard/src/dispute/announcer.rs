//! A standing watcher tells every signer its channels. From then on, a signer refuses any vault
//! for which a claimant has not signed Reject in the watcher's channel.

use std::time::Duration;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::Address;

use super::fair_queue::build_blocking_route;
use super::messages::CALL_TIMEOUT;
use super::records::{ChannelKind, ChannelReceipt};
use super::roles::{get_member, is_standing_watcher, list_signers};
use crate::peer::PeerRequest;
use crate::{Guard, NodeKind, Service};

/// Repeating reaches signers that were down, are new, or have lost their disk.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

/// At most one receipt for each claimant.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AnnounceChannels(Vec<ChannelReceipt>);

impl PeerRequest for AnnounceChannels {
    const NAME: &str = "announce-channels";
    const MAX_BYTES: usize = 128 * 1024;
    type Response = ();
}

pub fn build_service(guard: &Guard) -> Service {
    Service::from_task("channel-announcer", announce_channels)
        .with_routes(build_blocking_route(guard, store_announcement))
}

async fn announce_channels(guard: Guard) -> anyhow::Result<()> {
    let mut changes = guard.channels.subscribe();
    if guard.kind != NodeKind::Watcher {
        return Ok(());
    }
    loop {
        if is_standing_watcher(&guard, &guard.keys.get_address()) {
            let request = &AnnounceChannels(list_newest_receipts(&guard));
            let signers = list_signers(&guard);
            let calls = signers
                .iter()
                .map(|signer| guard.peers.call(&signer.address, request, CALL_TIMEOUT));
            futures::future::join_all(calls).await;
        }
        let _ = tokio::time::timeout(REPEAT_INTERVAL, changes.changed()).await;
    }
}

fn list_newest_receipts(guard: &Guard) -> Vec<ChannelReceipt> {
    let channels = guard.channels.list_held();
    let mut receipts: Vec<_> = channels.iter().map(|held| held.receipt).collect();
    receipts.retain(|receipt| receipt.terms.kind == ChannelKind::Primary);
    receipts.sort_by_key(|receipt| {
        (receipt.terms.claimant, std::cmp::Reverse(receipt.terms.start_height))
    });
    receipts.dedup_by_key(|receipt| receipt.terms.claimant);
    receipts
}

fn store_announcement(
    guard: &Guard,
    watcher: Address,
    AnnounceChannels(mut receipts): AnnounceChannels,
) -> anyhow::Result<()> {
    ensure!(is_standing_watcher(guard, &watcher), "{watcher} is not a standing watcher");
    // A replayed announcement must not bring back an older channel.
    receipts.retain(|receipt| {
        let stored = guard.channels.list_announced(&receipt.terms.claimant);
        let stored = stored.iter().find(|stored| stored.terms.challenger == watcher);
        stored.is_none_or(|stored| stored.terms.start_height < receipt.terms.start_height)
    });
    if receipts.is_empty() {
        return Ok(());
    }
    for receipt in &receipts {
        let terms = &receipt.terms;
        get_member(guard, &terms.claimant)?;
        ensure!(
            (terms.challenger, terms.kind) == (watcher, ChannelKind::Primary),
            "the receipt of claimant {} is not for a primary channel of {watcher}",
            terms.claimant,
        );
        receipt.verify_signatures(&guard.network_id)?;
    }
    guard.channels.insert_announced(&receipts)
}
