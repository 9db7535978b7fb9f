//! A network whose state has years of keys, finished withdrawals and spent vaults.
//!
//! The records are part of the genesis state, so the log and the base chain are new. Every node
//! stores all of them, so there is only one operator.

use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use rand::RngExt as _;
use tovana_chain::{Keys, ToBitcoin as _};
use tovana_client::api::{VaultState, WithdrawalState, route};
use tovana_client::{IdempotencyKey, Wallet};
use tovana_node::membership::MembershipChange;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Endpoint};

use super::disputes::WATCHER;
use super::steps::STEP_TIMEOUT;
use super::{Options, Run, build_short_parameters};
use crate::aged_state::{
    SHARD_KEY_COUNT, SHARD_RECORD_COUNT, SHARD_WITHDRAWAL_COUNT, derive_payment_key, derive_sender,
    list_vault_indexes,
};
use crate::check::Report;
use crate::devnet::NodeId;
use crate::load::{BridgeWorkload, Load, LoadOptions, Workload};
use crate::wait::{wait_for, wait_until};

const COLD_RECORD_COUNT: usize = 50_000_000;
const TRANSFER_RATE: usize = 3_000;
const LOAD_DURATION: Duration = Duration::from_secs(60);
const BRIDGE_REQUEST_COUNT: f64 = 20.0;
const SAMPLE_COUNT: usize = 20;
const LOAD_BLOCK_INTERVAL_MS: u64 = 1_000;
const WAITING_BLOCK_INTERVAL_MS: u64 = 100;
/// Makes the standing watcher download a snapshot, as it would after years.
const MAX_REPLAY_BLOCKS: u32 = 100;
const OPERATOR: NodeId = NodeId::Operator(0);
const STANDING_WATCHER: NodeId = NodeId::Watcher(1);

const MAX_OPERATOR_MEMORY_MIB: u64 = 2_048;
const MAX_RESTART_DURATION: Duration = Duration::from_secs(30);
const MAX_JOIN_DURATION: Duration = Duration::from_secs(3_600);

#[derive(Default)]
struct Measurements {
    peak_memory_bytes: u64,
    /// From the start of the load until it has settled.
    cpu_time: Duration,
    restart_duration: Duration,
    join_duration: Duration,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    ensure!(options.era_2.is_some(), "aged-network needs era 2 or later: era 1 has no keys");
    ensure!(!options.has_faulty_watcher, "aged-network takes no faulty watcher");
    let options =
        &Options { operator_count: 1, parameters: build_short_parameters(), ..options.clone() };
    let mut config = options.build_devnet_config();
    config.spare_watcher_count = 1;
    config.max_replay_blocks = Some(MAX_REPLAY_BLOCKS);
    let shard_count =
        options.scale_count(COLD_RECORD_COUNT).div_ceil(SHARD_RECORD_COUNT as usize) as u32;
    config.aged_shard_count = shard_count;

    let mut measured = Measurements::default();
    let script = async |run: &Run| run_script(run, shard_count, &mut measured).await;
    let mut report = Run::execute(options, config, script).await?;
    let last_peak = report.get_measurement("operator_peak_memory_mib");
    let memory_mib = last_peak.unwrap_or_default().max(measured.peak_memory_bytes >> 20);
    report.add_measurement("cold_record_count", u64::from(shard_count) * SHARD_RECORD_COUNT);
    report.add_measurement("operator_peak_memory_mib", memory_mib);
    report.add_measurement("operator_cpu_seconds", measured.cpu_time.as_secs_f64());
    report.add_measurement("restart_seconds", measured.restart_duration.as_secs_f64());
    report.add_measurement("watcher_join_seconds", measured.join_duration.as_secs_f64());
    let is_complete = report.timeout_count == Some(0) && report.refused_count == Some(0);
    report.require(is_complete, "transfers timed out or were refused");
    report.require(report.deposits_credited == report.deposit_count, "a deposit was not credited");
    report.require(report.withdrawals_paid == report.withdrawal_count, "a withdrawal was not paid");
    report.require(
        memory_mib <= MAX_OPERATOR_MEMORY_MIB,
        format_args!("the operator used over {MAX_OPERATOR_MEMORY_MIB} MiB"),
    );
    // A run in lockstep proves no deadline.
    report.require(
        measured.restart_duration <= MAX_RESTART_DURATION || !options.lockstep_consumers.is_empty(),
        format_args!("the restart took over {MAX_RESTART_DURATION:?}"),
    );
    Ok(report)
}

async fn run_script(
    run: &Run,
    shard_count: u32,
    measured: &mut Measurements,
) -> anyhow::Result<()> {
    check_old_records(run, shard_count, OPERATOR).await?;
    let read_cpu_time = || run.devnet.read_cpu_time(OPERATOR).unwrap_or_default();
    let start_cpu_time = read_cpu_time();
    run_load(run).await?;
    // The load settles, so the guard has executed it too.
    run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await?;
    run.wait_for_blocks(4 * run.get_parameters().availability_window).await?;
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    measured.cpu_time = read_cpu_time().saturating_sub(start_cpu_time);
    measured.peak_memory_bytes = run.devnet.read_peak_memory_bytes(OPERATOR).unwrap_or_default();

    let start = Instant::now();
    run.devnet.restart_nodes(&[OPERATOR])?;
    wait_until_ready(run, OPERATOR).await?;
    measured.restart_duration = start.elapsed();
    check_old_records(run, shard_count, OPERATOR).await?;
    check_old_records(run, shard_count, WATCHER).await?;

    measured.join_duration = join_standing_watcher(run).await?;
    check_old_records(run, shard_count, STANDING_WATCHER).await
}

async fn run_load(run: &Run) -> anyhow::Result<()> {
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let (options, accounts) = (&run.options, run.devnet.config.get_accounts());
    // With a fixed rate, a run with few records has the same load, and is the baseline.
    let scale = if options.transfer_rate.is_some() { 1.0 } else { options.scale };
    let duration = LOAD_DURATION.mul_f64(scale.clamp(0.05, 1.0));
    let workload = Workload::new(&accounts, options.get_transfer_rate(TRANSFER_RATE), duration);
    let request_count = (BRIDGE_REQUEST_COUNT * scale).ceil() as usize;
    let bridge = BridgeWorkload::new(&workload, request_count, request_count);
    let requests = bridge.merge_requests(workload.generate_requests()?)?;
    Load::start(&run.client, &run.history, requests, LoadOptions::default()).await?.wait().await
}

/// Reads random records from `node`, and has keys proved against a certified root.
async fn check_old_records(run: &Run, shard_count: u32, node: NodeId) -> anyhow::Result<()> {
    wait_until_ready(run, node).await?;
    let (node, mut random) = (run.devnet.connect_node(node)?, run.options.build_rng());
    for _ in 0..SAMPLE_COUNT {
        let shard_index = random.random_range(0..shard_count);
        let (sender, nonce) =
            (derive_sender(shard_index), random.random_range(0..2 * SHARD_KEY_COUNT));
        let (key, expected) =
            (derive_payment_key(nonce), (nonce < SHARD_KEY_COUNT).then_some(nonce));
        let withdrawal_nonce = nonce % SHARD_WITHDRAWAL_COUNT;
        let vault_index = random.random_range(list_vault_indexes(shard_index));
        let read_records = async || {
            let (proved, is_proved) =
                run.client.read_key_record(sender, IdempotencyKey(key)).await?;
            let record = node.call(&route::GET_PAYMENT_RECORD, &[&sender, &key], &()).await?;
            let withdrawal =
                node.call(&route::GET_WITHDRAWAL, &[&sender, &withdrawal_nonce], &()).await?;
            let vault = node.call(&route::GET_VAULT, &[&vault_index], &()).await?;
            Ok(is_proved.then_some(([proved, record], withdrawal.state, vault.state)))
        };
        let (records, withdrawal, vault) =
            wait_for("the old records are served", STEP_TIMEOUT, read_records).await?;
        let nonces = records.map(|record| record.map(|record| record.nonce));
        ensure!(
            nonces == [expected; 2],
            "key {key} of {sender} has nonces {nonces:?}; expected {expected:?}"
        );
        ensure!(withdrawal == WithdrawalState::Paid, "an old withdrawal is {withdrawal:?}");
        ensure!(vault == VaultState::Spent, "old vault {vault_index} is {vault:?}");
    }
    Ok(())
}

/// Returns the time from its start, with only the genesis files, until it covers every vault.
async fn join_standing_watcher(run: &Run) -> anyhow::Result<Duration> {
    let (devnet, address) = (&run.devnet, run.devnet.get_address(STANDING_WATCHER));
    let (keys, stake) = (
        Keys::from_seed(devnet.config.get_accounts().derive_seed("sponsor", 0)),
        run.get_parameters().watcher_stake,
    );
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(3 * stake.0));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    let mut sponsor = Wallet::new(run.client.clone().with_timeout(STEP_TIMEOUT), keys);
    sponsor.deposit(Amount(2 * stake.0), |_| {}).await?;
    sponsor.transfer(address, stake).await?;

    let start = Instant::now();
    devnet.start_node(STANDING_WATCHER)?;
    let endpoint = Endpoint { url: devnet.get_api_url(STANDING_WATCHER), consensus_address: None };
    let (admin, bond) =
        (devnet.connect_admin(STANDING_WATCHER), MembershipChange::Bond { endpoint });
    let post_bond = async || Ok(admin.apply_change(&bond).await.map(|_| true)?);
    wait_until("the standing watcher has a bond", MAX_JOIN_DURATION, post_bond).await?;
    let (node, claimant_count) =
        (devnet.connect_node(STANDING_WATCHER)?, devnet.config.list_members().len());
    wait_until("the standing watcher covers every vault", MAX_JOIN_DURATION, async || {
        let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
        Ok(channels.iter().filter(|channel| channel.covers_all_vaults).count() >= claimant_count)
    })
    .await?;
    wait_until_ready(run, STANDING_WATCHER).await?;
    Ok(start.elapsed())
}

async fn wait_until_ready(run: &Run, node: NodeId) -> anyhow::Result<()> {
    let admin = run.devnet.connect_admin(node);
    wait_until(&format!("{node} is ready"), MAX_JOIN_DURATION, async || {
        let status = admin.get_node_status().await?;
        ensure!(status.is_ready, "{}", status.unready_reason.context("it gives no reason")?);
        Ok(true)
    })
    .await
}
