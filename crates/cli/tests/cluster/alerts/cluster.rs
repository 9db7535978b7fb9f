//! A devnet with the default parameters, and the Prometheus that monitors it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use tokio::time::{sleep, timeout};
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::{NodeAdminClient, NodeStatus};
use tovana_protocol::{EraParameters, Parameters};

use super::prometheus::{Prometheus, format_alert_name, list_rules};
use crate::dispute_steps::{TIMEOUT, build_config};
use crate::payout_network::Network;
use crate::support::Fixture;

/// For rules that must not fire. A restart takes real time, which must be less than two blocks.
const SLOW_INTERVAL: Duration = Duration::from_secs(15);
/// For rules that must fire.
const FAST_INTERVAL: Duration = Duration::from_millis(200);
const REAL_INTERVAL_SECONDS: u64 = 60;
pub const HOUR_BLOCKS: u32 = 60;

pub struct Cluster {
    pub prometheus: Prometheus,
    pub network: Network,
    pub parameters: Parameters,
    /// The base tip and the time at which the current fault began.
    fault_start: (u32, Instant),
    pub fired_alerts: BTreeSet<&'static str>,
    _fixture: Fixture,
}

impl Cluster {
    pub async fn start(
        era_2: Option<EraParameters>,
        has_challenging_operators: bool,
    ) -> Result<Self> {
        let (fixture, parameters) = (Fixture::acquire().await, Parameters::default());
        let config = build_config(&fixture);
        let config = DevnetConfig {
            account_count: 8,
            parameters,
            era_2,
            has_challenging_operators,
            ..config
        };
        let network = Network::start(config).await?;
        let cluster = Self {
            prometheus: Prometheus::start(&network.devnet, &[SLOW_INTERVAL, FAST_INTERVAL])?,
            parameters: network.client.get_parameters().clone(),
            network,
            fault_start: (0, Instant::now()),
            fired_alerts: BTreeSet::new(),
            _fixture: fixture,
        };
        cluster.wait_for_scrapes().await.map(|()| cluster)
    }

    pub fn get_devnet(&self) -> &Devnet {
        &self.network.devnet
    }

    pub async fn get_tip(&self) -> Result<u32> {
        Ok(self.get_devnet().base.get_tip_height().await?.0)
    }

    pub async fn mine_blocks(&self, block_count: u32) -> Result<u32> {
        Ok(self.get_devnet().base_admin.mine_blocks(block_count).await?)
    }

    pub async fn wait_for_status(
        &self,
        node: NodeId,
        is_expected: impl Fn(&NodeStatus) -> bool,
    ) -> Result<NodeStatus> {
        let admin = NodeAdminClient::new(self.get_devnet().get_listen_addresses(node).admin, None);
        wait_for(&format!("{node} has the expected status"), TIMEOUT, async || {
            let status = admin.get_node_status().await?;
            ensure!(is_expected(&status), "{status:?}");
            Ok(Some(status))
        })
        .await
    }

    pub async fn wait_for_series(&self, query: &str) -> Result<()> {
        let has_series = async || Ok(!self.prometheus.run_query(query).await?.is_empty());
        wait_until(&format!("{query} has a result"), TIMEOUT, has_series).await
    }

    pub async fn wait_for_scrapes(&self) -> Result<()> {
        let (tip, count) = (self.get_tip().await?, self.get_devnet().config.list_members().len());
        let query =
            format!("count(tovana_side_height and tovana_base_tip_height >= {tip}) == {count}");
        self.wait_for_series(&query).await
    }

    /// Mines as fast as the nodes follow, and slowly while a move is unconfirmed.
    pub async fn advance_chain(&self, block_count: u32) -> Result<()> {
        let (mut tip, mut step_blocks) = (self.get_tip().await?, 1);
        let end = tip + block_count;
        while tip < end {
            (tip, step_blocks) = (self.mine_blocks(step_blocks.min(end - tip)).await?, 4);
            let is_current = |it: &NodeStatus| {
                it.base_tip_height.0 >= tip
                    && it.import_lag_blocks.max(it.settlement_lag_blocks) <= 20
            };
            for node in self.get_devnet().config.list_members() {
                let margin =
                    self.wait_for_status(node, is_current).await?.min_deadline_margin_blocks;
                if let Some(margin) = margin {
                    let missed_count = i64::from(self.parameters.select_timeout) - margin;
                    sleep(FAST_INTERVAL * missed_count.try_into().unwrap_or(0) / 2).await;
                    step_blocks = 1;
                }
            }
        }
        Ok(())
    }

    pub async fn settle_log(&self) -> Result<()> {
        let header = self.network.client.find_header(None).await?.context("the log is empty")?;
        let watcher = self.get_devnet().connect_node(NodeId::Watcher(0))?;
        wait_until("the log has settled", TIMEOUT, async || {
            self.advance_chain(8).await?;
            let settlement = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
            Ok(settlement.segment_count >= header.segment_count)
        })
        .await
    }

    pub async fn mine_during<T>(&self, action: impl Future<Output = Result<T>>) -> Result<T> {
        let mut action = std::pin::pin!(action);
        loop {
            match timeout(FAST_INTERVAL, &mut action).await {
                Ok(result) => return result,
                Err(_) => self.advance_chain(1).await?,
            }
        }
    }

    /// While a page is pending, blocks take as long as the rules assume, so that it can fire.
    pub async fn check_no_page(&self) -> Result<()> {
        let name = format_alert_name(".*", SLOW_INTERVAL);
        let pages = format!(r#"alertname=~"{name}",severity="page""#);
        let (active, fired) = (
            format!("ALERTS{{{pages}}}"),
            format!(r#"last_over_time(ALERTS{{{pages},alertstate="firing"}}[1d])"#),
        );
        self.wait_for_scrapes().await?;
        sleep(FAST_INTERVAL).await;
        loop {
            let is_clear = async || Ok(self.prometheus.run_query(&active).await?.is_empty());
            let result = wait_until("no page is pending", SLOW_INTERVAL, is_clear).await;
            assert_eq!(self.prometheus.run_query(&fired).await?, [""; 0]);
            if result.is_ok() {
                return Ok(());
            }
            self.advance_chain(1).await?;
        }
    }

    /// Ends the misbehaviour of `node`, and starts it if it is down.
    pub fn restore_node(&mut self, node: NodeId) -> Result<()> {
        self.network.devnet.config.misbehaviours.remove(&node);
        self.get_devnet().restart_nodes(&[node])
    }

    pub async fn begin_fault(&mut self) -> Result<()> {
        self.fault_start = (self.get_tip().await?, Instant::now());
        Ok(())
    }

    /// `selector` is an alert's name, and may have a label after a comma. The alert must become
    /// pending with no further block, and fire within half of `action_blocks` of the fault's start.
    pub async fn expect_alert(
        &mut self,
        selector: &str,
        node: NodeId,
        action_blocks: u32,
    ) -> Result<()> {
        let (name, labels) = selector.split_once(',').unwrap_or((selector, ""));
        let rule = list_rules().find(|rule| rule.name == name).context("no such rule")?;
        // A short window would hold too few scrapes.
        let interval = if rule.has_window { SLOW_INTERVAL } else { FAST_INTERVAL };
        let (alert_name, instance) =
            (format_alert_name(name, interval), self.get_devnet().get_listen_addresses(node).admin);
        let labels = format!(r#"alertname="{alert_name}",instance="{instance}",{labels}"#);
        self.wait_for_series(&format!("ALERTS{{{labels}}}")).await?;
        let (start_height, start_time) = self.fault_start;
        // The base ledger may be down. Nodes detect some faults by timeouts, which do not scale.
        let used_blocks = self.get_tip().await.map_or(0, |tip| tip - start_height)
            + start_time.elapsed().as_secs().div_ceil(REAL_INTERVAL_SECONDS) as u32
            + rule.delay_blocks;
        for _ in 0..rule.delay_blocks {
            sleep(interval).await;
            self.mine_blocks(1).await.ok();
        }
        self.wait_for_series(&format!(r#"ALERTS{{alertstate="firing",{labels}}}"#)).await?;
        println!("{selector} fired after {used_blocks} of {action_blocks} blocks");
        assert!(2 * used_blocks <= action_blocks, "{selector} left too little time");
        self.fired_alerts.insert(rule.name);
        Ok(())
    }

    pub async fn wait_for_recovery(&self) -> Result<()> {
        for node in self.get_devnet().config.list_members() {
            self.mine_during(self.wait_for_status(node, |it| it.is_ready && it.is_signing)).await?;
        }
        self.wait_for_scrapes().await?;
        // Each later alert must come from its own fault. Blocks are irregular here.
        let lasting =
            list_rules().filter(|it| it.has_window && self.fired_alerts.contains(it.name));
        // Other programs share the machine's volume, and may be filling it.
        let names: Vec<_> =
            lasting.map(|rule| rule.name).chain(["BaseStalled", "DiskFilling"]).collect();
        let query = format!(r#"ALERTS{{alertname!~".*({})"}}"#, names.join("|"));
        self.mine_during(wait_until("every alert has ended", TIMEOUT, async || {
            let alerts = self.prometheus.run_query(&query).await?;
            ensure!(alerts.is_empty(), "{alerts:?}");
            Ok(true)
        }))
        .await
    }
}
