//! Nodes lose their disks one after another, and recover their channels from peers.

use anyhow::Result;
use tovana_client::api::{ChannelStatus, route};
use tovana_dispute::setup::ChannelSeed;
use tovana_guard::peer_requests::ListBackups;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::Digest;

use crate::dispute_adversary::{create_channel_root, offer_channel};
use crate::dispute_steps::{CHEATER, TIMEOUT, build_config, deposit_vault};
use crate::support::Fixture;

async fn wait_for_covering_channel(devnet: &Devnet) -> Result<ChannelStatus> {
    let (watcher, claimant) = (devnet.connect_node(WATCHER)?, devnet.get_address(CHEATER));
    wait_for("the watcher's channel covers every vault", TIMEOUT, async || {
        let mut channels = watcher.call(&route::LIST_CHANNELS, &[], &()).await?.into_iter();
        Ok(channels.find(|it| it.claimant == claimant && !it.is_spare && it.covers_all_vaults))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_recovers_its_reject_signatures_without_the_claimant() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    deposit_vault(&devnet).await?;
    let channel = wait_for_covering_channel(&devnet).await?;
    devnet.kill_nodes(&[WATCHER, CHEATER]);
    devnet.erase_data(WATCHER)?;
    devnet.start_node(WATCHER)?;
    assert_eq!(wait_for_covering_channel(&devnet).await?.challenge_txid, channel.challenge_txid);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn channel_has_copies_before_its_receipt_and_before_a_restored_holder_is_ready() -> Result<()>
{
    let (fixture, holder) = (Fixture::acquire().await, NodeId::Operator(1));
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let keys = devnet.config.derive_keys(WATCHER);
    let seed = ChannelSeed::derive(&keys, &Digest::ZERO);
    let root = create_channel_root(&devnet, &seed).await?;
    let (_, request) = offer_channel(&devnet, &keys, CHEATER, &seed, root).await?;
    let challenger = devnet.connect_peers(keys.identity.clone())?;
    let confirm = async || challenger.call(&devnet.get_address(CHEATER), &request, TIMEOUT).await;

    let others = [holder, NodeId::Operator(2), NodeId::Operator(3)];
    devnet.kill_nodes(&others);
    wait_until("the claimant refuses for lack of copies", TIMEOUT, async || {
        let result = confirm().await;
        assert!(result.is_err(), "the claimant gave a receipt with one copy");
        Ok(result.is_err_and(|error| error.to_string().contains("stored the backup")))
    })
    .await?;
    others.into_iter().try_for_each(|node| devnet.start_node(node))?;
    wait_for("the claimant gives its receipt", TIMEOUT, async || Ok(Some(confirm().await?)))
        .await?;

    devnet.kill_nodes(&[holder]);
    devnet.erase_data(holder)?;
    devnet.start_node(holder)?;
    let admin = devnet.connect_admin(holder);
    wait_until("the holder is ready", TIMEOUT, async || {
        Ok(admin.get_node_status().await?.is_ready)
    })
    .await?;
    let claimant = devnet.connect_peers(devnet.config.derive_keys(CHEATER).identity)?;
    let ids = claimant.call(&devnet.get_address(holder), &ListBackups, TIMEOUT).await?;
    assert!(ids.contains(&request.offer.compute_id()));
    Ok(())
}
