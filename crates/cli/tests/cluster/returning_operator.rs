//! An operator that returns pays for no data merely because its first downloads fail.

use std::time::Duration;

use anyhow::Result;
use tovana_client::api::route;
use tovana_harness::devnet::{BlockConsumer, NodeId};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::wait::wait_until;
use tovana_protocol::base::Tag;

use crate::custody::sign_transfer;
use crate::dispute_steps::TIMEOUT;
use crate::payout_network::Network;
use crate::support::Fixture;

const RETURNING: NodeId = NodeId::Operator(3);
/// The downloads fail at once, and are repeated twice a second.
const OUTAGE_DURATION: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread")]
async fn operator_that_returns_to_an_attested_checkpoint_downloads_it_without_a_demand()
-> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    (config.parameters, config.has_challenging_operators) = (build_short_parameters(), false);
    let network = Network::start(config).await?;
    let devnet = &network.devnet;
    devnet.kill_nodes(&[RETURNING]);
    let client = network.client.clone().with_timeout(TIMEOUT);
    let receipt = client.submit(&sign_transfer(devnet, 0, 0).into()).await?;
    let (index, mut log_roots) = (receipt.proof.segment_proof.leaf_index, Vec::new());
    wait_until("the watcher attests the receipt", TIMEOUT, async || {
        let tip = devnet.mine_in_lockstep(1, &[BlockConsumer::Settlement]).await?;
        Ok(network.list_tags(tip.0).await?.into_iter().any(|tag| match tag {
            Tag::Checkpoint(it) if it.certified_header.header.segment_count > index => {
                log_roots.push(it.certified_header.header.log_root);
                false
            }
            Tag::Attestation(attestation) => log_roots.contains(&attestation.log_root),
            _ => false,
        }))
    })
    .await?;
    devnet.mine_in_lockstep(devnet.config.parameters.confirmations, &BlockConsumer::ALL).await?;

    let mut peers = devnet.list_running_nodes();
    peers.retain(|node| *node != NodeId::Base);
    devnet.kill_nodes(&peers);
    devnet.restart_nodes(&[RETURNING])?;
    devnet.wait_for_final_block(RETURNING, &[BlockConsumer::Settlement]).await?;
    tokio::time::sleep(OUTAGE_DURATION).await;
    devnet.restart_nodes(&peers)?;
    let node = devnet.connect_node(RETURNING)?;
    wait_until("the operator has the data", TIMEOUT, async || {
        let pending = node.call(&route::GET_SETTLEMENT, &[], &()).await?.pending_checkpoints;
        Ok(!pending.is_empty() && pending.iter().all(|checkpoint| checkpoint.is_stored))
    })
    .await?;
    let log = std::fs::read_to_string(devnet.config.get_log_file(RETURNING))?;
    assert!(!log.contains("demanding the data"), "{log}");
    Ok(())
}
