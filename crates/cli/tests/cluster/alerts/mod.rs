//! The shipped alert rules in a real Prometheus: a healthy day, and then each alert's fault.
//!
//! Time is counted in blocks, which the tests mine themselves, so they pass at any speed.

mod cluster;
mod faults;
pub mod prometheus;

use std::collections::BTreeSet;

use anyhow::Result;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Era, EraParameters};

use self::cluster::{Cluster, HOUR_BLOCKS};
use self::prometheus::list_rules;
use crate::dispute_steps::deposit_vault;
use crate::monitoring::list_dashboard_queries;

async fn run_healthy_day(era_2: Option<EraParameters>) -> Result<()> {
    let cluster = Cluster::start(era_2, true).await?;
    let (network, devnet) = (&cluster.network, cluster.get_devnet());
    let start_height = cluster.get_tip().await?;
    for hour in 1..=24 {
        if hour % 6 == 1 {
            cluster.mine_during(deposit_vault(devnet)).await?;
            let [request] = network.submit_requests([u64::from(1 + hour / 6)]).await?;
            cluster.mine_during(network.wait_for_payout(&request, None)).await?;
        }
        for node in devnet.config.list_members().into_iter().filter(|_| hour == 12) {
            devnet.restart_nodes(&[node])?;
            cluster.wait_for_status(node, |status| status.is_ready).await?;
        }
        let end_height = start_height + hour * HOUR_BLOCKS;
        cluster.advance_chain(end_height.saturating_sub(cluster.get_tip().await?)).await?;
        cluster.check_no_page().await?;
    }
    for query in list_dashboard_queries() {
        cluster.prometheus.run_query(&query).await?;
    }
    Ok(())
}

async fn cause_each_fault(era_2: Option<EraParameters>) -> Result<()> {
    let mut cluster = Cluster::start(era_2, false).await?;
    if era_2.is_some() {
        // A guard probes the signers only once its settled ledger is open.
        cluster.settle_log().await?;
    }
    cluster.stop_operators().await?;
    cluster.wait_for_recovery().await?;
    cluster.stop_base_ledger().await?;
    cluster.wait_for_recovery().await?;
    cluster.corrupt_replica().await?;
    cluster.wait_for_recovery().await?;
    cluster.fail_service().await?;
    cluster.stall_settlement().await?;
    cluster.wait_for_recovery().await?;
    cluster.lose_graphs().await?;
    cluster.wait_for_recovery().await?;
    cluster.unmount_mirror().await?;
    cluster.wait_for_recovery().await?;
    cluster.outbid_broadcasts().await?;
    cluster.wait_for_recovery().await?;
    // The network does not recover from these.
    cluster.file_false_claim().await?;
    cluster.settle_fork().await?;
    cluster.force_unaffordable_exit().await?;

    let mut expected: BTreeSet<_> = list_rules().map(|rule| rule.name).collect();
    expected.retain(|name| era_2.is_some() || !["ReleasesBlocked", "SealAwaited"].contains(name));
    expected.remove("InvalidCertifiedBlock");
    // It reads days of samples, which only deploy/alerts.test.yml has.
    expected.remove("DiskFilling");
    // It needs gigabytes of log, so it too fires only there.
    expected.remove("UnsettledData");
    assert_eq!(cluster.fired_alerts, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn healthy_day_pages_nobody_in_era_1() -> Result<()> {
    run_healthy_day(None).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn healthy_day_pages_nobody_in_era_2() -> Result<()> {
    run_healthy_day(build_era_parameters(Era::NEWEST)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn each_fault_fires_its_alert_in_time_in_era_1() -> Result<()> {
    cause_each_fault(None).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn each_fault_fires_its_alert_in_time_in_era_2() -> Result<()> {
    cause_each_fault(build_era_parameters(Era::NEWEST)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn invalid_certified_block_fires_its_alert_in_time() -> Result<()> {
    for _ in 0..16 {
        if Cluster::start(None, false).await?.certify_invalid_block().await? {
            return Ok(());
        }
    }
    anyhow::bail!("no Byzantine quorum finalized an invalid block")
}
