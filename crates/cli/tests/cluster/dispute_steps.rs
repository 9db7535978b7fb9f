//! Steps that the dispute tests share. Blocks wait for each move, so they pass at any speed.

use std::time::Duration;

use anyhow::Context as _;
use bitcoin::{OutPoint, Txid};
use futures::future::try_join_all;
use tovana_chain::ToBitcoin as _;
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_for;
use tovana_protocol::Member;

pub const CHEATER: NodeId = NodeId::Operator(0);
pub const TIMEOUT: Duration = Duration::from_secs(180);
pub const BLOCK_INTERVAL: Option<Duration> = Some(Duration::from_millis(100));

pub fn get_cheater(devnet: &Devnet) -> anyhow::Result<&Member> {
    let mut members = devnet.network.genesis.members.iter();
    members.find(|member| member.address == devnet.get_address(CHEATER)).context("no cheater")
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

pub fn restart_as(devnet: &mut Devnet, node: NodeId, misbehaviour: &str) -> anyhow::Result<()> {
    devnet.config.misbehaviours.insert(node, misbehaviour.into());
    devnet.restart_nodes(&[node])
}
