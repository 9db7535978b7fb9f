//! `tovana member` against a devnet of real processes.

use std::time::Duration;

use anyhow::ensure;
use tovana_client::{Client, Network, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{Amount, Parameters};

use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(120);
const STAKE: Amount = Amount(1_000_000_000);

/// Returns the standard output, or fails with the standard error.
pub async fn run_member(devnet: &Devnet, node: NodeId, arguments: &str) -> anyhow::Result<String> {
    let output = tokio::process::Command::new(EXECUTABLE)
        .args(["member", "--admin", &devnet.get_listen_addresses(node).admin.to_string()])
        .args(arguments.split(' '))
        .current_dir(&devnet.config.directory)
        .output()
        .await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Retries, because the node may be starting or a few blocks behind.
pub async fn wait_for_output(devnet: &Devnet, node: NodeId, arguments: &str, expected: &str) {
    let description = format!("`member {arguments}` on {node} prints {expected:?}");
    let poll = async || {
        let output =
            run_member(devnet, node, arguments).await.unwrap_or_else(|error| error.to_string());
        ensure!(output.contains(expected), "{output}");
        Ok(true)
    };
    wait_until(&description, TIMEOUT, poll).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_join_and_leave_in_each_role() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let directory = &fixture.options.output_directory;
    let devnet = Devnet::start(DevnetConfig {
        spare_operator_count: 1,
        spare_watcher_count: 2,
        account_count: 1,
        starting_balance: Amount(4 * STAKE.0),
        block_interval: Some(Duration::from_millis(100)),
        parameters: Parameters { epoch_length: 20, ..build_short_parameters() },
        ..DevnetConfig::new(directory, EXECUTABLE)
    })
    .await?;
    let (operator, cosigner, standing) =
        (NodeId::Operator(4), NodeId::Watcher(1), NodeId::Watcher(2));
    [operator, cosigner, standing].into_iter().try_for_each(|node| devnet.start_node(node))?;
    let build_url = |node| format!("--url {}", devnet.get_api_url(node));
    let p2p_address = devnet.get_listen_addresses(operator).p2p;
    let join = format!("join {} --p2p-address {p2p_address}", build_url(operator));
    wait_for_output(&devnet, operator, &join, "No seat is vacant: 1 of the operators").await;
    wait_for_output(&devnet, operator, &join, "nothing was locked; pass --yes").await;
    let join = join + " --yes";
    wait_for_output(&devnet, operator, &join, &format!("send {STAKE} to tov1")).await;

    let keys = devnet.config.get_accounts().derive_account_keys(0);
    let mut wallet = Wallet::new(Client::new(devnet.network.clone())?, keys);
    for node in [operator, cosigner, standing] {
        wallet.transfer(devnet.get_address(node), STAKE).await?;
    }
    let write_application = async |node| {
        let apply = async || run_member(&devnet, node, "apply").await.map(Some);
        let application = wait_for(&format!("{node} applies"), TIMEOUT, apply).await?;
        anyhow::Ok(std::fs::write(directory.join("application.json"), application)?)
    };
    // Returns the argument that names the approval's file.
    let write_approval = async |approver| {
        let approval = run_member(&devnet, approver, "approve application.json").await?;
        std::fs::write(directory.join(format!("{approver}.json")), approval)?;
        anyhow::Ok(format!(" {approver}.json"))
    };
    write_application(operator).await?;
    let mut join = join + " --approvals";
    for approver in [NodeId::Operator(1), NodeId::Operator(2)] {
        join += &write_approval(approver).await?;
    }
    wait_for_output(&devnet, operator, &join, "queued, until 1 of the operators leave").await;
    wait_for_output(&devnet, NodeId::Operator(0), "leave", "left at base height").await;
    wait_for_output(&devnet, NodeId::Operator(0), "status", "the stake is locked until").await;
    wait_for_output(&devnet, operator, "status", "seated").await;
    let bond = format!("bond {}", build_url(standing));
    wait_for_output(&devnet, standing, &bond, "standing watcher").await;

    write_application(cosigner).await?;
    let mut join = format!("join {} --approvals", build_url(cosigner));
    for approver in [NodeId::Operator(1), NodeId::Operator(2), operator, NodeId::Watcher(0)] {
        if approver == NodeId::Watcher(0) {
            wait_for_output(&devnet, cosigner, &join, "has not approved this node").await;
        }
        join += &write_approval(approver).await?;
    }
    wait_for_output(&devnet, cosigner, &join, "seated").await;

    // With the leaver and another operator down, a receipt needs the newcomer's vote.
    run_member(&devnet, operator, "export-network current.toml").await?;
    let network = Network::load(&directory.join("current.toml"))?;
    let is_listed = |node| network.find_node(&devnet.get_address(node)).is_some();
    assert_eq!([NodeId::Operator(0), operator].map(is_listed), [false, true]);
    devnet.kill_nodes(&[NodeId::Operator(0), NodeId::Operator(1)]);
    let client = Client::new(network)?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.derive_keys(standing));
    wallet.transfer(devnet.get_address(operator), Amount(1)).await?;
    Ok(())
}

/// Starts a devnet, and returns a wallet that waits out a restart of its operators.
async fn start_network(fixture: &Fixture) -> anyhow::Result<(Devnet, Wallet)> {
    let devnet = Devnet::start(fixture.options.build_devnet_config()).await?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0));
    Ok((devnet, wallet))
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_announcements_by_every_operator_stop_no_receipt() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, mut wallet) = start_network(&fixture).await?;
    // A socket that is bound and does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind("127.0.0.1:0".parse()?)?;
    let closed = socket.local_addr()?;
    for p2p_argument in [String::new(), format!(" --p2p-address {closed}")] {
        let announce = format!("announce --url http://{closed}{p2p_argument}");
        for operator in devnet.list_operators() {
            wait_for_output(&devnet, operator, &announce, "seated").await;
        }
        devnet.restart_nodes(&devnet.list_operators())?;
        wallet.transfer(devnet.get_address(NodeId::Watcher(0)), Amount(1)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn announced_addresses_replace_stale_ones_in_the_network_file() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, mut wallet) = start_network(&fixture).await?;
    for operator in devnet.list_operators() {
        let (url, p2p) = (devnet.get_api_url(operator), devnet.get_listen_addresses(operator).p2p);
        let announce = format!("announce --url {url} --p2p-address localhost:{}", p2p.port());
        wait_for_output(&devnet, operator, &announce, "seated").await;
    }
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind("127.0.0.1:0".parse()?)?;
    let (closed, mut network) = (socket.local_addr()?, devnet.network.clone());
    for node in network.nodes.iter_mut().filter(|node| node.p2p_address.is_some()) {
        (node.api_url, node.p2p_address) = (format!("http://{closed}"), Some(closed.into()));
    }
    network.save(&devnet.config.get_genesis_directory().join("network.toml"))?;
    devnet.restart_nodes(&devnet.list_operators())?;
    wallet.transfer(devnet.get_address(NodeId::Watcher(0)), Amount(1)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replacing_every_operator_strands_no_vault() {
    Fixture::acquire().await.pass_scenario("rotation").await;
}
