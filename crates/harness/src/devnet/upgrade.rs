//! Upgrades a devnet, as its members would with `tovana upgrade`.

use std::time::Duration;

use anyhow::{Context as _, anyhow};
use tovana_node::NodeAdminClient;
use tovana_node::genesis::build_next_era_parameters;
use tovana_protocol::{BaseHeight, Era, EraParameters, Genesis};

use super::{Devnet, NodeId};
use crate::wait::{wait_for, wait_until};

const UPGRADE_TIMEOUT: Duration = Duration::from_secs(1_800);
/// Each poll makes one node call every member.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const UPGRADE_BLOCK_INTERVAL: Duration = Duration::from_millis(200);

impl Devnet {
    pub fn connect_admin(&self, node: NodeId) -> NodeAdminClient {
        let token_file = self.config.get_data_directory(node).join("admin.token");
        NodeAdminClient::new(self.get_listen_addresses(node).admin, Some(token_file)).accept_stale()
    }

    /// Returns the genesis with the upgrades that the first running member knows of.
    pub async fn fetch_genesis(&self) -> anyhow::Result<Genesis> {
        let client = self.list_admin_clients().pop().context("no member is running")?;
        let fetch = async || Ok(Some(client.get_network().await?.genesis));
        wait_for("a member describes the network", UPGRADE_TIMEOUT, fetch).await
    }

    /// Upgrades through each era up to `target`, or renews the current era if it is not earlier.
    pub async fn upgrade_network(&self, target: Era) -> anyhow::Result<Genesis> {
        let mut genesis = self.fetch_genesis().await?;
        loop {
            let era_parameters = build_next_era_parameters(genesis.era_2, target);
            tracing::info!("upgrading the devnet to {}", era_parameters.get_era());
            genesis = self.commit_era(era_parameters, genesis.get_era_height()).await?;
            if genesis.get_era() >= target {
                return Ok(genesis);
            }
        }
    }

    /// Consents on each running member, and returns once all of them are ready in the new era.
    async fn commit_era(
        &self,
        era_parameters: EraParameters,
        old_height: BaseHeight,
    ) -> anyhow::Result<Genesis> {
        for client in self.list_admin_clients() {
            let consent = async || client.set_upgrade_consent(Some(era_parameters)).await.map(Some);
            wait_for("a member has consented", UPGRADE_TIMEOUT, consent).await?;
        }
        for client in self.list_admin_clients() {
            wait_for_new_era(&client, era_parameters, old_height).await?;
        }
        self.fetch_genesis().await
    }

    /// Reads the era of a resumed devnet, and upgrades an earlier one if `upgrades_on_resume` is set.
    pub(super) async fn adopt_era(&mut self) -> anyhow::Result<()> {
        if self.list_admin_clients().is_empty() {
            return Ok(());
        }
        self.network.genesis = self.fetch_genesis().await?;
        let target = Era::from_parameters(self.config.era_2.as_ref());
        if self.config.upgrades_on_resume && self.network.genesis.get_era() < target {
            self.base_admin.set_block_interval(Some(UPGRADE_BLOCK_INTERVAL)).await?;
            self.network.genesis = tokio::select! {
                result = self.upgrade_network(target) => result?,
                error = self.wait_for_crash() => return Err(error),
            };
            self.base_admin.set_block_interval(self.config.block_interval).await?;
        }
        Ok(())
    }

    fn list_admin_clients(&self) -> Vec<NodeAdminClient> {
        let members = self.list_running_nodes().into_iter().filter(|node| *node != NodeId::Base);
        members.map(|node| self.connect_admin(node)).collect()
    }
}

async fn wait_for_new_era(
    client: &NodeAdminClient,
    era_parameters: EraParameters,
    old_height: BaseHeight,
) -> anyhow::Result<()> {
    let mut logged = Vec::new();
    wait_until("a member is ready in the new era", UPGRADE_TIMEOUT, async || {
        if client.get_network().await?.genesis.get_era_height() > old_height {
            let reason = client.get_node_status().await?.unready_reason;
            return reason.map_or(Ok(true), |reason| Err(anyhow!(reason)));
        }
        let status = client.get_upgrade_status(era_parameters).await?;
        let reasons = [&status.obstacles[..], &status.waiting_for].concat();
        if reasons != logged
            && let Some(reason) = reasons.first()
        {
            tracing::info!("the upgrade is waiting: {reason}");
        }
        logged = reasons;
        tokio::time::sleep(STATUS_INTERVAL).await;
        Err(anyhow!("{status:?}"))
    })
    .await
}
