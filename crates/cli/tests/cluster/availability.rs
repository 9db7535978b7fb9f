//! Side data that is demanded on the base ledger.

use std::time::Duration;

use anyhow::ensure;
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::misbehaviour::forged_checkpoint::{ForgeCheckpoint, PostWithheldSegments};
use tovana_harness::wait::wait_until;
use tovana_protocol::Segment;

use crate::support::Fixture;

const FORGER: NodeId = NodeId::Operator(0);
const TIMEOUT: Duration = Duration::from_secs(180);

#[tokio::test(flavor = "multi_thread")]
async fn data_withholding_passes() {
    Fixture::acquire().await.pass_scenario("data-withholding").await;
}

/// The watcher makes no demand, so an honest operator has to pay for one.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_settle_data_that_exists_only_in_posts() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.block_interval = Some(Duration::from_millis(200));
    config.misbehaviours.insert(FORGER, "colluding".into());
    config.misbehaviours.insert(NodeId::Watcher(0), "without:demand".into());
    let devnet = Devnet::start(config).await?;
    let read_status = async |node| {
        anyhow::Ok(devnet.connect_node(node)?.call(&route::GET_SETTLEMENT, &[], &()).await?)
    };

    let segments: Vec<_> =
        (0..8).map(|byte| Segment::Operations(vec![vec![byte; 15_000]; 5])).collect();
    let request = ForgeCheckpoint::new(&devnet, segments.clone(), true);
    let segment_count = devnet.call_node(FORGER, &request, TIMEOUT).await?;
    wait_until("the forged checkpoint is demanded", TIMEOUT, async || {
        let checkpoint = read_status(FORGER).await?.pending_checkpoints.pop();
        Ok(checkpoint.is_some_and(|checkpoint| checkpoint.missing_segment_count.is_some()))
    })
    .await?;
    devnet.call_node(FORGER, &PostWithheldSegments(request), TIMEOUT).await?;
    devnet.restart_nodes(&[NodeId::Watcher(0)])?;

    let nodes = devnet.config.list_members();
    let read_statuses =
        async || futures::future::try_join_all(nodes.iter().map(|node| read_status(*node))).await;
    wait_until("every node has settled the forged log", TIMEOUT, async || {
        Ok(read_statuses().await?.iter().all(|status| status.segment_count == segment_count))
    })
    .await?;
    devnet.base_admin.set_block_interval(None).await?;
    wait_until("every node has the same state digest", TIMEOUT, async || {
        let statuses = read_statuses().await?;
        ensure!(statuses.iter().all(|status| status.digest == statuses[0].digest), "{statuses:?}");
        Ok(true)
    })
    .await
}
