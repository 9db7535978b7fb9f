//! The main job: users deposit, pay each other and withdraw, and operators are repaid from vaults.

use std::time::Duration;

use anyhow::Context as _;
use rand::RngExt as _;
use tovana_client::api::route;
use tovana_protocol::{Amount, Parameters};

use super::disputes::{deposit_signed_vaults, is_resolved, redeem_vault};
use super::{Options, Run};
use crate::check::{Report, list_claims};
use crate::devnet::NodeId;
use crate::load::{Load, LoadOptions, Request, RequestKind, Workload};
use crate::wait::wait_for;

const TRANSFER_RATE: usize = 3_000;
const LOAD_DURATION: Duration = Duration::from_secs(60);
const DEPOSIT_COUNT: usize = 100;
const WITHDRAWAL_COUNT: usize = 500;
/// Slow enough that fronting within 10 blocks measures the protocol, and not the machine.
const LOAD_BLOCK_INTERVAL_MS: u64 = 1_000;
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);
const WAITING_BLOCK_INTERVAL_MS: u64 = 40;
const MAX_OPERATOR_MEMORY_MIB: u64 = 1_024;
/// In era 2, it is repaid through Claims, beside the Releases of the others.
const CLAIMING_OPERATOR: NodeId = NodeId::Operator(1);

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let mut config = options.build_devnet_config();
    if options.era_2.is_some() {
        config.misbehaviours.insert(CLAIMING_OPERATOR, "claims-only".into());
    }
    let mut report = Run::execute(options, config, async |run| {
        if options.era_2.is_some() {
            assign_claimed_vault(run).await?;
        }
        run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
        let requests = build_requests(options)?.into_iter();
        Load::start(&run.client, &run.history, requests, LoadOptions::default())
            .await?
            .wait()
            .await?;
        run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await?;
        let has_claim = |chain: &_| !list_claims(chain).is_empty();
        run.wait_for_chain("an operator claims", get_claim_blocks(run.get_parameters()), has_claim)
            .await?;
        run.accelerate_claim_timeout().await?;
        wait_until_repaid(run).await
    })
    .await?;
    check_goals(options, &mut report);
    Ok(report)
}

/// The other operators might redeem all vaults of a small run.
async fn assign_claimed_vault(run: &Run) -> anyhow::Result<()> {
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS / 5).await?;
    let (account, amount) = (run.options.account_count - 1, run.devnet.config.starting_balance);
    let plan_deposits = |_| vec![(account, amount)];
    let vaults = deposit_signed_vaults(run, &[CLAIMING_OPERATOR], 1, plan_deposits).await?;
    redeem_vault(run, account, CLAIMING_OPERATOR, &vaults[0][0]).await
}

/// Skewed transfers among the first half of the accounts. In the second half, users deposit and
/// pay other users, who withdraw more than their starting balance.
fn build_requests(options: &Options) -> anyhow::Result<Vec<Request>> {
    let accounts = options.build_devnet_config().get_accounts();
    let duration = LOAD_DURATION.mul_f64(options.scale.clamp(0.2, 1.0));
    let first_user = accounts.account_count / 2;
    let rate = options.get_transfer_rate(TRANSFER_RATE);
    let workload = Workload { accounts: 0..first_user, ..Workload::new(&accounts, rate, duration) };
    let mut requests: Vec<_> = workload.generate_requests()?.collect();

    let deposit_count = options.scale_count(DEPOSIT_COUNT) as u64;
    let withdrawal_count = options.scale_count(WITHDRAWAL_COUNT) as u64;
    let user_count = deposit_count + withdrawal_count;
    anyhow::ensure!(
        user_count <= first_user,
        "the scenario needs at least {} accounts",
        2 * user_count
    );
    let balance = accounts.starting_balance.0;
    let mut rng = options.build_rng();
    let mut add_request = |fraction: f64, kind, sender, amount| {
        requests.push(Request {
            offset: duration.mul_f64(fraction),
            kind,
            sender,
            amount: Amount(amount),
        });
    };
    for depositor in first_user..first_user + deposit_count {
        let amount = rng.random_range(balance / 10..2 * balance);
        add_request(rng.random_range(0.0..0.5), RequestKind::Deposit, depositor, amount);
    }
    for index in 0..withdrawal_count {
        let (depositor, recipient) =
            (first_user + index % deposit_count, first_user + deposit_count + index);
        let payment = rng.random_range(balance / 100..balance / 10);
        let time = rng.random_range(0.0..0.7);
        add_request(time, RequestKind::Transfer { recipient }, depositor, payment);
        add_request(time + 0.25, RequestKind::Withdraw, recipient, balance + payment / 2);
    }
    requests.sort_by_key(|request| request.offset);
    Ok(requests)
}

fn get_claim_blocks(parameters: &Parameters) -> u32 {
    2 * parameters.availability_window + parameters.challenge_window
}

/// Waits until every redeemed vault is repaid, and the ledger has imported that.
pub(super) async fn wait_until_repaid(run: &Run) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let claim_blocks = get_claim_blocks(parameters);
    let node = run.client.get_nodes().first().context("the network has no node")?;
    let deadline =
        run.base.get_tip_height().await?.add_blocks(claim_blocks + parameters.claim_timeout);
    // A node refuses the query while a demanded checkpoint could become void.
    let fetch_totals = async || Ok(Some(node.call(&route::GET_TOTALS, &[], &()).await?));
    while let totals = wait_for("the node returns its totals", QUERY_TIMEOUT, fetch_totals).await?
        && totals.assigned_vaults != Amount::ZERO
    {
        anyhow::ensure!(
            run.base.get_tip_height().await? < deadline,
            "vaults of {} are still assigned at height {deadline}, with height {} imported",
            totals.assigned_vaults,
            totals.base_height
        );
        run.wait_for_blocks(10).await?;
    }
    run.wait_for_chain("every claim is resolved", parameters.challenge_window, |chain| {
        list_claims(chain).iter().all(is_resolved)
    })
    .await
}

fn check_goals(options: &Options, report: &mut Report) {
    let measured = report.clone();
    let deposit_count = options.scale_count(DEPOSIT_COUNT);
    let withdrawal_count = options.scale_count(WITHDRAWAL_COUNT);
    let fronting_timeout = options.parameters.fronting_timeout;
    let memory_mib =
        measured.extra.get("operator_peak_memory_mib").and_then(|value| value.as_u64());
    report.require(measured.timeout_count == Some(0), "transfers timed out");
    report.require(measured.refused_count == Some(0), "valid transfers were refused");
    report.require(
        measured.deposits_credited >= Some(deposit_count)
            && measured.deposits_credited == measured.deposit_count,
        "a deposit was not credited",
    );
    report
        .require(measured.withdrawals_paid == Some(withdrawal_count), "a withdrawal was not paid");
    report.require(
        measured.forced_exit_max_blocks.is_none()
            && measured.fronting_max_blocks <= Some(fronting_timeout),
        format_args!("a withdrawal was not fronted within {fronting_timeout} blocks"),
    );
    report.require(measured.operator_loss_total == Some(0), "a Payout was not credited");
    report.require(measured.reordered_receipt_count == Some(0), "a receipt lost its position");
    report.require(measured.false_claim_count == Some(0), "an honest operator made a false claim");
    report.require(
        measured.true_claim_count > Some(0)
            && measured.true_claims_repaid == measured.true_claim_count,
        "no claim was made, or a claim was not repaid",
    );
    report.require(
        memory_mib < Some(MAX_OPERATOR_MEMORY_MIB),
        format_args!("an operator used over {MAX_OPERATOR_MEMORY_MIB} MiB"),
    );
}
