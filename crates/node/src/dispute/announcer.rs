//! A standing watcher tells every signer its channels. From then on, a signer refuses any vault
//! for which a claimant has not signed Reject in the watcher's channel.

use std::time::Duration;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::Address;

use super::messages::CALL_TIMEOUT;
use super::records::{ChannelKind, ChannelReceipt};
use super::roles::{get_member, is_standing_watcher, list_signers};
use crate::blocking::run_blocking;
use crate::peer::{self, PeerRequest};
use crate::{Context, NodeKind, Service};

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

pub fn build_service(context: &Context) -> Service {
    Service::from_task("channel-announcer", announce_channels)
        .with_routes(peer::route(context, store_announcement))
}

async fn announce_channels(context: Context) -> anyhow::Result<()> {
    let mut changes = context.channels.subscribe();
    if context.kind != NodeKind::Watcher {
        return Ok(());
    }
    loop {
        if is_standing_watcher(&context, &context.keys.get_address()) {
            let request = &AnnounceChannels(list_newest_receipts(&context));
            let signers = list_signers(&context);
            let calls = signers
                .iter()
                .map(|signer| context.peers.call(&signer.address, request, CALL_TIMEOUT));
            futures::future::join_all(calls).await;
        }
        let _ = tokio::time::timeout(REPEAT_INTERVAL, changes.changed()).await;
    }
}

fn list_newest_receipts(context: &Context) -> Vec<ChannelReceipt> {
    let channels = context.channels.list_held();
    let mut receipts: Vec<_> = channels.iter().map(|held| held.receipt).collect();
    receipts.retain(|receipt| receipt.terms.kind == ChannelKind::Primary);
    receipts.sort_by_key(|receipt| {
        (receipt.terms.claimant, std::cmp::Reverse(receipt.terms.start_height))
    });
    receipts.dedup_by_key(|receipt| receipt.terms.claimant);
    receipts
}

async fn store_announcement(
    context: Context,
    watcher: Address,
    AnnounceChannels(mut receipts): AnnounceChannels,
) -> anyhow::Result<()> {
    ensure!(is_standing_watcher(&context, &watcher), "{watcher} is not a standing watcher");
    // A replayed announcement must not bring back an older channel.
    receipts.retain(|receipt| {
        let stored = context.channels.list_announced(&receipt.terms.claimant);
        let stored = stored.iter().find(|stored| stored.terms.challenger == watcher);
        stored.is_none_or(|stored| stored.terms.start_height < receipt.terms.start_height)
    });
    if receipts.is_empty() {
        return Ok(());
    }
    run_blocking(&context, move |context| {
        for receipt in &receipts {
            let terms = &receipt.terms;
            get_member(context, &terms.claimant)?;
            ensure!(
                (terms.challenger, terms.kind) == (watcher, ChannelKind::Primary),
                "the receipt of claimant {} is not for a primary channel of {watcher}",
                terms.claimant,
            );
            receipt.verify_signatures(&context.network_id)?;
        }
        context.channels.insert_announced(&receipts)
    })
    .await
}
