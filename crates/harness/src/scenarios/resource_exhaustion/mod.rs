//! Every known way to exhaust a node, all at once, during a challenge flood and ordinary traffic.
//!
//! The abuse goes only to the devnet that the scenario starts. The same flood then runs without it,
//! in the directory `baseline`, for the latency and the nodes' costs to compare with.

mod base_ledger;
mod connections;
mod costs;
mod limits;
mod requests;
mod traffic;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;

use self::limits::{OPEN_FILE_LIMIT, ProcessMonitor};
use self::requests::Strangers;
use self::traffic::{Counters, Traffic};
use super::challenge_flood::{Flood, Interference};
use super::{Options, Run};
use crate::check::Report;
use crate::devnet::{DevnetConfig, NodeId};
use crate::misbehaviour::FileVaultlessClaims;

/// It forwards forged heartbeats, and files Claims on indexes with no vault.
const ACCOMPLICE: NodeId = NodeId::Operator(1);
const VAULTLESS_CLAIM_COUNT: usize = 21_000;
/// Deposits need a quorum without the flood's cheater and the accomplice.
const MIN_OPERATOR_COUNT: usize = 7;
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

const MAX_LATENCY_RATIO: f64 = 2.0;
const MAX_CERTIFICATION_MS: u64 = 10_000;

#[derive(Default)]
struct Abuse {
    strangers: Option<Arc<Strangers>>,
    counters: Counters,
    monitor: ProcessMonitor,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let operator_count = options.operator_count.max(MIN_OPERATOR_COUNT);
    let options = Options { operator_count, ..options.clone() };
    let (mut config, mut abuse) = (build_config(&options), Abuse::default());
    let victim = config.derive_keys(NodeId::Operator(operator_count - 1)).get_address();
    config.misbehaviours.insert(ACCOMPLICE, format!("forging-claimant:{victim}"));
    let mut report = Flood::new(&options).run(&options, config, &mut abuse).await?;
    abuse.counters.check_goals(&mut report);
    report.add_measurement("node_peak_memory_mib", abuse.monitor.get_peak_memory_bytes() >> 20);
    check_goals(&options, &mut report);
    report.save(&options.output_directory)?;

    let baseline_options =
        Options { output_directory: options.output_directory.join("baseline"), ..options.clone() };
    let baseline = Flood::new(&options)
        .run(&baseline_options, build_config(&baseline_options), &mut ())
        .await?;
    baseline.save(&baseline_options.output_directory)?;
    for violation in &baseline.violations {
        report.add_violation(format!("in the baseline: {violation}"));
    }
    let (latency_ms, baseline_ms) = (report.latency_p99_ms, baseline.latency_p99_ms);
    report.add_measurement("baseline_latency_p99_ms", baseline_ms);
    report.require(
        latency_ms <= baseline_ms.map(|it| it * MAX_LATENCY_RATIO),
        format_args!("latency_p99_ms is {latency_ms:?}, over {MAX_LATENCY_RATIO} times the baseline's {baseline_ms:?}"),
    );
    costs::compare_costs(&options, &baseline_options.output_directory, &mut report)?;
    Ok(report)
}

fn build_config(options: &Options) -> DevnetConfig {
    DevnetConfig { open_file_limit: Some(OPEN_FILE_LIMIT), ..options.build_bridge_config() }
}

/// The flood checks its own: every claim defeated with a margin, and no request of a user failed.
fn check_goals(options: &Options, report: &mut Report) {
    let delay_ms = report.get_measurement("certification_max_ms");
    report.require(
        delay_ms <= Some(MAX_CERTIFICATION_MS),
        format_args!(
            "certification_max_ms is {delay_ms:?}; expected at most {MAX_CERTIFICATION_MS}"
        ),
    );
    let delay_blocks = report.fronting_max_blocks.max(report.forced_exit_max_blocks);
    let limit = options.parameters.fronting_timeout;
    report.require(
        delay_blocks <= Some(limit),
        format_args!("a withdrawal took {delay_blocks:?} blocks; expected at most {limit}"),
    );
    report.require(report.refused_count == Some(0), "valid transfers were refused");
    let count = report.get_measurement("vaultless_claim_count");
    let expected = options.scale_count(VAULTLESS_CLAIM_COUNT) as u64;
    report.require(
        count == Some(expected),
        format_args!(
            "{count:?} Claims with no vault were confirmed and not rejected; expected {expected}"
        ),
    );
}

impl Interference for Abuse {
    async fn prepare(&mut self, run: &Run) -> anyhow::Result<()> {
        let strangers = Strangers::new(run)?;
        base_ledger::fund_strangers(run, &strangers).await?;
        self.strangers = Some(strangers.into());
        Ok(())
    }

    async fn run(&self, run: &Run) -> anyhow::Result<Infallible> {
        let strangers = self.strangers.as_ref().context("the abuse was not prepared")?;
        let mut traffic = Traffic::new(strangers, &self.counters);
        connections::start_traffic(&mut traffic);
        requests::start_traffic(&mut traffic, &run.options);
        base_ledger::start_traffic(&mut traffic, &run.options);
        let claims = FileVaultlessClaims(run.options.scale_count(VAULTLESS_CLAIM_COUNT) as u32);
        run.devnet.call_node(ACCOMPLICE, &claims, CALL_TIMEOUT).await?;
        self.monitor.enforce_limits(&run.devnet).await
    }

    fn count_accomplices(&self) -> usize {
        1
    }
}
