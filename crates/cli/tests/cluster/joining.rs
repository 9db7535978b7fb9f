//! Nodes with empty disks join a network that has deleted the records of its spent vaults.

use std::fs;

use anyhow::{Result, ensure};
use tovana_client::Wallet;
use tovana_client::api::route;
use tovana_dispute::setup::{ChannelSeed, Offer};
use tovana_guard::peer_requests::{GetGraph, OpenChannel};
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::NodeStatus;
use tovana_protocol::game::Statement;
use tovana_protocol::{Amount, BaseHeight, Digest, Vault};

use crate::dispute_steps::{BLOCK_INTERVAL, TIMEOUT, build_config, get_member, restart_as};
use crate::disputes::bond_watcher;
use crate::support::Fixture;

const STANDING: NodeId = NodeId::Watcher(1);
const RESTORED: NodeId = NodeId::Operator(1);
const PAYEE: NodeId = NodeId::Operator(2);
const MAX_REPLAY_BLOCKS: u32 = 100;
const STEP_BLOCKS: u32 = 15;
const WITHOUT_REPLAY: &str = "without:snapshot-verification,parallel-replay";

#[tokio::test(flavor = "multi_thread")]
async fn empty_nodes_start_from_a_signed_snapshot_unless_they_cosign() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let parameters = build_short_parameters();
    let config = DevnetConfig { spare_watcher_count: 1, parameters, ..build_config(&fixture) };
    let mut devnet = Devnet::start(config).await?;
    for node in [STANDING, RESTORED, WATCHER] {
        let path = devnet.config.get_node_directory(node).join("node.toml");
        let options = fs::read_to_string(&path)?;
        fs::write(path, format!("max_replay_blocks = {MAX_REPLAY_BLOCKS}\n{options}"))?;
    }
    prune_one_vault(&devnet).await?;
    join_as_standing_watcher(&mut devnet).await?;
    restore_operator(&mut devnet).await?;
    restore_cosigning_watcher(&mut devnet).await
}

async fn has_graph(devnet: &Devnet, node: NodeId, vault: &Vault) -> Result<bool> {
    let peers = devnet.connect_peers(devnet.config.derive_keys(PAYEE).identity)?;
    Ok(peers.call(&devnet.get_address(node), &GetGraph(vault.index), TIMEOUT).await?.is_some())
}

async fn wait_for_status(
    devnet: &Devnet,
    node: NodeId,
    description: &str,
    condition: impl Fn(&NodeStatus) -> bool,
) -> Result<NodeStatus> {
    let admin = devnet.connect_admin(node);
    let poll = async || Ok(Some(admin.get_node_status().await?).filter(&condition));
    wait_for(&format!("{node} {description}"), TIMEOUT, poll).await
}

/// Mines a block whenever `node` has read the last one, since a duty recovers only with a new block.
async fn mine_until_ready(devnet: &Devnet, node: NodeId) -> Result<NodeStatus> {
    let admin = devnet.connect_admin(node);
    wait_for(&format!("{node} is ready"), TIMEOUT, async || {
        let status = admin.get_node_status().await?;
        if !status.is_ready && status.base_tip_height == devnet.base.get_tip_height().await? {
            devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
        }
        Ok(status.is_ready.then_some(status))
    })
    .await
}

/// Returns a vault that every member has signed. Each attempt is larger than the last, so a balance
/// of the result's amount redeems no other.
async fn deposit_with_all_signers(devnet: &Devnet, mut amount: Amount) -> Result<Vault> {
    let client = devnet.build_client()?;
    let users = Users::new(&client, &HistoryWriter::create(&devnet.config.directory)?)?;
    wait_for("every member signs a deposit", TIMEOUT, async || {
        amount.0 += 1;
        let mut record = users.deposit(0, amount).await?;
        ensure!(record.error.is_none(), "{record:?}");
        Ok(record.vaults.pop().filter(|_| record.signers.len() == 5))
    })
    .await
}

/// Leaves the base clock stopped, after more than `certificate_lifetime` blocks.
async fn prune_one_vault(devnet: &Devnet) -> Result<()> {
    let live = deposit_with_all_signers(devnet, Amount(2_000_000)).await?;
    let spent = deposit_with_all_signers(devnet, Amount(1_000_000)).await?;
    devnet.base_admin.set_block_interval(None).await?;
    assert!(has_graph(devnet, WATCHER, &spent).await?);
    let keys = devnet.config.get_accounts().derive_account_keys(1);
    let mut wallet = Wallet::new(devnet.build_client()?.with_timeout(TIMEOUT), keys);
    devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
    wallet.transfer(devnet.get_address(PAYEE), spent.amount).await?;
    let max_step_count = 10 * devnet.network.genesis.parameters.certificate_lifetime / STEP_BLOCKS;
    let mut steps = 0..max_step_count;
    for node in [WATCHER, RESTORED] {
        while has_graph(devnet, node, &spent).await? {
            assert!(steps.next().is_some(), "{node} keeps the graph of a spent vault");
            devnet.mine_in_lockstep(STEP_BLOCKS, &BlockConsumer::ALL).await?;
        }
    }
    assert!(has_graph(devnet, WATCHER, &live).await?);
    Ok(())
}

/// With no settlement of its own, the node can reach a height only through a snapshot.
async fn adopt_snapshot(devnet: &mut Devnet, node: NodeId) -> Result<()> {
    devnet.config.misbehaviours.insert(node, format!("{WITHOUT_REPLAY},settlement"));
    devnet.start_node(node)?;
    let has_adopted = |status: &NodeStatus| {
        status.skipped_blocks > MAX_REPLAY_BLOCKS
            && status.settlement_lag_blocks < status.skipped_blocks
    };
    wait_for_status(devnet, node, "adopts a snapshot", has_adopted).await?;
    restart_as(devnet, node, WITHOUT_REPLAY)?;
    let mut digests = Vec::new();
    for node in [node, PAYEE] {
        devnet.wait_for_final_block(node, &BlockConsumer::ALL).await?;
        digests
            .push(devnet.connect_node(node)?.call(&route::GET_SETTLEMENT, &[], &()).await?.digest);
    }
    assert_eq!(digests[0], digests[1]);
    Ok(())
}

async fn join_as_standing_watcher(devnet: &mut Devnet) -> Result<()> {
    adopt_snapshot(devnet, STANDING).await?;
    devnet.kill_nodes(&[STANDING]);
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    bond_watcher(devnet, &devnet.build_client()?, STANDING).await?;
    let node = devnet.connect_node(STANDING)?;
    wait_until("the standing watcher covers all 5 claimants", TIMEOUT, async || {
        let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
        Ok(channels.iter().filter(|channel| channel.covers_all_vaults).count() == 5)
    })
    .await?;
    devnet.base_admin.set_block_interval(None).await?;
    let status = mine_until_ready(devnet, STANDING).await?;
    assert!(status.skipped_blocks > MAX_REPLAY_BLOCKS && !status.is_signing);

    // Only the intervals that start from its peers' states can verify the snapshot.
    restart_as(devnet, STANDING, "without:snapshot-verification")?;
    wait_for_status(devnet, STANDING, "verifies the snapshot", |it| it.skipped_blocks == 0).await?;
    devnet.kill_nodes(&[STANDING]);
    Ok(())
}

async fn restore_operator(devnet: &mut Devnet) -> Result<()> {
    devnet.kill_nodes(&[RESTORED]);
    devnet.erase_data(RESTORED)?;
    adopt_snapshot(devnet, RESTORED).await?;
    let is_replaying = |status: &NodeStatus| {
        status.is_voting
            && status.unready_reason.as_ref().is_some_and(|it| it.contains("old channels"))
    };
    wait_for_status(devnet, RESTORED, "votes, and lacks its channels' history", is_replaying)
        .await?;
    assert_old_offer_refused(devnet).await?;
    devnet.config.misbehaviours.remove(&RESTORED);
    devnet.restart_nodes(&[RESTORED])?;
    wait_for_status(devnet, RESTORED, "verifies the snapshot", |it| it.skipped_blocks == 0).await?;
    mine_until_ready(devnet, RESTORED).await.map(drop)
}

async fn assert_old_offer_refused(devnet: &Devnet) -> Result<()> {
    let (genesis, claimant) = (&devnet.network.genesis, get_member(devnet, RESTORED)?);
    let (keys, claim_root) = (devnet.config.derive_keys(WATCHER), claimant.claim_root);
    let statement = Statement {
        program_root: Digest::ZERO,
        start_height: BaseHeight(1),
        start_state: Digest::ZERO,
        channel_root: claim_root,
        claim_root,
    };
    let (network_id, seed) =
        (genesis.compute_network_id(), ChannelSeed::derive(&keys, &Digest::ZERO));
    let offer = Offer::new(
        &network_id,
        &genesis.parameters,
        statement,
        claimant.claim_key,
        &keys.identity,
        &seed,
    )?;
    let peers = devnet.connect_peers(keys.identity)?;
    let result = peers.call(&claimant.address, &OpenChannel { offer }, TIMEOUT).await;
    let error = result.map(drop).unwrap_err().to_string();
    assert!(error.contains("starts before this node's snapshot"), "{error}");
    Ok(())
}

/// Its replay passes through ledgers in which the pruned vault is live.
async fn restore_cosigning_watcher(devnet: &mut Devnet) -> Result<()> {
    let log_file = devnet.config.get_log_file(WATCHER);
    devnet.kill_nodes(&[WATCHER]);
    devnet.erase_data(WATCHER)?;
    devnet.config.misbehaviours.insert(WATCHER, format!("{WITHOUT_REPLAY},settlement"));
    devnet.start_node(WATCHER)?;
    wait_until("the cosigning watcher asks for no snapshot", TIMEOUT, async || {
        Ok(fs::read_to_string(&log_file)?.contains("this watcher has cosigned"))
    })
    .await?;

    devnet.kill_nodes(&[WATCHER]);
    devnet.erase_data(WATCHER)?;
    devnet.config.misbehaviours.remove(&WATCHER);
    devnet.start_node(WATCHER)?;
    let status = wait_for_status(devnet, WATCHER, "signs again", |it| it.is_signing).await?;
    assert_eq!((status.skipped_blocks, status.missing_graph_count), (0, 0));
    let log = fs::read_to_string(log_file)?;
    assert!(!log.contains("from a signed snapshot") && !log.contains("no peer has the graphs"));
    Ok(())
}
