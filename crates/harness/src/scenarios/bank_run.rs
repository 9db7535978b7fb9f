//! A day's withdrawals within 4 hours, while the operators hold coins for only 40% of them.
//!
//! Each coin must be fronted 2.5 times, so era 1 cannot meet the goal, and is only measured.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use rand::RngExt as _;
use tovana_chain::ToBitcoin as _;
use tovana_ledger::Rules;
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::{Amount, BaseHeight, Member, Parameters, Role};

use super::disputes::deposit_vaults;
use super::forced_exit::list_withdrawals;
use super::remittance::wait_until_repaid;
use super::{Options, Run};
use crate::check::{Chain, Report, get_percentile, list_vault_payments};
use crate::devnet::NodeId;
use crate::load::{Load, LoadOptions, Request, RequestKind};

const WITHDRAWAL_COUNT: usize = 25_000;
const BLOCK_COUNT: u32 = 240;
const CAPITAL_PERCENT: u64 = 40;
/// The genesis vaults exceed an operator's capital, so a day's deposits precede the run.
const WITHDRAWALS_PER_VAULT: u64 = 5;
const BLOCK_INTERVAL_MS: f64 = 2_000.0;
const WAITING_BLOCK_INTERVAL_MS: u64 = 40;
const MAX_REPAYMENT_P99_BLOCKS: u32 = 60;

/// What the chain shows of the operators' coins.
#[derive(Default)]
struct Measurements {
    capital: u64,
    /// The most that they had fronted at once, and not yet got back.
    peak_outstanding: u64,
    /// From each Payout until its payer had got back as much as it had paid by then.
    return_blocks: Vec<u32>,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let count = options.scale_count(WITHDRAWAL_COUNT) as u64;
    let account_count = count + count.div_ceil(WITHDRAWALS_PER_VAULT);
    ensure!(
        account_count <= options.account_count,
        "the scenario needs at least {account_count} accounts"
    );
    let mut config = options.build_bridge_config();
    let capital =
        config.parameters.operator_stake.saturating_add(get_fee_reserve(&config.parameters));
    config.capital.extend((0..options.operator_count).map(|it| (NodeId::Operator(it), capital)));

    let mut measurements = Measurements::default();
    let script = async |run: &Run| run_script(run, count, &mut measurements).await;
    let mut report = Run::execute(options, config, script).await?;
    check_goals(options, count as usize, measurements, &mut report);
    Ok(report)
}

async fn run_script(run: &Run, count: u64, measurements: &mut Measurements) -> anyhow::Result<()> {
    let interval_ms = (BLOCK_INTERVAL_MS * run.options.scale.clamp(0.125, 1.0)) as u64;
    run.set_block_interval(interval_ms).await?;
    let withdrawals = list_withdrawals(run, 0..count);
    let total: u64 = withdrawals.iter().map(|(_, amount)| amount.0).sum();

    let (vault_count, mut rng) = (count.div_ceil(WITHDRAWALS_PER_VAULT), run.options.build_rng());
    let amounts = total / vault_count / 2..total / vault_count / 2 * 3;
    let build_deposit = |account| (account, Amount(rng.random_range(amounts.clone())));
    deposit_vaults(run, &Vec::from_iter((count..count + vault_count).map(build_deposit))).await?;
    fund_channel_bonds(run).await?;
    measurements.capital = total / 100 * CAPITAL_PERCENT;
    fund_operators(run, measurements.capital / run.options.operator_count as u64).await?;

    let duration = run.options.scale_interval(interval_ms) * BLOCK_COUNT;
    let requests = withdrawals.into_iter().map(move |(sender, amount)| {
        let offset = duration.mul_f64(sender as f64 / count as f64);
        Request { offset, kind: RequestKind::Withdraw, sender, amount }
    });
    let load_options = LoadOptions { bridge_timeout: Duration::MAX, ..LoadOptions::default() };
    let mut load = Load::start(&run.client, &run.history, requests, load_options).await?;
    // The last repayments are measured at the same block interval.
    run.wait_for_blocks(BLOCK_COUNT + 3 * MAX_REPAYMENT_P99_BLOCKS / 2).await?;
    run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await?;
    let timeout_blocks = run.get_parameters().inclusion_timeout;
    tokio::select! {
        result = load.wait() => result?,
        result = run.wait_for_blocks(timeout_blocks) => {
            result?;
            anyhow::bail!("a withdrawal is unpaid {timeout_blocks} blocks after the run");
        }
    }
    if run.options.era_2.is_none() {
        // The watcher has paid the rest. Its last Redeem follows the settlement of its previous one.
        run.wait_for_blocks(run.get_parameters().availability_window).await?;
    }
    wait_until_repaid(run).await?;
    measure_capital(run, &*run.read_final_chain().await?, measurements);
    Ok(())
}

/// What a node keeps for base fees, and never fronts.
fn get_fee_reserve(parameters: &Parameters) -> Amount {
    Amount(parameters.challenge_reward.0 / 4 * 5)
}

fn list_operators(run: &Run) -> impl Iterator<Item = &Member> {
    run.devnet.network.genesis.list_members(Role::Operator)
}

/// Each operator locks a bond against every other member, which is no capital for withdrawals.
async fn fund_channel_bonds(run: &Run) -> anyhow::Result<()> {
    let genesis = &run.devnet.network.genesis;
    let bond = Rules::from_genesis(genesis).get_root_amount(&genesis.parameters);
    let total = Amount(bond.0 * (genesis.members.len() as u64 - 1));
    if total == Amount::ZERO {
        return Ok(());
    }
    let build_output = |operator: &Member| TxOut::to_key(operator.payout_key, total).to_bitcoin();
    let outputs: Vec<_> = list_operators(run).map(build_output).collect();
    let txid = run.devnet.base_admin.request_coins(outputs.clone()).await?;
    let fee_reserve = get_fee_reserve(&genesis.parameters).0;
    run.wait_for_chain("the operators have locked their bonds", BLOCK_COUNT, |chain| {
        chain.get_transaction(&txid).is_some()
            && outputs.iter().all(|it| sum_unspent_outputs(chain, &it.script_pubkey) <= fee_reserve)
    })
    .await
}

/// Brings each operator's coins to `liquidity` more than its fee reserve.
async fn fund_operators(run: &Run, liquidity: u64) -> anyhow::Result<()> {
    let (chain, target) =
        (run.read_final_chain().await?, get_fee_reserve(run.get_parameters()).0 + liquidity);
    let build_output = |operator: &Member| {
        let mut output = TxOut::to_key(operator.payout_key, Amount::ZERO).to_bitcoin();
        let balance = sum_unspent_outputs(&chain, &output.script_pubkey);
        let missing = target.checked_sub(balance);
        let missing =
            missing.with_context(|| format!("an operator holds {balance}, above {target}"))?;
        output.value = bitcoin::Amount::from_sat(missing);
        Ok(output)
    };
    let outputs = list_operators(run).map(build_output).collect::<anyhow::Result<_>>()?;
    drop(chain);
    let txid = run.devnet.base_admin.request_coins(outputs).await?;
    let is_final = |chain: &Chain| chain.get_transaction(&txid).is_some();
    run.wait_for_chain("the operators' coins are final", BLOCK_COUNT, is_final).await
}

fn sum_unspent_outputs(chain: &Chain, script: &bitcoin::Script) -> u64 {
    let outputs = chain.list_transactions().iter().flat_map(|entry| {
        (0..).map(|vout| bitcoin::OutPoint::new(entry.txid, vout)).zip(&entry.transaction.output)
    });
    (outputs
        .filter(|(it, output)| output.script_pubkey == *script && chain.get_spender(it).is_none()))
    .map(|(_, output)| output.value.to_sat())
    .sum()
}

fn measure_capital(run: &Run, chain: &Chain, measurements: &mut Measurements) {
    let (vault_payments, mut net_outflows) =
        (list_vault_payments(chain), BTreeMap::<_, i128>::new());
    for operator in list_operators(run) {
        let repayments = vault_payments.iter().filter(|it| it.payee == Some(operator.payout_key));
        for repayment in repayments.clone() {
            *net_outflows.entry(repayment.height).or_default() -= i128::from(repayment.amount.0);
        }
        let (mut repayments, mut outstanding, mut return_height) = (repayments, 0, BaseHeight(0));
        for (height, amount) in list_payouts(chain, operator) {
            *net_outflows.entry(height).or_default() += amount;
            outstanding += amount;
            while outstanding > 0
                && let Some(repayment) = repayments.next()
            {
                outstanding -= i128::from(repayment.amount.0);
                return_height = repayment.height;
            }
            if outstanding <= 0 {
                measurements.return_blocks.push(return_height.count_blocks_since(height));
            }
        }
    }
    let mut outstanding = 0;
    for outflow in net_outflows.into_values() {
        outstanding += outflow;
        measurements.peak_outstanding =
            measurements.peak_outstanding.max(outstanding.max(0) as u64);
    }
    measurements.return_blocks.sort_unstable();
}

fn list_payouts(chain: &Chain, operator: &Member) -> impl Iterator<Item = (BaseHeight, i128)> {
    chain.list_transactions().iter().filter_map(|entry| {
        let Some(Tag::Payout { payer, payment_count }) = entry.tag else { return None };
        let payments = entry.transaction.output.iter().take(payment_count.into());
        let total = payments.map(|output| i128::from(output.value.to_sat())).sum();
        (payer == operator.address).then_some((entry.height, total))
    })
}

fn check_goals(options: &Options, count: usize, measurements: Measurements, report: &mut Report) {
    report.add_measurement("operator_capital_total", measurements.capital);
    report.add_measurement("operator_outstanding_peak", measurements.peak_outstanding);
    report.add_measurement(
        "payout_return_p99_blocks",
        get_percentile(&measurements.return_blocks, 99),
    );
    report.require(report.withdrawals_paid == Some(count), "a withdrawal was not paid");
    if options.era_2.is_some() {
        let timeout = options.parameters.fronting_timeout;
        report.require(
            report.withdrawals_paid_promptly >= Some((count * 99).div_ceil(100)),
            format_args!("more than 1% of the withdrawals took over {timeout} blocks"),
        );
        report.require(
            report.repayment_p99_blocks.is_some_and(|blocks| blocks <= MAX_REPAYMENT_P99_BLOCKS),
            format_args!(
                "more than 1% of the repayments took over {MAX_REPAYMENT_P99_BLOCKS} blocks"
            ),
        );
    }
}
