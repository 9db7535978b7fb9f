//! Whose demanded data a node pays to post.

use std::time::Duration;

use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::misbehaviour::forged_checkpoint::ForgeCheckpoint;
use tovana_harness::misbehaviour::spurious_demands::DemandAllCheckpoints;
use tovana_harness::wait::wait_until;
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Segment};

use crate::support::Fixture;

const FORGER: NodeId = NodeId::Operator(0);
const DEMANDER: NodeId = NodeId::Watcher(1);
const TIMEOUT: Duration = Duration::from_secs(180);

#[tokio::test(flavor = "multi_thread")]
async fn nodes_post_nothing_of_a_fork_that_they_only_hold() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    (config.watcher_count, config.block_interval) = (2, Some(Duration::from_millis(200)));
    config.misbehaviours.insert(FORGER, "colluding".into());
    config.misbehaviours.insert(DEMANDER, "spurious-demands".into());
    let devnet = Devnet::start(config).await?;
    let segment = Segment::Operations(vec![vec![7; 15_000]]);
    let request = ForgeCheckpoint::new(&devnet, vec![segment.clone()], false);
    let segment_count = devnet.call_node(FORGER, &request, TIMEOUT).await?;
    let find_forged = async |node| {
        let status = devnet.connect_node(node)?.call(&route::GET_SETTLEMENT, &[], &()).await?;
        anyhow::Ok(
            status
                .pending_checkpoints
                .into_iter()
                .find(|pending| pending.segment_count == segment_count),
        )
    };

    devnet.base_admin.set_block_interval(None).await?;
    for node in [NodeId::Watcher(0), NodeId::Operator(1)] {
        let is_stored =
            async || Ok(find_forged(node).await?.is_some_and(|forged| forged.is_stored));
        wait_until("the node holds the fork's data", TIMEOUT, is_stored).await?;
    }
    devnet.kill_nodes(&[FORGER]);
    devnet.base_admin.set_block_interval(Some(Duration::from_millis(200))).await?;
    devnet.call_node(DEMANDER, &DemandAllCheckpoints, TIMEOUT).await?;
    let is_demanded = async || {
        Ok(find_forged(NodeId::Watcher(0))
            .await?
            .is_some_and(|forged| forged.missing_segment_count.is_some()))
    };
    wait_until("the fork is demanded", TIMEOUT, is_demanded).await?;
    let is_decided = async || Ok(find_forged(NodeId::Watcher(0)).await?.is_none());
    wait_until("the fork is no longer pending", TIMEOUT, is_decided).await?;

    for height in 0..=devnet.base.get_tip_height().await?.0 {
        let block = devnet.base.get_block(BaseHeight(height)).await?.unwrap();
        for output in block.txdata.iter().flat_map(|transaction| transaction.output.last()) {
            if let Some(Tag::PostedSegments(post)) =
                Tag::from_script(output.script_pubkey.as_bytes())
            {
                assert!(!post.segments.contains(&segment), "block {height} holds the fork's data");
            }
        }
    }
    Ok(())
}
