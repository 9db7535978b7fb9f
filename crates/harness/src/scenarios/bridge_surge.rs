//! Ten times the bridge's usual load for four hours: 50,000 deposits and 250,000 withdrawals a day.
//!
//! The deposits equal the withdrawals in value, so the operators redeem nearly every new vault. Each
//! withdrawal is preceded by a request for a spare connector, but one in ten comes too soon to use it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use rand::RngExt as _;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tovana_chain::Coin;
use tovana_protocol::base::{MAX_BLOCK_TRANSACTIONS, Tag};
use tovana_protocol::{Amount, BaseHeight};

use super::forced_exit::list_withdrawals;
use super::remittance::wait_until_repaid;
use super::{Options, Run};
use crate::check::{Chain, ChainTransaction, Report};
use crate::load::Users;
use crate::wait::POLL_INTERVAL;

const BLOCKS_PER_DAY: usize = 1_440;
const DEPOSITS_PER_DAY: usize = 50_000;
const WITHDRAWALS_PER_DAY: usize = 250_000;
const BLOCK_COUNT: u32 = 240;
/// From the request for a spare connector to its withdrawal.
const SPARE_LEAD_BLOCKS: u32 = 20;
/// One account in this many withdraws in the block of its request for a spare.
const LATE_SPARE_PERIOD: u64 = 10;
const BLOCK_INTERVAL_MS: f64 = 3_000.0;
const WAITING_BLOCK_INTERVAL_MS: u64 = 200;
/// From the start of a deposit to its credit, of which 6 are its confirmations.
const MAX_CREDIT_BLOCKS: u32 = 20;
const MAX_SLOT_FRACTION: f64 = 0.4;

enum Request {
    Spare,
    Withdrawal(Amount),
    Deposit(Amount, Coin),
}

#[derive(Default)]
struct Measurements {
    credit_max_blocks: u32,
    /// From the first request to the last repayment, by the kind of transaction.
    slot_counts: BTreeMap<&'static str, usize>,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let [deposit_count, withdrawal_count] = [DEPOSITS_PER_DAY, WITHDRAWALS_PER_DAY]
        .map(|count| options.scale_count((count * BLOCK_COUNT as usize).div_ceil(BLOCKS_PER_DAY)));
    let account_count = (deposit_count + withdrawal_count) as u64;
    ensure!(
        account_count <= options.account_count,
        "the scenario needs at least {account_count} accounts"
    );
    // With no dispute, the operators' channels would only take CPU time at the start.
    let mut config = options.build_bridge_config();
    config.has_challenging_operators = false;
    let mut measurements = Measurements::default();
    let mut report = Run::execute(options, config, async |run| {
        let interval_ms = (BLOCK_INTERVAL_MS * options.scale.clamp(0.125, 1.0)) as u64;
        run.set_block_interval(interval_ms).await?;
        let users = Users::new(&run.client, &run.history)?;
        let requests = plan_requests(run, &users, deposit_count, withdrawal_count).await?;
        run.wait_for_blocks(2).await?;
        let start_height = run.base.get_tip_height().await?.next();
        let interval = options.scale_interval(interval_ms);
        let send = send_requests(run, &users, requests, start_height, interval);
        let timeout_blocks =
            SPARE_LEAD_BLOCKS + BLOCK_COUNT + options.parameters.inclusion_timeout / 4;
        measurements.credit_max_blocks = tokio::select! {
            result = send => result?,
            result = run.wait_for_blocks(timeout_blocks) => {
                result?;
                anyhow::bail!("a request is unfinished {timeout_blocks} blocks after the start");
            }
        };
        run.set_block_interval(interval_ms.min(WAITING_BLOCK_INTERVAL_MS)).await?;
        wait_until_repaid(run).await?;
        measurements.slot_counts = count_slots(&*run.read_final_chain().await?, start_height);
        Ok(())
    })
    .await?;
    check_goals(options, deposit_count, withdrawal_count, measurements, &mut report);
    Ok(report)
}

/// Funds the deposits. Returns each request with its block offset and account, in order of offset.
async fn plan_requests(
    run: &Run,
    users: &Users,
    deposit_count: usize,
    withdrawal_count: usize,
) -> anyhow::Result<Vec<(u32, u64, Request)>> {
    let withdrawals = list_withdrawals(run, 0..withdrawal_count as u64);
    let mean = withdrawals.iter().map(|(_, amount)| amount.0).sum::<u64>() / deposit_count as u64;
    let mut rng = run.options.build_rng();
    let build_deposit = |account| (account, Amount(rng.random_range(mean / 2..mean / 2 * 3)));
    let deposits =
        Vec::from_iter((withdrawal_count as u64..).take(deposit_count).map(build_deposit));
    let coins = users.fund_deposits(&deposits).await?;

    let mut draw_offset = || SPARE_LEAD_BLOCKS + rng.random_range(0..BLOCK_COUNT);
    let mut requests = Vec::new();
    for (account, amount) in withdrawals {
        let (offset, is_late) = (draw_offset(), account.is_multiple_of(LATE_SPARE_PERIOD));
        let lead_blocks = if is_late { 0 } else { SPARE_LEAD_BLOCKS };
        requests.push((offset - lead_blocks, account, Request::Spare));
        requests.push((offset, account, Request::Withdrawal(amount)));
    }
    for ((account, amount), coin) in deposits.into_iter().zip(coins) {
        requests.push((draw_offset(), account, Request::Deposit(amount, coin)));
    }
    requests.sort_by_key(|(offset, ..)| *offset);
    Ok(requests)
}

/// Starts each request at a random time in its block, whatever became of earlier ones. Returns the
/// most blocks that a deposit took until its credit.
async fn send_requests(
    run: &Run,
    users: &Users,
    requests: Vec<(u32, u64, Request)>,
    start_height: BaseHeight,
    interval: Duration,
) -> anyhow::Result<u32> {
    let (mut tasks, mut tip, mut rng) = (JoinSet::new(), BaseHeight(0), run.options.build_rng());
    for (offset, account, request) in requests {
        let height = start_height.add_blocks(offset);
        while tip < height {
            sleep(POLL_INTERVAL).await;
            tip = run.base.get_tip_height().await?;
        }
        let (users, delay) = (users.clone(), interval.mul_f64(rng.random()));
        tasks.spawn(run.history.track_task(async move {
            sleep(delay).await;
            match request {
                Request::Spare => users.request_spare(account).await,
                Request::Withdrawal(amount) => drop(users.withdraw(account, amount).await?),
                Request::Deposit(amount, coin) => {
                    let record = users.deposit_coin(account, amount, coin).await?;
                    return Ok(record.credited_tip.map(|tip| tip.count_blocks_since(height)));
                }
            }
            anyhow::Ok(None)
        }));
    }
    let mut credit_max_blocks = 0;
    while let Some(result) = tasks.join_next().await {
        credit_max_blocks = credit_max_blocks.max(result??.unwrap_or(0));
    }
    Ok(credit_max_blocks)
}

fn count_slots(chain: &Chain, start_height: BaseHeight) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    for height in (start_height.0..=chain.get_tip_height().0).map(BaseHeight) {
        for entry in chain.get_block(height).iter().skip(1) {
            *counts.entry(classify_transaction(chain, entry)).or_default() += 1;
        }
    }
    counts
}

fn classify_transaction(chain: &Chain, entry: &ChainTransaction) -> &'static str {
    let bitcoin::Transaction { input, output, .. } = &entry.transaction;
    let parent = input.first().and_then(|it| chain.get_transaction(&it.previous_output.txid));
    let spends_deposit = matches!(parent.and_then(|it| it.tag.as_ref()), Some(Tag::Deposit { .. }));
    let is_zero = |output: &bitcoin::TxOut| output.value == bitcoin::Amount::ZERO;
    match &entry.tag {
        Some(Tag::Deposit { .. }) => "deposits",
        Some(Tag::Payout { .. }) => "payouts",
        Some(Tag::Checkpoint(_)) => "checkpoints",
        None if spends_deposit => "releases",
        None if output.iter().all(is_zero) => "tree_nodes",
        None if output.first().is_some_and(is_zero) => "connectors",
        _ => "others",
    }
}

fn check_goals(
    options: &Options,
    deposit_count: usize,
    withdrawal_count: usize,
    Measurements { credit_max_blocks, slot_counts }: Measurements,
    report: &mut Report,
) {
    // The repayments that follow the surge count toward its blocks, so this is an upper bound.
    let slot_count = BLOCK_COUNT as usize * MAX_BLOCK_TRANSACTIONS;
    let slot_fraction = slot_counts.values().sum::<usize>() as f64 / slot_count as f64;
    report.add_measurement("base_slot_fraction", slot_fraction);
    report.add_measurement("base_slot_counts", serde_json::json!(slot_counts));
    report.add_measurement("credit_max_blocks", credit_max_blocks);
    report.require(
        slot_fraction < MAX_SLOT_FRACTION,
        format_args!("base_slot_fraction is {slot_fraction}; expected under {MAX_SLOT_FRACTION}"),
    );
    report.require(report.deposits_credited == Some(deposit_count), "a deposit was not credited");
    report.require(
        credit_max_blocks <= MAX_CREDIT_BLOCKS,
        format_args!("a deposit took {credit_max_blocks} blocks; expected {MAX_CREDIT_BLOCKS}"),
    );
    let (prompt_count, timeout) =
        (report.withdrawals_paid_promptly.unwrap_or(0), options.parameters.fronting_timeout);
    report.require(
        prompt_count == withdrawal_count,
        format_args!(
            "{prompt_count} of {withdrawal_count} withdrawals took at most {timeout} blocks"
        ),
    );
    report.require(report.operator_loss_total == Some(0), "a Payout was not credited");
}
