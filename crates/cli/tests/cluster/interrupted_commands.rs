//! A `member` command that ends between its registry entry and its action on the side ledger.

use anyhow::Result;
use tokio::process::Command;
use tovana_client::{Client, Wallet};
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::wait_until;
use tovana_protocol::Amount;

use crate::dispute_steps::{TIMEOUT, build_config};
use crate::support::{EXECUTABLE, Fixture};
use crate::watcher_admission::prepare_join;

const STANDING: NodeId = NodeId::Watcher(1);
const ENTRANT: NodeId = NodeId::Watcher(2);
const BALANCE: Amount = Amount(2_000_000_000);

/// Stops mining, and returns the arguments with which `ENTRANT` joins.
async fn start_devnet(fixture: &Fixture, nodes: &[NodeId]) -> Result<(Devnet, String)> {
    let config = DevnetConfig {
        spare_watcher_count: 2,
        starting_balance: Amount(3 * BALANCE.0),
        parameters: Default::default(),
        ..build_config(fixture)
    };
    let devnet = Devnet::start(config).await?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(1));
    for &node in nodes {
        devnet.start_node(node)?;
        wallet.transfer(devnet.get_address(node), BALANCE).await?;
    }
    let join = prepare_join(&devnet, ENTRANT, &devnet.get_api_url(ENTRANT)).await?;
    devnet.base_admin.set_block_interval(None).await?;
    Ok((devnet, join))
}

/// Kills the command once its registry entry is in the mempool. Repeats one that the node refuses
/// while it catches up.
async fn interrupt_command(devnet: &Devnet, node: NodeId, arguments: &str) -> Result<()> {
    let script = devnet.config.derive_keys(node).payout.build_script();
    let is_posted = async || {
        Ok(devnet.base.list_coins(&script).await?.iter().any(|coin| coin.height.is_none()))
    };
    wait_until(&format!("{node} accepts `member {arguments}`"), TIMEOUT, async || {
        let mut child = Command::new(EXECUTABLE)
            .args(["member", "--admin", &devnet.get_listen_addresses(node).admin.to_string()])
            .args(arguments.split(' '))
            .current_dir(&devnet.config.directory)
            .kill_on_drop(true)
            .spawn()?;
        tokio::select! {
            _ = child.wait() => return Ok(false),
            result = wait_until("the entry is in the mempool", TIMEOUT, &is_posted) => result?,
        }
        child.kill().await?;
        Ok(true)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_finishes_a_join_and_a_bond_whose_commands_were_killed() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, join) = start_devnet(&fixture, &[STANDING, ENTRANT]).await?;
    let bond = format!("bond --url {}", devnet.get_api_url(STANDING));
    interrupt_command(&devnet, ENTRANT, &join).await?;
    interrupt_command(&devnet, STANDING, &bond).await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    for node in [ENTRANT, STANDING] {
        wait_until(&format!("the ledger has a record of {node}"), TIMEOUT, async || {
            let status = devnet.connect_admin(node).get_membership().await?;
            Ok(status.member.is_some() || status.standing_watcher.is_some())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_crashed_after_its_admission_reports_the_missing_join() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, join) = start_devnet(&fixture, &[ENTRANT]).await?;
    interrupt_command(&devnet, ENTRANT, &join).await?;
    devnet.restart_nodes(&[ENTRANT])?;
    let admin = devnet.connect_admin(ENTRANT);
    wait_until("the entrant has a recent head", TIMEOUT, async || {
        let status = admin.get_node_status().await?;
        Ok(status.import_lag_blocks == 0 && status.side_balance == BALANCE)
    })
    .await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    wait_until("the registry duty fails", TIMEOUT, async || {
        Ok(admin.get_node_status().await?.failing_duties.contains_key(&Duty::Registry))
    })
    .await
}
