//! All operators are killed for good under load, and one watcher pays every withdrawal.
//!
//! The operators acknowledge half of the withdrawals and pay none. The other half start after they
//! are gone, through the watcher alone. The watcher is then repaid from vaults.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::try_join_all;
use rand::RngExt as _;
use tovana_client::api::{Totals, route};
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, Role};

use super::disputes::{WATCHER, deposit_vaults, is_resolved};
use super::{Options, Run};
use crate::check::{Report, list_claims};
use crate::devnet::{DevnetConfig, NodeId};
use crate::history::WithdrawalRecord;
use crate::load::{Load, LoadOptions, Users, Workload};
use crate::wait::wait_until;

const TRANSFER_RATE: usize = 3_000;
/// Acknowledged before the operators die, and as many again that no operator sees.
const WITHDRAWALS_PER_GROUP: usize = 500;
const DEPOSIT_COUNT: u64 = 8;
const LOAD_BLOCK_INTERVAL_MS: u64 = 500;
const WAITING_BLOCK_INTERVAL_MS: u64 = 20;
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// Two days of 60-second blocks.
pub(super) const EXIT_LIMIT_BLOCKS: u32 = 2_880;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let config = configure_operators(options.build_devnet_config(), "without:payer");
    let group_size = options.scale_count(WITHDRAWALS_PER_GROUP) as u64;
    let first_user = config.account_count / 2;
    ensure!(
        2 * group_size <= first_user,
        "the scenario needs at least {} accounts",
        4 * group_size
    );
    let mut records = Vec::new();
    let script = async |run: &Run| {
        records = exit_without_operators(run, first_user, group_size).await?;
        wait_for_repayment(run).await
    };
    let mut report = Run::execute(options, config, script).await?;

    let (measured, count) = (report.clone(), 2 * group_size as usize);
    let acknowledged_count =
        records.iter().filter(|record| record.acknowledgement.is_some()).count();
    report.add_measurement("withdrawals_acknowledged", acknowledged_count as u64);
    report.require(
        acknowledged_count == count / 2,
        "not exactly half of the withdrawals were acknowledged",
    );
    report.require(measured.withdrawals_paid == Some(count), "a withdrawal was not paid");
    report.require(
        measured.forced_exit_max_blocks.is_some_and(|blocks| blocks <= EXIT_LIMIT_BLOCKS),
        format_args!("a forced exit took more than {EXIT_LIMIT_BLOCKS} blocks"),
    );
    report.require(measured.false_claim_count == Some(0), "the watcher made a false claim");
    report.require(
        measured.true_claim_count > Some(0)
            && measured.true_claims_repaid == measured.true_claim_count,
        "the watcher made no claim, or a claim was not repaid",
    );
    Ok(report)
}

/// Gives every operator the same misbehaviour.
pub fn configure_operators(mut config: DevnetConfig, misbehaviour: &str) -> DevnetConfig {
    let operators = (0..config.operator_count).map(NodeId::Operator);
    config.misbehaviours.extend(operators.map(|operator| (operator, misbehaviour.into())));
    config
}

async fn exit_without_operators(
    run: &Run,
    first_user: u64,
    group_size: u64,
) -> anyhow::Result<Vec<WithdrawalRecord>> {
    let accounts = run.devnet.config.get_accounts();
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let rate = run.options.get_transfer_rate(TRANSFER_RATE);
    let workload =
        Workload { accounts: 0..first_user, ..Workload::new(&accounts, rate, STEP_TIMEOUT * 2) };
    let load = Load::start(
        &run.client,
        &run.history,
        workload.generate_requests()?,
        LoadOptions::default(),
    )
    .await?;

    // The genesis vaults are too large for the watcher to redeem. Together, these are not.
    let amount = Amount(accounts.starting_balance.0 * group_size / DEPOSIT_COUNT / 2);
    let deposits: Vec<_> =
        (0..DEPOSIT_COUNT).map(|index| (accounts.account_count - 1 - index, amount)).collect();
    deposit_vaults(run, &deposits).await?;

    let users = Users::new(&run.client, &run.history)?;
    let boundary = first_user + group_size;
    let acknowledged = list_withdrawals(run, first_user..boundary);
    let unseen = list_withdrawals(run, boundary..boundary + group_size);
    let kill_operators_and_exit = async {
        wait_for_pending(run, &acknowledged).await?;
        // The last receipts are still on their way to the wallets.
        run.wait_for_blocks(2).await?;
        run.devnet.kill_nodes(&run.devnet.list_operators());
        let speed_up = async {
            load.stop().await?;
            run.wait_for_blocks(run.get_parameters().fronting_timeout).await?;
            run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await
        };
        let users = users.clone().with_forced_exits()?;
        Ok(tokio::try_join!(withdraw_all(run, &users, &unseen), speed_up)?.0)
    };
    let (first, second) =
        tokio::try_join!(withdraw_all(run, &users, &acknowledged), kill_operators_and_exit)?;
    Ok([first, second].concat())
}

/// Returns a withdrawal of a quarter to three quarters of the balance for each account.
pub fn list_withdrawals(run: &Run, accounts: Range<u64>) -> Vec<(u64, Amount)> {
    let (balance, mut rng) = (run.devnet.config.starting_balance.0, run.options.build_rng());
    accounts
        .map(|account| (account, Amount(rng.random_range(balance / 4..balance / 4 * 3))))
        .collect()
}

/// Runs the withdrawals at once, and fails unless each is paid within two repayment cycles.
pub async fn withdraw_all(
    run: &Run,
    users: &Users,
    withdrawals: &[(u64, Amount)],
) -> anyhow::Result<Vec<WithdrawalRecord>> {
    let parameters = run.get_parameters();
    let block_count =
        EXIT_LIMIT_BLOCKS + 2 * (parameters.availability_window + parameters.claim_timeout);
    let flows = withdrawals.iter().map(|&(account, amount)| users.withdraw(account, amount));
    let records = tokio::select! {
        records = try_join_all(flows) => records?,
        result = run.wait_for_blocks(block_count) => {
            result?;
            anyhow::bail!("a withdrawal is unpaid after {block_count} blocks");
        }
    };
    match records.iter().find_map(|record| record.error.as_ref()) {
        Some(error) => anyhow::bail!("a withdrawal failed: {error}"),
        None => Ok(records),
    }
}

pub async fn fetch_totals(run: &Run) -> anyhow::Result<Totals> {
    Ok(run.devnet.connect_node(WATCHER)?.call(&route::GET_TOTALS, &[], &()).await?)
}

/// Waits until the watcher's ledger holds all of `withdrawals` as pending.
pub async fn wait_for_pending(run: &Run, withdrawals: &[(u64, Amount)]) -> anyhow::Result<()> {
    let fee = run.get_parameters().min_withdrawal_fee;
    let total = Amount(withdrawals.iter().map(|(_, amount)| amount.0 + fee.0).sum());
    let is_pending = async || Ok(fetch_totals(run).await?.pending_withdrawals >= total);
    wait_until("the withdrawals are acknowledged", STEP_TIMEOUT, is_pending).await
}

/// Waits until the ledger has credited every Payout, and every redeemed vault is repaid.
async fn wait_for_repayment(run: &Run) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let watcher = run.devnet.network.genesis.list_members(Role::CosigningWatcher).next();
    let watcher = watcher.context("genesis lists no watcher")?;
    let block_count = parameters.challenge_window + parameters.claim_timeout;
    run.wait_for_chain("the watcher is repaid", block_count, |chain| {
        let claims = list_claims(chain);
        !claims.is_empty() && claims.iter().all(is_resolved)
    })
    .await?;
    let has_other_payer = run.read_final_chain().await?.list_transactions().iter().any(|transaction| {
        matches!(transaction.tag, Some(Tag::Payout { payer, .. }) if payer != watcher.address)
    });
    ensure!(!has_other_payer, "a node other than the watcher paid a withdrawal");
    wait_until("the ledger has imported the repayments", STEP_TIMEOUT, async || {
        let totals = fetch_totals(run).await?;
        Ok(totals.pending_withdrawals == Amount::ZERO && totals.assigned_vaults == Amount::ZERO)
    })
    .await
}
