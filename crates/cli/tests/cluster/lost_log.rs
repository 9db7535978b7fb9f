//! A watcher whose replica has lost its log does not seal over the receipts that it signed.

#![cfg(target_os = "linux")]

use std::fs;
use std::time::Duration;

use anyhow::{Context as _, Result};
use tovana_client::api::route;
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_node::NodeStatus;
use tovana_protocol::base::Tag;

use crate::custody::sign_transfer;
use crate::damaged_files::kill_node;
use crate::dispute_steps::TIMEOUT;
use crate::payout_network::Network;
use crate::replica_faults::find_tag_height;
use crate::support::Fixture;
use crate::watcher_disk_loss::wait_for_watcher_status;

/// Several times the interval at which the guard stores the end of its custody.
const RECORD_DELAY: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread")]
async fn guard_withholds_its_seal_without_the_log_and_settles_from_a_retained_one() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    (config.parameters, config.has_challenging_operators) = (build_short_parameters(), false);
    let network = Network::start(config).await?;
    let (devnet, parameters) = (&network.devnet, &network.devnet.network.genesis.parameters);
    let client = network.client.clone().with_timeout(TIMEOUT);
    let receipt = client.submit(&sign_transfer(devnet, 0, 0).into()).await?;
    network.wait_for_execution(WATCHER, &receipt).await?;
    devnet.kill_nodes(&devnet.list_operators());
    let signed = client.restrict_to_watchers()?.get_receipt(receipt.operation.compute_id()).await?;
    let index = signed.context("the watcher lacks the receipt")?.proof.segment_proof.leaf_index;
    // The guard stores the data of the earlier checkpoints, and none with the receipt confirms.
    for _ in 0..parameters.confirmations {
        devnet.base_admin.drop_transactions(None).await?;
        devnet.mine_without_absence(1).await?;
    }
    tokio::time::sleep(RECORD_DELAY).await;

    kill_node(devnet, WATCHER).await?;
    let directory = devnet.config.get_data_directory(WATCHER).join("replica");
    fs::rename(directory.join("log"), directory.join("hidden"))?;
    devnet.base_admin.drop_transactions(None).await?;
    devnet.restart_nodes(&[WATCHER])?;
    devnet.broadcast_tag(&Tag::Operations(Vec::new())).await?;
    let start = devnet.base_admin.mine_blocks(1).await?;
    devnet.mine_without_absence(parameters.inclusion_timeout + parameters.challenge_window).await?;
    let names_log = |status: &NodeStatus| {
        let reason = status.awaited_seal.as_ref().and_then(|seal| seal.delay_reason.as_ref());
        reason.is_some_and(|reason| reason.contains("shorter or unreadable"))
    };
    wait_for_watcher_status(devnet, "the seal waits for the log", names_log).await?;
    let is_seal = |tag: &Tag| matches!(tag, Tag::Seal(_));
    assert_eq!(find_tag_height(&network, start, is_seal).await?, None);

    fs::rename(directory.join("hidden"), directory.join("log.corrupt"))?;
    let watcher = devnet.connect_node(WATCHER)?;
    let mut settlement = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
    wait_until("forced progress starts", TIMEOUT, async || {
        devnet.mine_without_absence(parameters.confirmations).await?;
        settlement = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(settlement.is_forced)
    })
    .await?;
    assert!(settlement.segment_count > index, "the receipt has not settled");
    Ok(())
}
