//! Transfers, deposits, withdrawals and a dispute, under a seeded schedule of faults, while a
//! third of the operators are Byzantine.
//!
//! A fault may cost time, and nothing else. So once the last one is over, every transfer must have
//! a receipt, all money that was sent must arrive, and no honest node may have lost its stake.

mod faults;
mod twin;

use std::fs::File;
use std::io::Write as _;

use anyhow::{Context as _, ensure};
use tokio::process::Child;
use tovana_client::api::route;
use tovana_protocol::Amount;

use self::faults::{ScheduledFault, generate_schedule, wait_until_synced};
use self::twin::Twin;
use super::disputes::{
    WATCHER, deposit_signed_vault, file_false_claims, is_resolved, read_stake, require_defeat,
    wait_for_claims,
};
use super::{Options, Run};
use crate::check::{Chain, Evidence, Report, list_claims, list_games};
use crate::devnet::{Links, NodeId};
use crate::history::get_unix_time_us;
use crate::load::{BridgeWorkload, Load, LoadOptions, Workload};
use crate::misbehaviour::byzantine::MARKER_FILE_NAME;

const CHEATER: NodeId = NodeId::Operator(0);
const EQUIVOCATOR: NodeId = NodeId::Operator(1);
/// The time without a fault after each one. It lets a move of the dispute become final.
const RECOVERY_BLOCKS: u32 = 6;
const LOAD_BLOCKS_PER_ROUND: u32 = 150;
/// A request that takes longer has failed.
const TRANSFER_TIMEOUT_BLOCKS: u32 = 450;
const BLOCK_INTERVAL_MS: u64 = 400;
const WAITING_INTERVAL_MS: u64 = 40;
const TRANSFER_RATE: usize = 3_000;
/// Of deposits, and of withdrawals.
const BRIDGE_REQUEST_COUNT: usize = 1_000;
/// Far below the default, so that restarted nodes read and download snapshots.
const SNAPSHOT_INTERVAL_OPERATIONS: u64 = 1_000;
const FAULTS_FILE_NAME: &str = "faults.log";

#[derive(Clone, Copy)]
struct Plan {
    round_count: u32,
    /// A game and its claim take 2,000 base blocks, which is most of a run.
    has_dispute: bool,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    run_plan(options, Plan { round_count: 3, has_dispute: true }).await
}

pub async fn run_short_scenario(options: &Options) -> anyhow::Result<Report> {
    run_plan(options, Plan { round_count: 1, has_dispute: false }).await
}

async fn run_plan(options: &Options, plan: Plan) -> anyhow::Result<Report> {
    let mut config = options.build_devnet_config();
    config.has_challenging_operators = false;
    config.block_interval = Some(options.scale_interval(BLOCK_INTERVAL_MS));
    config.snapshot_interval_operations = Some(SNAPSHOT_INTERVAL_OPERATIONS);
    let operators: Vec<_> = (0..options.operator_count).map(NodeId::Operator).collect();
    let (byzantine, honest) = operators.split_at(options.get_fault_count().max(1));
    for &node in byzantine {
        let name = if node == CHEATER { "byzantine-claimant" } else { "byzantine" };
        config.misbehaviours.insert(node, name.into());
    }
    let schedule =
        generate_schedule(&mut options.build_rng(), &operators, honest, plan.round_count as usize);

    // The nodes need their links until the audit is over.
    let mut links = Links::default();
    let mut report = Run::execute(options, config, async |run| {
        // The load does not use the last account.
        let depositors = std::iter::repeat(options.account_count - 1);
        // A Claim on a released vault needs no Reject, so the disputed vault must exceed the credit
        // that any payer can earn from the load.
        let max_amount = run.get_parameters().max_vault_amount;
        let amount = if plan.has_dispute { max_amount } else { Amount(5_000_000) };
        let vault = deposit_signed_vault(run, CHEATER, depositors, amount).await?;
        let twin = byzantine.contains(&EQUIVOCATOR).then(|| Twin::new(EQUIVOCATOR)).transpose()?;
        let mut load = start_load(run, plan.round_count).await?;
        run.wait_for_blocks(run.get_parameters().confirmations + 1).await?;
        if plan.has_dispute {
            file_false_claims(run, CHEATER, vec![vault]).await?;
            wait_for_claims(run, "the false claim is final", &[CHEATER], 1, |_| true).await?;
        }
        let _twin_process = reconnect_nodes(run, &mut links, twin.as_ref()).await?;
        inject_faults(run, &links, &schedule).await?;
        for &node in honest.iter().chain([&WATCHER]) {
            wait_until_synced(&run.devnet, node).await?;
        }
        load.wait().await?;
        if plan.has_dispute {
            wait_for_outcomes(run).await?;
        }
        check_seats(run, honest).await
    })
    .await?;
    report.add_measurement("fault_count", schedule.len());
    check_goals(options, &mut report)?;
    if plan.has_dispute {
        let is_repaid = report.true_claims_repaid == report.true_claim_count;
        report.require(is_repaid, "a true claim was not repaid");
        require_defeat(&mut report, 1, 1);
    }
    Ok(report)
}

/// Deposits and withdrawals come from accounts that also send and receive transfers.
async fn start_load(run: &Run, round_count: u32) -> anyhow::Result<Load> {
    let options = &run.options;
    let accounts = run.devnet.config.get_accounts();
    let block_interval = options.scale_interval(BLOCK_INTERVAL_MS);
    let duration = block_interval * LOAD_BLOCKS_PER_ROUND * round_count;
    let rate = options.get_transfer_rate(TRANSFER_RATE);
    let workload = Workload {
        accounts: 0..accounts.account_count - 1,
        ..Workload::new(&accounts, rate, duration)
    };
    let count = options.scale_count(BRIDGE_REQUEST_COUNT);
    let requests = BridgeWorkload::new(&workload, count, count)
        .merge_requests(workload.generate_requests()?)?;
    let load_options = LoadOptions {
        transfer_timeout: block_interval * TRANSFER_TIMEOUT_BLOCKS,
        bridge_timeout: 2 * block_interval * TRANSFER_TIMEOUT_BLOCKS,
        ..LoadOptions::default()
    };
    Load::start(&run.client, &run.history, requests, load_options).await
}

/// Restarts every node behind proxies, and turns the Byzantine ones on.
async fn reconnect_nodes(
    run: &Run,
    links: &mut Links,
    twin: Option<&Twin>,
) -> anyhow::Result<Option<Child>> {
    let (devnet, members) = (&run.devnet, run.devnet.config.list_members());
    for &node in &members {
        let locate = |peer| match twin {
            Some(twin) => twin.locate_peer(devnet, node, peer),
            None => devnet.get_listen_addresses(peer),
        };
        links.route_node(devnet, node, locate).await?;
    }
    for &node in devnet.config.misbehaviours.keys() {
        File::create(devnet.config.get_data_directory(node).join(MARKER_FILE_NAME))?;
    }
    devnet.restart_nodes(&members)?;
    match twin {
        Some(twin) => Ok(Some(twin.start_process(devnet, links).await?)),
        None => Ok(None),
    }
}

async fn inject_faults(
    run: &Run,
    links: &Links,
    schedule: &[ScheduledFault],
) -> anyhow::Result<()> {
    let mut log = File::create(run.options.output_directory.join(FAULTS_FILE_NAME))?;
    for ScheduledFault { fault, duration_blocks } in schedule {
        run.wait_for_blocks(RECOVERY_BLOCKS).await?;
        let (time_us, tip) = (get_unix_time_us(), run.base.get_tip_height().await?);
        let duration = run.options.scale_interval(BLOCK_INTERVAL_MS * duration_blocks);
        writeln!(log, "{time_us} base height {tip}: {fault:?} for {duration:?}")?;
        fault.inject(run, links, duration).await.with_context(|| format!("during {fault:?}"))?;
    }
    Ok(())
}

async fn wait_for_outcomes(run: &Run) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let is_decided = |chain: &Chain| {
        list_games(chain)
            .iter()
            .any(|game| game.transcript.disprove.is_some() || game.transcript.outcome.is_some())
    };
    run.wait_for_chain("the game is decided", parameters.game_timeout, is_decided).await?;
    run.set_block_interval(WAITING_INTERVAL_MS).await?;
    wait_for_claims(run, "the false claim is resolved", &[CHEATER], 1, is_resolved).await?;
    run.accelerate_claim_timeout().await?;
    run.wait_for_chain("every claim is resolved", 2 * parameters.claim_timeout, |chain| {
        list_claims(chain).iter().all(is_resolved)
    })
    .await?;
    ensure!(
        read_stake(run, WATCHER, CHEATER).await? == Amount::ZERO,
        "the cheater has kept its stake"
    );
    Ok(())
}

async fn check_seats(run: &Run, honest: &[NodeId]) -> anyhow::Result<()> {
    let members = run.devnet.connect_node(WATCHER)?.call(&route::LIST_MEMBERS, &[], &()).await?;
    for &node in honest.iter().chain([&WATCHER]) {
        let address = run.devnet.get_address(node);
        let is_seated =
            members.iter().any(|status| status.member.address == address && status.is_active);
        ensure!(is_seated, "honest {node} has lost its seat");
    }
    Ok(())
}

/// A deposit or withdrawal may fail cleanly during a fault, before it has moved any money.
fn check_goals(options: &Options, report: &mut Report) -> anyhow::Result<()> {
    let measured = report.clone();
    report.require(measured.timeout_count == Some(0), "a transfer never got a receipt");
    report.require(measured.refused_count == Some(0), "a valid transfer was refused");
    let Evidence { deposits, withdrawals, .. } = Evidence::load_history(&options.output_directory)?;
    let sent_count = deposits.iter().filter(|deposit| deposit.is_broadcast).count();
    let signed_count = withdrawals.iter().filter(|record| record.request.is_some()).count();
    report.require(
        measured.deposits_credited == Some(sent_count),
        "a broadcast deposit was not credited",
    );
    report.require(
        measured.withdrawals_paid == Some(signed_count),
        "a signed withdrawal was not paid",
    );
    report.require(
        2 * sent_count > deposits.len() && 2 * signed_count > withdrawals.len(),
        "most deposits or withdrawals failed before they started, so the run shows little",
    );
    Ok(())
}
