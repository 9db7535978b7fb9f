//! What every scenario does around its own script: start a devnet, record, audit and check.

use std::ops::Deref;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Context as _;
use tokio::sync::{Mutex, MutexGuard};
use tovana_chain::BaseClient;
use tovana_client::api::route;
use tovana_client::{Client, Network, NodeClient};
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_protocol::{BaseHeight, Era, Genesis, Parameters};

use super::Options;
use crate::audit::{Auditor, CATCH_UP_TIMEOUT, ChainRecorder, Coverage};
use crate::check::{Chain, Report, check_directory};
use crate::devnet::{Devnet, DevnetConfig, NodeId};
use crate::history::{HISTORY_FILE_NAME, HistoryWriter};
use crate::wait::{POLL_INTERVAL, wait_until};

/// Empty blocks can come this often for a few operators, and for many.
const SMALL_IDLE_INTERVAL_MS: u64 = 12;
const LARGE_IDLE_INTERVAL_MS: u64 = 20;
const MAX_SMALL_OPERATOR_COUNT: usize = 7;

pub struct Run {
    pub options: Options,
    pub devnet: Devnet,
    pub client: Client,
    pub base: BaseClient,
    pub history: HistoryWriter,
    chain: Mutex<ChainRecorder>,
    /// The least time between two blocks in lockstep. It is locked while a block is mined.
    pub(super) lockstep_interval: Mutex<Option<Duration>>,
    /// The genesis after the upgrade to each era, or its renewal.
    upgraded_geneses: [OnceLock<Genesis>; Era::ALL.len()],
}

impl Run {
    /// Runs `script` on a new devnet, and returns the checked report. If the script fails or a
    /// node crashes, the report still describes the run, and lists that as a violation.
    pub async fn execute(
        options: &Options,
        config: DevnetConfig,
        script: impl AsyncFnOnce(&Run) -> anyhow::Result<()>,
    ) -> anyhow::Result<Report> {
        let run = Self::start(options, config).await?;
        let script_result = tokio::select! {
            result = async { (script(&run).await, run.lockstep_interval.lock().await).0 } => result,
            result = run.mine_in_lockstep() => result,
            error = run.devnet.wait_for_crash() => Err(error),
        };
        // A script that ended early has dropped its load, which still records what was in flight.
        run.history.wait_for_tasks().await;
        let peak_memory_bytes = (run.devnet.list_operators().into_iter())
            .filter_map(|operator| run.devnet.read_peak_memory_bytes(operator))
            .max();
        let audit_result = run.record_audit().await.context("the audit failed");
        run.record_chain(run.base.get_tip_height().await?).await?;
        drop(run);

        let mut report = check_directory(&options.output_directory)?;
        if let Some(bytes) = peak_memory_bytes {
            report.add_measurement("operator_peak_memory_mib", bytes >> 20);
        }
        for error in [audit_result, script_result].into_iter().filter_map(Result::err) {
            report.add_cause(format!("{error:#}"));
        }
        Ok(report)
    }

    async fn start(options: &Options, config: DevnetConfig) -> anyhow::Result<Self> {
        let directory = &options.output_directory;
        // A scenario starts from genesis. It removes only the devnet of an earlier scenario.
        let has_devnet = config.get_node_directory(NodeId::Base).join("base.key").exists();
        anyhow::ensure!(
            !has_devnet || directory.join(HISTORY_FILE_NAME).exists(),
            "{} is not from an earlier scenario; choose another output directory",
            config.directory.display()
        );
        let history = HistoryWriter::create(directory)?;
        if has_devnet {
            std::fs::remove_dir_all(&config.directory)?;
        }
        let devnet = Devnet::start(config).await?;
        devnet.network.save(&directory.join(NETWORK_FILE_NAME))?;
        Ok(Self {
            options: options.clone(),
            client: devnet.build_client()?,
            base: devnet.base.clone(),
            chain: Mutex::new(ChainRecorder::create(directory)?),
            lockstep_interval: Mutex::default(),
            upgraded_geneses: Default::default(),
            devnet,
            history,
        })
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.get_genesis().parameters
    }

    /// Returns the genesis with the upgrades of [`Self::upgrade_network`].
    pub fn get_genesis(&self) -> &Genesis {
        let upgraded = self.upgraded_geneses.iter().rev().find_map(OnceLock::get);
        upgraded.unwrap_or(&self.devnet.network.genesis)
    }

    /// Upgrades the devnet, at most once to each `target`, and records that for the checker.
    /// `client` stays in the first era.
    pub async fn upgrade_network(&self, target: Era) -> anyhow::Result<&Genesis> {
        let genesis = self.devnet.upgrade_network(target).await?;
        let network = Network { genesis, ..self.devnet.network.clone() };
        network.save(&self.options.output_directory.join(NETWORK_FILE_NAME))?;
        let index = usize::from(network.genesis.get_era().get_number() - 1);
        Ok(self.upgraded_geneses[index].get_or_init(|| network.genesis))
    }

    /// Speeds the clock up in era 2, whose `claim_timeout` is four times as long. No move of a game
    /// may be left.
    pub async fn accelerate_claim_timeout(&self) -> anyhow::Result<()> {
        match (self.get_genesis().era_2, self.options.operator_count) {
            (None, _) => Ok(()),
            (_, ..=MAX_SMALL_OPERATOR_COUNT) => {
                self.set_block_interval(SMALL_IDLE_INTERVAL_MS).await
            }
            _ => self.set_block_interval(LARGE_IDLE_INTERVAL_MS).await,
        }
    }

    /// Returns the chain up to its last final block. Drop the guard before the next call.
    pub async fn read_final_chain(&self) -> anyhow::Result<impl Deref<Target = Chain> + '_> {
        let tip = self.base.get_tip_height().await?;
        let finalized =
            BaseHeight(tip.0.saturating_sub(self.get_parameters().get_finality_depth()));
        self.record_chain(finalized).await?;
        Ok(MutexGuard::map(self.chain.lock().await, |recorder| &mut recorder.chain))
    }

    /// Waits until `condition` holds for the final chain, and fails after `max_block_count` blocks.
    pub async fn wait_for_chain(
        &self,
        description: &str,
        max_block_count: u32,
        mut condition: impl FnMut(&Chain) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = self.base.get_tip_height().await?.add_blocks(max_block_count);
        loop {
            {
                let chain = self.read_final_chain().await?;
                if condition(&chain) {
                    return Ok(());
                }
                anyhow::ensure!(
                    chain.get_tip_height() < deadline,
                    "timed out after {max_block_count} blocks while waiting until {description}"
                );
            }
            tokio::time::sleep(4 * POLL_INTERVAL).await;
        }
    }

    pub async fn wait_for_blocks(&self, block_count: u32) -> anyhow::Result<()> {
        let height = self.base.get_tip_height().await?.add_blocks(block_count);
        while self.base.get_tip_height().await? < height {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn record_chain(&self, last_height: BaseHeight) -> anyhow::Result<()> {
        self.chain.lock().await.record_blocks(&self.base, last_height).await
    }

    /// Stops the base clock, and reads the final state from every honest node that still runs.
    async fn record_audit(&self) -> anyhow::Result<()> {
        self.devnet.base_admin.set_block_interval(None).await?;
        let nodes = self.list_synced_nodes().await?;
        let faulty = self.devnet.config.list_faulty_nodes().map(|it| self.devnet.get_address(it));
        let (directory, mut chain) = (&self.options.output_directory, self.chain.lock().await);
        let auditor = Auditor::connect(&self.client, &nodes).await?;
        auditor
            .record_audit(
                directory,
                &self.history,
                &mut chain,
                Coverage::Complete,
                faulty.collect(),
            )
            .await
    }

    /// Waits until the honest nodes have all executed the same operations, and returns them.
    async fn list_synced_nodes(&self) -> anyhow::Result<Vec<NodeClient>> {
        let is_honest = |node: &NodeId| {
            *node != NodeId::Base && self.devnet.config.list_faulty_nodes().all(|it| it != *node)
        };
        let nodes: Vec<_> = (self.devnet.list_running_nodes().into_iter().filter(is_honest))
            .map(|node| self.devnet.connect_node(node))
            .collect::<Result<_, _>>()?;
        wait_until("the honest nodes agree", CATCH_UP_TIMEOUT, async || {
            let requests = nodes.iter().map(|node| node.call(&route::GET_STATUS, &[], &()));
            let statuses = futures::future::try_join_all(requests).await?;
            let mut progress =
                statuses.iter().map(|status| (status.operation_count, status.base_height));
            let first = progress.next();
            Ok(progress.all(|other| Some(other) == first))
        })
        .await?;
        Ok(nodes)
    }
}
