//! An admitted watcher that has no seat stops deposits, so a failed `member join` must leave none.

use anyhow::{Result, ensure};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::Amount;

use crate::dispute_steps::{TIMEOUT, build_config, deposit_vault};
use crate::membership::{run_member, wait_for_output};
use crate::support::Fixture;

const STANDING: NodeId = NodeId::Watcher(1);
const ENTRANT: NodeId = NodeId::Watcher(2);

/// Returns the command, with the approval of the cosigning watcher.
pub async fn prepare_join(devnet: &Devnet, node: NodeId, url: &str) -> Result<String> {
    let directory = &devnet.config.directory;
    let apply = async || run_member(devnet, node, "apply").await.map(Some);
    let application = wait_for("the watcher applies", TIMEOUT, apply).await?;
    std::fs::write(directory.join("application.json"), application)?;
    let approval = run_member(devnet, WATCHER, "approve application.json").await?;
    std::fs::write(directory.join("approval.json"), approval)?;
    Ok(format!("join --url {url} --approvals approval.json"))
}

async fn is_cosigning(devnet: &Devnet, node: NodeId) -> Result<bool> {
    let snapshot = Client::new(devnet.network.clone())?.read_registry().await?;
    Ok(snapshot.is_some_and(|it| it.registry.is_cosigning(&devnet.get_address(node))))
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_join_admits_no_watcher_and_leave_ends_an_admission() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig {
        spare_watcher_count: 2,
        starting_balance: Amount(5_000_000_000),
        parameters: Default::default(),
        ..build_config(&fixture)
    };
    let devnet = Devnet::start(config).await?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(1));
    for node in [STANDING, ENTRANT] {
        devnet.start_node(node)?;
        wallet.transfer(devnet.get_address(node), Amount(2_000_000_000)).await?;
    }
    let url = devnet.get_api_url(STANDING);
    wait_for_output(&devnet, STANDING, &format!("bond --url {url}"), "standing watcher").await;
    for (node, url, expected) in [
        (STANDING, url, "is a standing watcher"),
        (ENTRANT, format!("http://{}.example", ["host"; 60].join(".")), "would refuse this node"),
    ] {
        let result = run_member(&devnet, node, &prepare_join(&devnet, node, &url).await?).await;
        ensure!(!is_cosigning(&devnet, node).await?, "{node} is admitted after {result:?}");
        assert!(result.unwrap_err().to_string().contains(expected));
    }

    // The command loses its node between the `Admit` and the Join.
    let join = prepare_join(&devnet, ENTRANT, &devnet.get_api_url(ENTRANT)).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let script = devnet.config.derive_keys(ENTRANT).payout.build_script();
    let is_posted = async || {
        Ok(devnet.base.list_coins(&script).await?.iter().any(|coin| coin.height.is_none()))
    };
    tokio::select! {
        result = run_member(&devnet, ENTRANT, &join) => panic!("no block is mined, but got {result:?}"),
        result = wait_until("the admission is in the mempool", TIMEOUT, is_posted) => result?,
    }
    devnet.kill_nodes(&[ENTRANT]);
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    assert!(is_cosigning(&devnet, ENTRANT).await?);
    devnet.start_node(ENTRANT)?;
    devnet.base_admin.set_block_interval(devnet.config.block_interval).await?;
    wait_for_output(&devnet, ENTRANT, "leave", "none").await;
    assert!(!is_cosigning(&devnet, ENTRANT).await?);
    deposit_vault(&devnet).await.map(drop)
}
