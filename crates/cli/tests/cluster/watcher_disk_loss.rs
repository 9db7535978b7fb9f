//! The only watcher loses its disk, and no operator helps it to recover.

use std::fs;
use std::path::PathBuf;

use anyhow::ensure;
use bitcoin::{OutPoint, Txid};
use tovana_bridge::compute_claim_txid;
use tovana_chain::ToBitcoin;
use tovana_client::api::route;
use tovana_dispute::graph::challenge::VERDICT_VOUT;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::peer_requests::GetHighestReservation;
use tovana_node::{NodeStatus, STATUS_PATH};
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;
use tovana_protocol::{Amount, Vault};

use crate::dispute_steps::{BLOCK_INTERVAL, CHEATER, TIMEOUT, finalize_spend, get_cheater};
use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture};

pub async fn start_devnet(fixture: &Fixture) -> anyhow::Result<Devnet> {
    Devnet::start(build_config(fixture)).await
}

pub fn build_config(fixture: &Fixture) -> DevnetConfig {
    DevnetConfig {
        account_count: 1,
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        parameters: build_short_parameters(),
        misbehaviours: [(CHEATER, "false-claims".into())].into(),
        era_2: fixture.options.era_2,
        ..DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE)
    }
}

/// Returns a new vault that the cheater signed.
pub async fn deposit_vault(devnet: &Devnet) -> anyhow::Result<Vault> {
    let client = devnet.build_client()?;
    let users = Users::new(&client, &HistoryWriter::create(&devnet.config.directory)?)?;
    wait_for("the cheater signs a deposit", TIMEOUT, async || {
        let mut record = users.deposit(0, Amount(1_000_000)).await?;
        ensure!(record.error.is_none(), "{record:?}");
        Ok(record.vaults.pop().filter(|_| record.signers.contains(&devnet.get_address(CHEATER))))
    })
    .await
}

pub async fn wait_for_watcher_status(
    devnet: &Devnet,
    description: &str,
    condition: impl Fn(&NodeStatus) -> bool,
) -> anyhow::Result<NodeStatus> {
    let url = format!("http://{}{STATUS_PATH}", devnet.get_listen_addresses(WATCHER).admin);
    let poll = async || Ok(Some(reqwest::get(&url).await?.json().await?).filter(&condition));
    wait_for(description, TIMEOUT, poll).await
}

async fn wait_for_broadcast(devnet: &Devnet, txid: Txid) -> anyhow::Result<()> {
    let is_known = async || Ok(devnet.base.get_transaction(txid).await?.is_some());
    wait_until(&format!("{txid} is broadcast"), TIMEOUT, is_known).await
}

/// Restarts the watcher with a new `mirror_dir`, and returns that.
pub async fn configure_mirror(devnet: &Devnet) -> anyhow::Result<PathBuf> {
    let directory = devnet.config.get_node_directory(WATCHER);
    fs::create_dir_all(directory.join("mirror"))?;
    let config = fs::read_to_string(directory.join("node.toml"))?;
    fs::write(directory.join("node.toml"), format!("mirror_dir = \"mirror\"\n{config}"))?;
    devnet.restart_nodes(&[WATCHER])?;
    let is_signing = |status: &NodeStatus| status.is_signing && status.is_mirrored;
    wait_for_watcher_status(devnet, "the watcher signs", is_signing).await?;
    Ok(directory.join("mirror"))
}

pub async fn settle_checkpoint(devnet: &Devnet) -> anyhow::Result<()> {
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("a checkpoint has settled", TIMEOUT, async || {
        Ok(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.segment_count > 0)
    })
    .await
}

/// Has `vault` claimed falsely, kills the operators, and then starts the watcher.
pub async fn defeat_false_claim_alone(devnet: &Devnet, vault: Vault) -> anyhow::Result<()> {
    let cheater = devnet.get_address(CHEATER);
    let claim_tree = get_cheater(devnet)?.get_claim_tree();
    let claim_txid = compute_claim_txid(&claim_tree, vault.index).unwrap().to_bitcoin();
    devnet.call_node(CHEATER, &FileFalseClaims(vec![vault]), TIMEOUT).await?;
    wait_for_broadcast(devnet, claim_txid).await?;
    devnet.kill_nodes(&devnet.list_operators());
    devnet.base_admin.mine_blocks(10).await?;

    devnet.start_node(WATCHER)?;
    let watcher = devnet.connect_node(WATCHER)?;
    // After a replacement it has two, and either may be the one with the Reject signature.
    let channels = wait_for("the watcher has its channels", TIMEOUT, async || {
        let mut channels = watcher.call(&route::LIST_CHANNELS, &[], &()).await?;
        channels.retain(|channel| channel.claimant == cheater && !channel.is_spare);
        Ok((!channels.is_empty()).then_some(channels))
    })
    .await?;
    let challenge_txids = channels.iter().map(|channel| channel.challenge_txid.to_bitcoin());
    for txid in challenge_txids.clone() {
        wait_for_broadcast(devnet, txid).await?;
    }
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.game_timeout + 1).await?;
    for txid in challenge_txids {
        finalize_spend(devnet, &[OutPoint::new(txid, VERDICT_VOUT)]).await?;
    }
    finalize_spend(devnet, &[OutPoint::new(claim_txid, CLAIM_CONNECTOR_VOUT)]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_defeats_a_false_claim_from_its_mirror_alone() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;
    settle_checkpoint(&devnet).await?;
    configure_mirror(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[WATCHER]);
    devnet.erase_data(WATCHER)?;
    defeat_false_claim_alone(&devnet, vault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_cannot_recover_its_graphs_reports_it_and_repeats_no_index()
-> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;

    // Operators without this directory answer as those do that hide their reservations and graphs.
    let get_records = |node| devnet.config.get_data_directory(node).join("records");
    let members = devnet.config.list_members();
    devnet.kill_nodes(&members);
    devnet.erase_data(WATCHER)?;
    for operator in devnet.list_operators() {
        fs::rename(get_records(operator), get_records(operator).with_extension("hidden"))?;
    }
    members.iter().try_for_each(|node| devnet.start_node(*node))?;

    let peers = devnet.connect_peers(devnet.config.derive_keys(CHEATER).identity)?;
    let watcher = devnet.get_address(WATCHER);

    let get_reservation =
        async || Ok(peers.call(&watcher, &GetHighestReservation, TIMEOUT).await?);
    let reservation = wait_for("the watcher has an index floor", TIMEOUT, get_reservation).await?;
    assert!(reservation.get_indexes().end > vault.index.0, "{reservation:?}");
    let status = wait_for_watcher_status(&devnet, "the watcher answers", |_| true).await?;
    assert!(status.missing_graph_count > 0 && !status.is_signing, "{status:?}");

    devnet.kill_nodes(&[CHEATER]);
    // It keeps its newer records, because it may have just accepted a channel of the watcher.
    let hidden_records = get_records(CHEATER).with_extension("hidden");
    for source in list_files(&hidden_records) {
        let target = get_records(CHEATER).join(source.strip_prefix(&hidden_records)?);
        fs::create_dir_all(target.parent().unwrap())?;
        fs::rename(source, target)?;
    }
    devnet.start_node(CHEATER)?;
    wait_for_watcher_status(&devnet, "the watcher signs again", |status| status.is_signing).await?;
    assert!(deposit_vault(&devnet).await?.index > vault.index);
    Ok(())
}
