//! Opens a new side ledger. Members deposit their own stakes, and a treasury wallet deposits the
//! starting balances, through the same presigning as any other deposit.

use std::time::Duration;

use anyhow::Context as _;
use tovana_bridge::round_up_last_vault;
use tovana_chain::{Keys, ToBitcoin};
use tovana_client::api::{Totals, route};
use tovana_client::{Client, Wallet};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, DepositPurpose};

use super::{Devnet, NodeId};
use crate::wait::{wait_for, wait_until};

const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(900);
const BOOTSTRAP_BLOCK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const TREASURY_FEE_RESERVE: Amount = Amount(100_000_000);

/// Waits for every genesis member, so that no node refuses a client's first request. One machine
/// of several waits without a timeout, and after a restart only for its own members.
pub(super) async fn open_ledger(devnet: &Devnet, is_resumed: bool) -> anyhow::Result<()> {
    let mut members = devnet.config.list_members();
    let Some(hosts) = &devnet.config.hosts else {
        return run_bootstrap(devnet, true, &members).await;
    };
    members.retain(|node| !is_resumed || hosts.local_nodes.contains(node));
    let runs_base = hosts.local_nodes.contains(&NodeId::Base);
    while let Err(error) = run_bootstrap(devnet, runs_base, &members).await {
        tracing::warn!("still waiting for the other machines: {error:#}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Ok(())
}

/// Only the machine that runs the base ledger drives the bootstrap. The others wait for it.
async fn run_bootstrap(devnet: &Devnet, runs_base: bool, members: &[NodeId]) -> anyhow::Result<()> {
    let client = devnet.build_client()?;
    if runs_base {
        let admin = &devnet.base_admin;
        wait_until("the base ledger answers", BOOTSTRAP_TIMEOUT, async || {
            Ok(client.get_base_tip().await.map(|_| true)?)
        })
        .await?;
        let read_totals = async || Ok(Some(read_totals(&client).await?));
        let totals = wait_for("the side ledger answers", BOOTSTRAP_TIMEOUT, read_totals).await?;
        if !totals.is_open {
            admin.set_block_interval(Some(BOOTSTRAP_BLOCK_INTERVAL)).await?;
            deposit_allocation(devnet, &client)
                .await
                .context("cannot fund the starting balances")?;
            wait_until_open(devnet, &devnet.config.list_members()).await?;
            admin.set_block_interval(devnet.config.block_interval).await?;
        }
    }
    wait_until_open(devnet, members).await
}

async fn read_totals(client: &Client) -> anyhow::Result<Totals> {
    Ok(client.read_agreed(&route::GET_TOTALS, &[], &(), 1).await?)
}

async fn wait_until_open(devnet: &Devnet, members: &[NodeId]) -> anyhow::Result<()> {
    for member in members {
        let node = devnet.connect_node(*member)?;
        let description = format!("the ledger is open at {}", node.get_entry().api_url);
        wait_until(&description, BOOTSTRAP_TIMEOUT, async || {
            Ok(node.call(&route::GET_TOTALS, &[], &()).await?.is_open
                && node.call(&route::GET_STATUS, &[], &()).await?.is_synced)
        })
        .await?;
    }
    Ok(())
}

/// If an interrupted run has already deposited, the excess goes to the treasury's own balance.
async fn deposit_allocation(devnet: &Devnet, client: &Client) -> anyhow::Result<()> {
    let genesis = &devnet.network.genesis;
    let minimum = genesis.get_min_vault_amount();
    let amount = round_up_last_vault(genesis.allocation.total, &genesis.parameters, minimum);
    if amount == Amount::ZERO {
        return Ok(());
    }
    let keys = Keys::from_seed(devnet.config.get_accounts().derive_seed("treasury", 0));
    let coin =
        TxOut::to_key(keys.payout.get_output_key(), amount.saturating_add(TREASURY_FEE_RESERVE));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    let wallet = Wallet::new(client.clone(), keys);
    // Signers refuse until the watchers have opened their dispute channels.
    let deposit = wait_for("the signers certify the vaults", BOOTSTRAP_TIMEOUT, async || {
        let (coins, fee) = (wallet.list_coins().await?, client.quote_base_fee().await?);
        Ok(Some(wallet.certify_deposit(amount, fee, DepositPurpose::Allocation, &coins).await?))
    });
    Ok(wallet.complete_deposit(&deposit.await?, |_| {}).await?)
}
