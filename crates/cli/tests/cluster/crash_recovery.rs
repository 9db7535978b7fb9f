//! Acknowledged transfers survive the crash of every operator at once, and a watcher survives a
//! full disk.

use std::time::Duration;

use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::load::{Load, LoadOptions, Workload};
use tovana_harness::scenarios::Run;
use tovana_harness::wait::wait_until;

use crate::support::{Fixture, assert_passed};

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_transfers_survive_killing_all_operators() {
    let fixture = Fixture::acquire().await;
    let config = fixture.options.build_devnet_config();
    let workload = Workload::new(&config.get_accounts(), 300, Duration::from_secs(8));
    let report = Run::execute(&fixture.options, config, async |run| {
        let options =
            LoadOptions { transfer_timeout: Duration::from_secs(120), ..LoadOptions::default() };
        let mut load =
            Load::start(&run.client, &run.history, workload.generate_requests()?, options).await?;
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_millis(2_500)).await;
            run.devnet.restart_nodes(&run.devnet.list_operators())?;
        }
        load.wait().await
    });
    // The audit has asked for a proof of each transfer against the newest state root.
    let report = assert_passed(report.await.unwrap());
    assert_eq!(
        (report.transfer_count, report.timeout_count, report.refused_count),
        (Some(2_400), Some(0), Some(0))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_follows_the_base_ledger_after_its_disk_was_full() {
    let fixture = Fixture::acquire().await;
    let config = fixture.options.build_devnet_config();
    let devnet = Devnet::start(config).await.unwrap();
    // With the side chain stopped, the first write to fail is that of a base block.
    devnet.kill_nodes(&devnet.list_operators());
    tokio::time::sleep(Duration::from_secs(1)).await;
    devnet.fill_disk(NodeId::Watcher(0), Duration::from_secs(3)).await.unwrap();

    let watcher = devnet.connect_node(NodeId::Watcher(0)).unwrap();
    let read_height = async || {
        anyhow::Ok(watcher.call(&route::GET_BASE_STATUS, &[], &()).await?.finalized_height)
    };
    let tip = devnet.base.get_tip_height().await.unwrap();
    devnet.base_admin.mine_blocks(6).await.unwrap();
    let has_followed = async || Ok(read_height().await? >= tip);
    tokio::select! {
        result = wait_until("the watcher follows", Duration::from_secs(60), has_followed) => result.unwrap(),
        error = devnet.wait_for_crash() => panic!("{error:#}"),
    }
}
