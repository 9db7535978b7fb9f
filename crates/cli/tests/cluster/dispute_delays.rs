//! A challenger that must wait: for its own settlement, for a Reject signature, or for a channel.

use std::time::Duration;

use bitcoin::OutPoint;
use tovana_chain::ToBitcoin;
use tovana_client::Client;
use tovana_client::api::{Dispute, route};
use tovana_dispute::graph::challenge;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;
use tovana_protocol::{Amount, Vault};

use crate::dispute_steps::{
    BLOCK_INTERVAL, CHEATER, TIMEOUT, finalize_spend, find_challenge, get_cheater, restart_as,
};
use crate::stored_files::list_files;
use crate::support::Fixture;

async fn start_devnet(fixture: &Fixture, misbehaviour: &str) -> anyhow::Result<Devnet> {
    Devnet::start(DevnetConfig {
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        misbehaviours: [(CHEATER, misbehaviour.into())].into(),
        ..fixture.options.build_devnet_config()
    })
    .await
}

pub async fn wait_for_log(devnet: &Devnet, node: NodeId, message: &str) -> anyhow::Result<()> {
    let read_log = || std::fs::read_to_string(devnet.config.get_log_file(node));
    wait_until(&format!("{node} logs {message:?}"), TIMEOUT, async || {
        Ok(read_log()?.contains(message))
    })
    .await
}

/// Stops the base clock once the Claim has confirmed, and returns its claim connector.
async fn file_false_claim(devnet: &Devnet, vault: &Vault) -> anyhow::Result<OutPoint> {
    let leaf = get_cheater(devnet)?.get_claim_tree().compute_leaf(vault.index).unwrap();
    devnet.call_node(CHEATER, &FileFalseClaims(vec![vault.clone()]), TIMEOUT).await?;
    let claim_txid = finalize_spend(devnet, &[leaf.to_bitcoin()]).await?;
    devnet.base_admin.set_block_interval(None).await?;
    Ok(OutPoint::new(claim_txid, CLAIM_CONNECTOR_VOUT))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_waits_for_its_settlement_and_asks_again_for_a_reject_signature()
-> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let mut devnet = start_devnet(&fixture, "false-claims").await?;
    let (client, parameters) = (Client::new(devnet.network.clone())?, &fixture.options.parameters);
    let users = Users::new(&client, &HistoryWriter::create(&fixture.options.output_directory)?)?;
    let vault = users.deposit(0, Amount(1_000_000)).await?.vaults.remove(0);
    devnet.kill_nodes(&[WATCHER]);
    let connector = file_false_claim(&devnet, &vault).await?;
    devnet.kill_nodes(&[CHEATER]);

    let stall_height = client.get_base_tip().await?;
    devnet.base_admin.mine_blocks(parameters.select_timeout).await?;
    restart_as(&mut devnet, WATCHER, &format!("stalled-settlement:{stall_height}"))?;
    wait_for_log(&devnet, WATCHER, "the Challenge waits for settlement").await?;
    // The guard starts before the replica, which serves the public port.
    let query = async || find_challenge(&devnet).await.map(Some);
    assert_eq!(wait_for("the watcher answers", TIMEOUT, query).await?, None);

    // The watcher loses its Reject signatures, and no peer serves them.
    let peers = [1, 2, 3].map(NodeId::Operator);
    for peer in peers {
        restart_as(&mut devnet, peer, "without:reject-server")?;
    }
    devnet.kill_nodes(&[WATCHER]);
    devnet.erase_data(WATCHER)?;
    for peer in peers {
        let mut backups = list_files(&devnet.config.get_data_directory(peer).join("peer-records"));
        backups.retain(|path| path.to_string_lossy().contains(&hex::encode("reject-page/")));
        backups.into_iter().try_for_each(std::fs::remove_file)?;
    }
    restart_as(&mut devnet, WATCHER, "without:reject-prefetcher,presign-start,graph-recovery")?;
    let challenge_txid =
        wait_for("the watcher challenges", TIMEOUT, async || find_challenge(&devnet).await).await?;
    devnet.base_admin.mine_blocks(parameters.game_timeout).await?;
    finalize_spend(&devnet, &[OutPoint::new(challenge_txid, challenge::VERDICT_VOUT)]).await?;
    // Only its replica tells this watcher of the vault, which it notices at its next review.
    devnet.base_admin.set_block_interval(Some(Duration::from_millis(200))).await?;
    wait_for_log(&devnet, WATCHER, "no node has their Reject signatures").await?;

    devnet.config.misbehaviours.remove(&peers[0]);
    devnet.restart_nodes(&peers[..1])?;
    finalize_spend(&devnet, &[connector]).await?;
    assert!(devnet.base.get_spend(vault.outpoint.to_bitcoin()).await?.is_none());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_gets_no_third_channel_while_two_of_its_games_are_in_play() -> anyhow::Result<()>
{
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture, "endless-challenges").await?;
    let claimant = devnet.get_address(WATCHER);
    wait_for_log(&devnet, CHEATER, &format!("{claimant} allows this node no more channels"))
        .await?;
    let mut games = devnet.connect_node(WATCHER)?.call(&route::LIST_DISPUTES, &[], &()).await?;
    games.retain(|game| game.claimant == Some(claimant));
    // On a slow machine the challenger misses a Select, and the Dismiss frees a channel.
    let count_in_play = |height| {
        let has_ended =
            |game: &&Dispute| game.dismiss.as_ref().is_some_and(|it| it.height < height);
        games.iter().filter(|game| game.challenge.height <= height && !has_ended(game)).count()
    };
    let max_count = games.iter().map(|game| count_in_play(game.challenge.height)).max();
    assert_eq!(max_count, Some(2), "{games:?}");
    Ok(())
}
