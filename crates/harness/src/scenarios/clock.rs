//! The base clock of a run. It waits for no node, unless a test selects lockstep.

use std::time::Duration;

use tokio::time::sleep;

use super::Run;
use crate::devnet::NodeId;
use crate::wait::POLL_INTERVAL;

impl Run {
    /// Sets the base block interval, times the `slowdown` option.
    pub async fn set_block_interval(&self, interval_ms: u64) -> anyhow::Result<()> {
        self.replace_interval(Some(self.options.scale_interval(interval_ms))).await
    }

    /// No block is mined after it returns.
    pub async fn stop_clock(&self) -> anyhow::Result<()> {
        self.replace_interval(None).await
    }

    async fn replace_interval(&self, interval: Option<Duration>) -> anyhow::Result<()> {
        match self.options.lockstep_consumers {
            [] => self.devnet.base_admin.set_block_interval(interval).await?,
            _ => *self.lockstep_interval.lock().await = interval,
        }
        Ok(())
    }

    /// In lockstep, mines each block once every running node has processed the last final one.
    /// Returns only an error.
    pub(super) async fn mine_in_lockstep(&self) -> anyhow::Result<()> {
        loop {
            let interval = *self.lockstep_interval.lock().await;
            sleep(interval.unwrap_or(POLL_INTERVAL)).await;
            if interval.is_none() {
                continue;
            }
            for node in self.devnet.config.list_members() {
                self.wait_for_node(node).await?;
            }
            let interval = self.lockstep_interval.lock().await;
            if interval.is_some() {
                self.devnet.base_admin.mine_blocks(1).await?;
            }
        }
    }

    /// Returns at once if `node` is not running, or once the script kills it.
    async fn wait_for_node(&self, node: NodeId) -> anyhow::Result<()> {
        let wait_until_killed = async {
            while self.devnet.list_running_nodes().contains(&node) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_killed => Ok(()),
            result = self.devnet.wait_for_final_block(node, self.options.lockstep_consumers) => result,
        }
    }
}
