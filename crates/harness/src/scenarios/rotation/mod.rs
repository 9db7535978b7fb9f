//! Operators leave with unresolved claims while the watcher is hours behind, and in the end every
//! seat has a new operator.
//!
//! 1. Two operators redeem and claim hundreds of vaults.
//! 2. The watcher is paused. Both give notice, one also files false claims, and newcomers take the
//!    seats under transfer load.
//! 3. The watcher resumes, and plays its game while the remaining operators are replaced.
//! 4. Every vault of the first operators is rolled over or repaid, and the leaver's stake is released.
//! 5. A wallet that knows only the genesis verifies a receipt.

mod seats;
mod sponsor;
mod stakes;

use std::time::Duration;

use anyhow::ensure;
use tovana_client::api::{VaultState, route};
use tovana_protocol::{Amount, MAX_STAGE_COUNT, Vault};

use self::seats::{give_notice, queue_newcomers, replace_operators, wait_for_newcomers};
use self::sponsor::Sponsor;
use super::disputes::{
    GAME_INTERVAL_MS, WAITING_INTERVAL_MS, WATCHER, deposit_vaults, file_false_claims, is_repaid,
    is_resolved, list_vault_outpoints, read_stake, require_defeat, wait_for_claims,
};
use super::{Options, Run};
use crate::check::{Claim, Report, list_claims};
use crate::devnet::NodeId;
use crate::load::{Load, LoadOptions, Workload};
use crate::misbehaviour::CHALLENGER_SERVICES;

const LEAVER: NodeId = NodeId::Operator(0);
const CHEATER: NodeId = NodeId::Operator(1);
const LEAVER_CLAIM_COUNT: usize = 300;
/// The cheater makes this many true claims, and as many false ones.
const CHEATER_CLAIM_COUNT: usize = 20;
const VAULT_AMOUNT: Amount = Amount(10_000);
const TRANSFER_RATE: usize = 1_000;
/// Longer than the load runs.
const LOAD_DURATION: Duration = Duration::from_secs(600);

#[derive(Default)]
struct Measurements {
    /// The honest leaver's open claims when it lost its seat.
    unresolved_claim_count: usize,
    original_vault_count: usize,
    committee_change_count: usize,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    ensure!(options.operator_count >= 4, "rotation needs at least 4 operators");
    let mut config = options.build_devnet_config();
    config.has_challenging_operators = false;
    config.spare_operator_count = options.operator_count;
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    if options.era_2.is_some() {
        config.misbehaviours.insert(LEAVER, format!("claims-only:{CHALLENGER_SERVICES}"));
    }
    // The first newcomers must be seated while the watcher is behind.
    let epoch_count = count_first_leavers(options).div_ceil(options.get_fault_count()) as u32;
    let epoch_length = &mut config.parameters.epoch_length;
    *epoch_length = (get_lag_blocks(options) / epoch_count).min(*epoch_length);

    let mut measurements = Measurements::default();
    let mut report = Run::execute(options, config, async |run| {
        tokio::select! {
            result = run_script(run, &mut measurements) => result,
            Err(error) = stakes::watch_stakes(run) => Err(error),
        }
    })
    .await?;
    check_goals(options, &measurements, &mut report);
    Ok(report)
}

/// 360 blocks with the default parameters: 6 hours.
fn get_lag_blocks(options: &Options) -> u32 {
    options.parameters.challenge_window / 4 * 3
}

fn count_first_leavers(options: &Options) -> usize {
    options.get_fault_count().max(2)
}

async fn run_script(run: &Run, measurements: &mut Measurements) -> anyhow::Result<()> {
    let (options, first_leavers) = (&run.options, 0..count_first_leavers(&run.options));
    run.set_block_interval(GAME_INTERVAL_MS).await?;
    let mut sponsor = Sponsor::fund_newcomers(run).await?;
    let free_vaults = create_claims(run, &mut sponsor).await?;
    let original_vaults = list_vault_outpoints(&*run.read_final_chain().await?);
    measurements.original_vault_count = original_vaults.len();

    run.set_block_interval(GAME_INTERVAL_MS).await?;
    queue_newcomers(run, first_leavers.clone()).await?;
    let load = start_load(run).await?;
    run.devnet.pause_node(WATCHER)?;
    let lag = async {
        run.wait_for_blocks(get_lag_blocks(options)).await?;
        run.devnet.resume_node(WATCHER)
    };
    let departures = async {
        give_notice(run, first_leavers.clone()).await?;
        file_false_claims(run, CHEATER, free_vaults).await?;
        wait_for_newcomers(run, first_leavers.clone()).await?;
        count_open_claims(run, LEAVER).await
    };
    ((), measurements.unresolved_claim_count) = tokio::try_join!(lag, departures)?;
    run.wait_for_blocks(run.get_parameters().select_timeout).await?;
    load.stop().await?;

    let game = async {
        let parameters = run.get_parameters();
        let round_blocks = 2 * (parameters.confirmations + 1);
        run.wait_for_blocks(parameters.challenge_window / 4 + MAX_STAGE_COUNT * round_blocks)
            .await?;
        run.set_block_interval(WAITING_INTERVAL_MS).await
    };
    tokio::try_join!(game, replace_operators(run, first_leavers.end..options.operator_count))?;
    run.accelerate_claim_timeout().await?;
    wait_for_repayments(run, &original_vaults).await?;
    check_honest_claims(run).await?;
    measurements.committee_change_count = sponsor.verify_receipt_from_genesis(run).await?;
    Ok(())
}

/// Returns once both leavers have claimed, with the vaults that the cheater will claim falsely.
async fn create_claims(run: &Run, sponsor: &mut Sponsor) -> anyhow::Result<Vec<Vault>> {
    let [leaver_count, cheater_count] =
        [LEAVER_CLAIM_COUNT, CHEATER_CLAIM_COUNT].map(|count| run.options.scale_count(count));
    let vault_count = (leaver_count + 2 * cheater_count) as u64;
    let last_accounts = (1..=vault_count).map(|offset| run.options.account_count - offset);
    let deposits: Vec<_> = last_accounts.map(|account| (account, VAULT_AMOUNT)).collect();
    let vaults = deposit_vaults(run, &deposits).await?;

    // A node redeems whatever it can afford, and no other vault is this small.
    for (node, count) in [(LEAVER, leaver_count), (CHEATER, cheater_count)] {
        sponsor.pay_node(run, node, Amount(VAULT_AMOUNT.0 * count as u64)).await?;
    }
    run.set_block_interval(WAITING_INTERVAL_MS).await?;
    let claim_count = leaver_count + cheater_count;
    wait_for_claims(run, "the leavers claim", &[LEAVER, CHEATER], claim_count, |_| true).await?;

    let (node, mut free_vaults) = (run.devnet.connect_node(LEAVER)?, Vec::new());
    for vault in vaults {
        if node.call(&route::GET_VAULT, &[&vault.index], &()).await?.state == VaultState::Credited {
            free_vaults.push(vault);
        }
    }
    Ok(free_vaults)
}

async fn start_load(run: &Run) -> anyhow::Result<Load> {
    let (accounts, options) = (run.devnet.config.get_accounts(), &run.options);
    let rate = options.get_transfer_rate(TRANSFER_RATE);
    let duration = LOAD_DURATION.mul_f64(options.slowdown.max(1.0));
    let workload = Workload {
        accounts: 0..accounts.account_count / 2,
        ..Workload::new(&accounts, rate, duration)
    };
    Load::start(&run.client, &run.history, workload.generate_requests()?, LoadOptions::default())
        .await
}

/// Waits until `original_vaults` are spent, no claim is open, and the leaver has its whole stake.
async fn wait_for_repayments(
    run: &Run,
    original_vaults: &[bitcoin::OutPoint],
) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let max_block_count = 2 * (parameters.availability_window + parameters.claim_timeout);
    run.wait_for_chain("every original vault is repaid", max_block_count, |chain| {
        original_vaults.iter().all(|vault| chain.get_spender(vault).is_some())
            && list_claims(chain).iter().all(is_resolved)
    })
    .await?;
    let deadline = run.base.get_tip_height().await?.add_blocks(parameters.certificate_lifetime);
    while read_stake(run, LEAVER, LEAVER).await? != Amount::ZERO {
        let height = run.base.get_tip_height().await?;
        ensure!(height < deadline, "the leaver's stake is still locked at height {height}");
        run.wait_for_blocks(10).await?;
    }
    Ok(())
}

/// A lost game entitles the watcher to reject the cheater's true claims too, so those are exempt.
async fn check_honest_claims(run: &Run) -> anyhow::Result<()> {
    let cheater_claims = list_claims_of(run, CHEATER).await?;
    for claim in list_claims(&*run.read_final_chain().await?) {
        let is_exempt = cheater_claims.iter().any(|other| other.txid == claim.txid);

        ensure!(
            is_exempt || is_repaid(&claim),
            "honest claim {} is {:?}",
            claim.txid,
            claim.outcome
        );
    }
    Ok(())
}

async fn count_open_claims(run: &Run, claimant: NodeId) -> anyhow::Result<usize> {
    Ok(list_claims_of(run, claimant).await?.iter().filter(|claim| !is_resolved(claim)).count())
}

async fn list_claims_of(run: &Run, claimant: NodeId) -> anyhow::Result<Vec<Claim>> {
    wait_for_claims(run, "the final chain is read", &[claimant], 0, |_| true).await
}

fn check_goals(options: &Options, measurements: &Measurements, report: &mut Report) {
    let Measurements { unresolved_claim_count, original_vault_count, committee_change_count } =
        *measurements;
    report.add_measurement("watcher_lag_blocks", get_lag_blocks(options));
    report.add_measurement("leaver_unresolved_claim_count", unresolved_claim_count);
    report.add_measurement("original_vault_count", original_vault_count);
    report.add_measurement("committee_change_count", committee_change_count);

    let cheater_claim_count = options.scale_count(CHEATER_CLAIM_COUNT);
    require_defeat(report, cheater_claim_count, 1);
    report.require(
        unresolved_claim_count >= options.scale_count(LEAVER_CLAIM_COUNT),
        format_args!("the leaver had only {unresolved_claim_count} unresolved claims"),
    );
    report.require(report.timeout_count == Some(0), "transfers timed out");
    report.require(report.refused_count == Some(0), "valid transfers were refused");
}
