//! More than a third of the operators, but fewer than half, are killed for good under load.
//!
//! The others must take the side chain over with no new network, and keep every receipt. The rules
//! for that are those of era 2, which this scenario always uses.

use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use tovana_client::api::route;
use tovana_protocol::base::Tag;

use super::disputes::WATCHER;
use super::{Options, Run, steps};
use crate::check::{Chain, Report};
use crate::devnet::NodeId;
use crate::load::Load;
use crate::wait::wait_until;

/// The smallest committee whose surviving majority still tolerates a fault.
const MIN_OPERATOR_COUNT: usize = 7;
const LOAD_BLOCK_COUNT: u32 = 10;
const LOAD_BLOCK_INTERVAL_MS: u64 = 500;
const WAITING_BLOCK_INTERVAL_MS: u64 = 100;
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    anyhow::ensure!(options.era_2.is_some(), "quorum-loss needs era 2: era 1 has no takeovers");
    let mut options = options.clone();
    options.operator_count = options.operator_count.max(MIN_OPERATOR_COUNT);
    // As with the default windows, the silent operators lose their seats before forced progress.
    let parameters = &mut options.parameters;
    if parameters.silence_timeout + parameters.epoch_length > parameters.inclusion_timeout {
        parameters.silence_timeout = parameters.inclusion_timeout * 3 / 4;
        parameters.epoch_length = parameters.inclusion_timeout / 4;
    }
    let mut measurements = Vec::new();
    let script = async |run: &Run| lose_quorum(run, &mut measurements).await;
    let mut report = Run::execute(&options, options.build_devnet_config(), script).await?;
    measurements.into_iter().for_each(|(name, value)| report.add_measurement(name, value));
    Ok(report)
}

async fn lose_quorum(run: &Run, measurements: &mut Vec<(&'static str, u64)>) -> anyhow::Result<()> {
    let lost = choose_lost_operators(run);
    let load = start_load(run, 0).await?;
    run.wait_for_blocks(LOAD_BLOCK_COUNT).await?;
    run.devnet.kill_nodes(&lost);
    let (loss_time, loss_height) = (Instant::now(), run.base.get_tip_height().await?);
    run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await?;
    load.stop().await?;

    let has_takeover = |chain: &Chain| {
        chain.list_transactions().iter().any(|entry| matches!(entry.tag, Some(Tag::Takeover(_))))
    };
    let max_block_count = 2 * run.get_parameters().inclusion_timeout;
    run.wait_for_chain("the survivors take over", max_block_count, has_takeover).await?;
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let watcher = run.devnet.connect_node(WATCHER)?;
    let is_resumed = async || Ok(!watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.is_forced);
    wait_until("forced progress has ended", STEP_TIMEOUT, is_resumed).await?;

    let get_epoch = || run.history.get_newest_certificate().map(|it| it.header.epoch);
    let lost_epoch = get_epoch();
    ensure!(lost_epoch.is_some(), "no transfer got a receipt before the loss");
    let load = start_load(run, 1).await?;
    wait_until("receipts resume", STEP_TIMEOUT, async || Ok(get_epoch() > lost_epoch)).await?;
    let block_count = run.base.get_tip_height().await?.count_blocks_since(loss_height);
    measurements.extend([
        ("lost_operator_count", lost.len() as u64),
        ("resumption_blocks", block_count.into()),
        ("resumption_seconds", loss_time.elapsed().as_secs()),
    ]);
    run.wait_for_blocks(LOAD_BLOCK_COUNT).await?;
    load.stop().await
}

/// Returns 14 to 19 of 40.
fn choose_lost_operators(run: &Run) -> Vec<NodeId> {
    let (mut operators, mut rng) = (run.devnet.list_operators(), run.options.build_rng());
    operators.shuffle(&mut rng);
    operators
        .truncate(rng.random_range(run.options.get_fault_count() + 1..operators.len().div_ceil(2)));
    operators
}

/// Each phase has half of the accounts, because the loss leaves the first one's nonces unknown.
async fn start_load(run: &Run, phase_index: u64) -> anyhow::Result<Load> {
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let half = run.options.account_count / 2;
    steps::start_load(run, phase_index * half..(phase_index + 1) * half, 2 * STEP_TIMEOUT).await
}
