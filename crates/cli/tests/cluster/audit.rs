//! The audit after a failed script, and over connections that break.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tovana_client::{Client, Network};
use tovana_harness::audit::{Coverage, audit_devnet};
use tovana_harness::check::{Check, check_directory};
use tovana_harness::devnet::Devnet;
use tovana_harness::history::HistoryWriter;
use tovana_harness::load::{BridgeWorkload, Load, LoadOptions, Workload};
use tovana_harness::scenarios::Run;
use tovana_node::genesis::NETWORK_FILE_NAME;

use crate::support::{EXECUTABLE, Fixture, assert_passed};

const BROKEN_CONNECTION_COUNT: u64 = 6;

async fn start_load(run: &Run, duration: Duration) -> anyhow::Result<Load> {
    run.set_block_interval(200).await?;
    let transfers = Workload::new(&run.devnet.config.get_accounts(), 300, duration);
    let count = 2 * duration.as_secs() as usize;
    let requests = BridgeWorkload::new(&transfers, count, count)
        .merge_requests(transfers.generate_requests()?)?;
    Load::start(&run.client, &run.history, requests, LoadOptions::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn script_that_fails_under_load_reports_only_its_error() {
    let fixture = Fixture::acquire().await;
    let script = async |run: &Run| {
        let _load = start_load(run, Duration::from_secs(60)).await?;
        run.wait_for_blocks(20).await?;
        anyhow::bail!("planted failure")
    };
    let config = fixture.options.build_devnet_config();
    let report = Run::execute(&fixture.options, config, script).await.unwrap();
    assert_eq!(report.violations, ["planted failure"]);
    assert_eq!(report.checks, Check::ALL);
    assert!(
        report.withdrawals_paid < report.withdrawal_count || report.timeout_count > Some(0),
        "{report}"
    );
}

/// The devnet has upgraded, and its network file is still that of era 1.
pub async fn check_audit_uses_era_2(devnet: &Devnet) -> anyhow::Result<()> {
    let [input, output] = ["bench", "audit"].map(|name| devnet.config.directory.join(name));
    HistoryWriter::create(&input)?;
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(["audit", "--partial", "--network"]).arg(devnet.config.get_network_file());
    // Only the choice of rules is tested. The nodes are not idle, as a verdict would require.
    command.arg("--output-dir").args([&output, &input]).output().await?;
    assert!(Network::load(&output.join(NETWORK_FILE_NAME))?.genesis.era_2.is_some());
    Ok(())
}

/// Replaces `url` with that of a proxy, which closes its first connections in mid-response.
async fn insert_faulty_proxy(url: &mut String, proxies: &mut JoinSet<()>) -> anyhow::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let target = std::mem::replace(url, format!("http://{}", listener.local_addr()?));
    proxies.spawn(async move {
        let mut connections = JoinSet::new();
        for index in 0.. {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut server =
                TcpStream::connect(target.trim_start_matches("http://")).await.unwrap();
            let limit_bytes =
                if index < BROKEN_CONNECTION_COUNT { 1_000 * index } else { u64::MAX };
            connections.spawn(async move {
                let ((mut requests, mut client), (responses, mut server)) =
                    (client.split(), server.split());
                let mut responses = tokio::io::AsyncReadExt::take(responses, limit_bytes);
                tokio::select! {
                    _ = tokio::io::copy(&mut requests, &mut server) => {}
                    _ = tokio::io::copy(&mut responses, &mut client) => {}
                }
            });
        }
    });
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_survives_broken_connections() {
    let fixture = Fixture::acquire().await;
    let directory = fixture.options.output_directory.join("audit");
    let script = async |run: &Run| {
        start_load(run, Duration::from_secs(1)).await?.wait().await?;
        let (mut network, mut proxies) = (run.devnet.network.clone(), JoinSet::new());
        let urls = network.nodes.iter_mut().map(|node| &mut node.api_url);
        for url in urls.chain([&mut network.base_url]) {
            insert_faulty_proxy(url, &mut proxies).await?;
        }
        network.nodes[1].api_url = "http://127.0.0.1:1".to_owned();
        let history = HistoryWriter::create(&directory)?;
        history.copy_requests(&run.options.output_directory)?;
        network.save(&directory.join(NETWORK_FILE_NAME))?;
        let client = Client::new(network)?;
        audit_devnet(&client, &directory, &history, Coverage::Complete, BTreeSet::new()).await
    };
    let config = fixture.options.build_devnet_config();
    assert_passed(Run::execute(&fixture.options, config, script).await.unwrap());
    let report = assert_passed(check_directory(&directory).unwrap());
    assert_eq!(report.checks, Check::ALL);
    let network = Network::load(&directory.join(NETWORK_FILE_NAME)).unwrap();
    assert_eq!(report.unreachable_nodes, [network.nodes[1].address]);
}
