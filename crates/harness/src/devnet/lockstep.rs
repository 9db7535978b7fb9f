//! Mining that waits for the nodes, for a test whose result must not depend on the machine's speed.
//!
//! A test of a deadline sets a block interval instead, because a real base ledger waits for nobody.

use std::time::Duration;

use anyhow::ensure;
use tovana_client::api::route;
use tovana_protocol::BaseHeight;

use super::{Devnet, NodeId};
use crate::wait::wait_until;

const BLOCK_TIMEOUT: Duration = Duration::from_secs(180);

/// A part of a node that processes final base blocks.
#[derive(Clone, Copy, Debug)]
pub enum BlockConsumer {
    /// The guard's settlement, which needs no operator.
    Settlement,
    /// The replica's ledger, which imports blocks only while a quorum runs.
    SideLedger,
}

impl BlockConsumer {
    pub const ALL: [Self; 2] = [Self::Settlement, Self::SideLedger];
}

impl Devnet {
    /// Mines `block_count` blocks at once, and returns the tip when `consumers` of every running
    /// node have processed what became final. The devnet must have no block interval.
    pub async fn mine_in_lockstep(
        &self,
        block_count: u32,
        consumers: &[BlockConsumer],
    ) -> anyhow::Result<BaseHeight> {
        let tip = BaseHeight(self.base_admin.mine_blocks(block_count).await?);
        for node in self.list_running_nodes().into_iter().filter(|node| *node != NodeId::Base) {
            self.wait_for_final_block(node, consumers).await?;
        }
        Ok(tip)
    }

    /// Mines `block_count` blocks in steps, each once every running guard has seen the last. A node
    /// that misses a whole lease counts as having been away, and postpones its seal.
    pub async fn mine_without_absence(&self, block_count: u32) -> anyhow::Result<()> {
        let step_blocks = self.network.genesis.parameters.lease_renewal_interval;
        for mined_count in (0..block_count).step_by(step_blocks as usize) {
            let tip =
                self.base_admin.mine_blocks(step_blocks.min(block_count - mined_count)).await?;
            for node in self.list_running_nodes().into_iter().filter(|node| *node != NodeId::Base) {
                let admin = self.connect_admin(node);
                let has_tip = async || Ok(admin.get_node_status().await?.base_tip_height.0 >= tip);
                wait_until(&format!("{node} has block {tip}"), BLOCK_TIMEOUT, has_tip).await?;
            }
        }
        Ok(())
    }

    /// Waits until `consumers` of `node` are at the last final block, and not beyond it.
    pub async fn wait_for_final_block(
        &self,
        node: NodeId,
        consumers: &[BlockConsumer],
    ) -> anyhow::Result<()> {
        let depth = self.network.genesis.parameters.get_finality_depth();
        let expected = BaseHeight(self.base.get_tip_height().await?.0.saturating_sub(depth));
        let client = self.connect_node(node)?;
        wait_until(&format!("{node} has processed block {expected}"), BLOCK_TIMEOUT, async || {
            for consumer in consumers {
                let actual = match consumer {
                    BlockConsumer::Settlement => {
                        client.call(&route::GET_SETTLEMENT, &[], &()).await?.height
                    }
                    BlockConsumer::SideLedger => {
                        client.call(&route::GET_TOTALS, &[], &()).await?.base_height
                    }
                };
                ensure!(actual == expected, "{consumer:?} is at block {actual}");
            }
            Ok(true)
        })
        .await
    }
}
