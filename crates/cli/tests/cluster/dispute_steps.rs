//! Steps that the dispute tests share. Blocks wait for each move, so they pass at any speed.

use std::time::Duration;

use anyhow::Context as _;
use bitcoin::{OutPoint, Txid};
use futures::future::try_join_all;
use tovana_chain::ToBitcoin as _;
use tovana_client::Client;
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::Users;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{Amount, Member, Vault};

use crate::support::Fixture;

pub const CHEATER: NodeId = NodeId::Operator(0);
/// For each claimant.
pub const SPARE_COUNT: usize = 3;
pub const TIMEOUT: Duration = Duration::from_secs(180);
pub const BLOCK_INTERVAL: Option<Duration> = Some(Duration::from_millis(100));

/// Four operators, of which none challenges, and two accounts that can each bond a watcher.
pub fn build_config(fixture: &Fixture) -> DevnetConfig {
    DevnetConfig {
        account_count: 2,
        starting_balance: Amount(1_000_000_000),
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        ..fixture.options.build_bridge_config()
    }
}

pub fn get_member(devnet: &Devnet, node: NodeId) -> anyhow::Result<&Member> {
    let mut members = devnet.network.genesis.members.iter();
    members.find(|member| member.address == devnet.get_address(node)).context("no such member")
}

pub fn get_cheater(devnet: &Devnet) -> anyhow::Result<&Member> {
    get_member(devnet, CHEATER)
}

/// Returns a new vault that the cheater signed.
pub async fn deposit_vault(devnet: &Devnet) -> anyhow::Result<Vault> {
    deposit_until(devnet, true).await
}

/// Deposits until the cheater's presence among a vault's signers equals `has_cheater`.
pub async fn deposit_until(devnet: &Devnet, has_cheater: bool) -> anyhow::Result<Vault> {
    let client = Client::new(devnet.network.clone())?;
    let users = Users::new(&client, &HistoryWriter::create(&devnet.config.directory)?)?;
    wait_for("a deposit has the expected signers", TIMEOUT, async || {
        let mut record = users.deposit(0, Amount(1_000_000)).await?;
        anyhow::ensure!(record.error.is_none(), "{record:?}");
        let is_signer = record.signers.contains(&devnet.get_address(CHEATER));
        Ok(record.vaults.pop().filter(|_| is_signer == has_cheater))
    })
    .await
}

/// Waits until one of `outpoints` has a spender in the mempool, and makes that final.
pub async fn finalize_spend(devnet: &Devnet, outpoints: &[OutPoint]) -> anyhow::Result<Txid> {
    let find_spend = async || {
        let spends = outpoints.iter().map(|outpoint| devnet.base.get_spend(*outpoint));
        Ok(try_join_all(spends).await?.into_iter().flatten().next())
    };
    let spend = wait_for(&format!("one of {outpoints:?} is spent"), TIMEOUT, find_spend).await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    Ok(spend.txid)
}

/// Waits until every member's guard and replica have executed the block that is final now.
pub async fn wait_for_final_import(devnet: &Devnet) -> anyhow::Result<()> {
    let depth = devnet.network.genesis.parameters.get_finality_depth();
    let height = devnet.base.get_tip_height().await?.0 - depth;
    for node in devnet.config.list_members() {
        let client = devnet.connect_node(node)?;
        wait_until(&format!("{node} imports height {height}"), TIMEOUT, async || {
            Ok(client.call(&route::GET_SETTLEMENT, &[], &()).await?.height.0 >= height
                && client.call(&route::GET_STATUS, &[], &()).await?.base_height.0 >= height)
        })
        .await?;
    }
    Ok(())
}

/// Returns a Challenge that the watcher has broadcast.
pub async fn find_challenge(devnet: &Devnet) -> anyhow::Result<Option<Txid>> {
    for channel in devnet.connect_node(WATCHER)?.call(&route::LIST_CHANNELS, &[], &()).await? {
        let txid = channel.challenge_txid.to_bitcoin();
        if devnet.base.get_transaction(txid).await?.is_some() {
            return Ok(Some(txid));
        }
    }
    Ok(None)
}

/// Waits until the watcher has all its spares against `claimant`, and they cover every vault.
pub async fn wait_for_spares(devnet: &Devnet, claimant: NodeId) -> anyhow::Result<()> {
    let (watcher, address) = (devnet.connect_node(WATCHER)?, devnet.get_address(claimant));
    wait_until(&format!("the watcher has its spares against {claimant}"), TIMEOUT, async || {
        let mut channels = watcher.call(&route::LIST_CHANNELS, &[], &()).await?;
        channels.retain(|it| it.claimant == address && it.is_spare && it.is_unused);
        Ok(channels.iter().filter(|it| it.covers_all_vaults).count() == SPARE_COUNT)
    })
    .await
}

pub fn restart_as(devnet: &mut Devnet, node: NodeId, misbehaviour: &str) -> anyhow::Result<()> {
    devnet.config.misbehaviours.insert(node, misbehaviour.into());
    devnet.restart_nodes(&[node])
}
