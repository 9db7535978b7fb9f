//! Operators file false claims by the hundred, and delay and fight every move.
//!
//! Outside traffic fills the blocks at rising fees from the first claim to the last Reject, and
//! users go on transferring, depositing and withdrawing. The only honest watcher is down for the
//! first 3 hours. In the scattered variant, the cheaters also evict the watcher's Rejects.
//! The honest operators challenge too only if the options say so.

use std::cell::Cell;
use std::convert::Infallible;

use futures::future::try_join_all;
use rand::seq::IndexedRandom as _;
use tovana_base::Congestion;
use tovana_bridge::MAX_DEPOSIT_VAULTS;
use tovana_protocol::{Amount, MAX_STAGE_COUNT, Vault};

use super::disputes::{
    WATCHER, deposit_signed_vaults, file_false_claims, is_resolved, require_defeat,
    wait_for_channel, wait_for_claims,
};
use super::eviction::Evictor;
use super::fee_reserve::FeeReserve;
use super::{Options, Run};
use crate::check::{Report, list_games};
use crate::devnet::{DevnetConfig, NodeId};
use crate::load::{BridgeWorkload, Load, LoadOptions, Request, Workload};

const WATCHER_LAG_BLOCKS: u32 = 180;
const FULL_BLOCK_INTERVAL_MS: u64 = 200;
const CONGESTION: Congestion =
    Congestion { initial_fee_rate: 100, fee_rate_increase_per_block: 1, max_fee_rate: 10_000 };
const TRANSFER_RATE: usize = 3_000;
/// At the full transfer rate. A lower rate reduces them in proportion.
const DEPOSIT_COUNT: usize = 200;
const WITHDRAWAL_COUNT: usize = 1_000;

const MIN_MARGIN_BLOCKS: i64 = 20;
const MIN_FULL_BLOCK_FRACTION: f64 = 0.95;
const MIN_PROMPT_PERCENT: usize = 99;

/// What else happens from the first false claim until the last is resolved.
pub(super) trait Interference {
    /// Runs before the blocks are full.
    async fn prepare(&mut self, _run: &Run) -> anyhow::Result<()> {
        Ok(())
    }

    /// Runs until it fails or is dropped.
    async fn run(&self, _run: &Run) -> anyhow::Result<Infallible> {
        std::future::pending().await
    }

    /// The operators other than the flood's that file false Claims.
    fn count_accomplices(&self) -> usize {
        0
    }
}

impl Interference for () {}

pub(super) struct Flood {
    cheaters: Vec<NodeId>,
    claims_per_cheater: usize,
    vault_count: usize,
    evicts_rejects: bool,
}

#[derive(Default)]
struct Measurements {
    eviction_count: Cell<usize>,
    /// From the first false claim to the watcher's start.
    watcher_lag_blocks: u32,
    fee_reserve: FeeReserve,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let flood = Flood::new(options);
    let claim_count = flood.count_claims();
    let mut report = flood.run(options, options.build_bridge_config(), &mut ()).await?;
    // The game's own transactions do not shrink with the scale.
    let limit = match flood.list_challengers(options).len() {
        1 => (claim_count * 13 / 10 + 160).min(1_200 * claim_count.div_ceil(800)),
        challenger_count => claim_count * 1_100 / 800 + 100 * challenger_count,
    };
    let count = report.dispute_transaction_count;
    report.require(
        count <= Some(limit),
        format_args!("the defence took {count:?} transactions; expected at most {limit}"),
    );
    let (prompt_count, count) = (report.withdrawals_paid_promptly, report.withdrawal_count);
    report.require(
        prompt_count >= count.map(|count| (count * MIN_PROMPT_PERCENT).div_ceil(100)),
        format_args!(
            "{prompt_count:?} of {count:?} withdrawals were paid within fronting_timeout; \
             expected {MIN_PROMPT_PERCENT}%"
        ),
    );
    Ok(report)
}

/// 13 operators and 8,000 claims, each on a random eighth of 5,000 vaults.
pub async fn run_scattered_scenario(options: &Options) -> anyhow::Result<Report> {
    let cheaters: Vec<_> = (0..options.get_fault_count()).map(NodeId::Operator).collect();
    let claims_per_cheater = options.scale_count(8_000).div_ceil(cheaters.len().max(1));
    let vault_count = options.scale_count(5_000).max(claims_per_cheater);
    Flood { cheaters, claims_per_cheater, vault_count, evicts_rejects: true }
        .run(options, options.build_bridge_config(), &mut ())
        .await
}

impl Flood {
    /// One operator and 800 claims.
    pub fn new(options: &Options) -> Self {
        let (cheaters, count) = (vec![NodeId::Operator(0)], options.scale_count(800));
        Self { cheaters, claims_per_cheater: count, vault_count: count, evicts_rejects: false }
    }

    pub async fn run(
        &self,
        options: &Options,
        mut config: DevnetConfig,
        interference: &mut impl Interference,
    ) -> anyhow::Result<Report> {
        // The slowest pace at which a cheater still reaches the last stage before `game_timeout`.
        let period_blocks = options.parameters.game_timeout / (MAX_STAGE_COUNT + 2);
        config.has_challenging_operators = options.has_challenging_operators;
        for cheater in &self.cheaters {
            config.misbehaviours.insert(*cheater, format!("false-claims:{period_blocks}"));
        }
        let challengers = self.list_challengers(options);
        let mut measurements = Measurements::default();
        let mut report = Run::execute(options, config, async |run| {
            run.set_block_interval(FULL_BLOCK_INTERVAL_MS).await?;
            let signed_vaults = self.deposit_vaults(run).await?;
            for challenger in &challengers {
                for cheater in &self.cheaters {
                    wait_for_channel(run, *challenger, *cheater, false).await?;
                }
            }
            interference.prepare(run).await?;
            self.run_flood(run, &signed_vaults, interference, &mut measurements).await?;
            // One won game rejects every claim, and others may still be in play.
            run.wait_for_chain("every game has ended", options.parameters.game_timeout, |chain| {
                list_games(chain).iter().all(|game| game.transcript.outcome.is_some())
            })
            .await
        })
        .await?;
        let cheater_count = self.cheaters.len() + interference.count_accomplices();
        require_defeat(&mut report, self.count_claims(), cheater_count * challengers.len());
        self.check_goals(&measurements, &mut report);
        Ok(report)
    }

    fn check_goals(&self, measurements: &Measurements, report: &mut Report) {
        measurements.fee_reserve.check_goals(self.count_claims(), report);
        report.add_measurement("watcher_lag_blocks", measurements.watcher_lag_blocks);
        report.require(report.timeout_count == Some(0), "transfers timed out");
        let (margin, fraction) = (report.min_timeout_margin_blocks, report.full_block_fraction);
        report.require(
            margin >= Some(MIN_MARGIN_BLOCKS),
            format_args!(
                "an honest move had {margin:?} blocks to spare; expected {MIN_MARGIN_BLOCKS}"
            ),
        );
        report.require(
            fraction >= Some(MIN_FULL_BLOCK_FRACTION),
            format_args!(
                "{fraction:?} of the blocks were full; expected {MIN_FULL_BLOCK_FRACTION}"
            ),
        );
        report.require(
            report.deposits_credited == report.deposit_count,
            "a deposit was not credited",
        );
        report.require(
            report.withdrawals_paid == report.withdrawal_count,
            "a withdrawal was not paid",
        );
        report.require(report.operator_loss_total == Some(0), "a Payout was not credited");
        if self.evicts_rejects {
            let eviction_count = measurements.eviction_count.get();
            report.add_measurement("eviction_count", eviction_count);
            report.require(eviction_count > 0, "the cheaters evicted no Reject");
        }
    }

    fn list_challengers(&self, options: &Options) -> Vec<NodeId> {
        (0..options.operator_count)
            .map(NodeId::Operator)
            .filter(|node| options.has_challenging_operators && !self.cheaters.contains(node))
            .chain([WATCHER])
            .collect()
    }

    fn count_claims(&self) -> usize {
        self.claims_per_cheater * self.cheaters.len()
    }

    /// Returns the vaults that each cheater can claim.
    async fn deposit_vaults(&self, run: &Run) -> anyhow::Result<Vec<Vec<Vault>>> {
        // The load does not use the last accounts.
        let mut depositors = (0..run.options.account_count).rev();
        let mut first_count = Some(self.vault_count);
        let plan_deposits = |missing_count| {
            let count = first_count.take().unwrap_or(missing_count);
            let amounts = split_into_deposits(count, run.get_parameters().max_vault_amount);
            depositors.by_ref().zip(amounts).collect()
        };
        deposit_signed_vaults(run, &self.cheaters, self.claims_per_cheater, plan_deposits).await
    }

    async fn run_flood(
        &self,
        run: &Run,
        signed_vaults: &[Vec<Vault>],
        interference: &impl Interference,
        measurements: &mut Measurements,
    ) -> anyhow::Result<()> {
        let parameters = run.get_parameters();
        let lag_blocks = WATCHER_LAG_BLOCKS.min(parameters.challenge_window * 3 / 8);
        let requests = build_requests(&run.options, lag_blocks)?;
        let evictor = Evictor::fund(run, &self.cheaters).await?;
        let load = Load::start(&run.client, &run.history, requests, LoadOptions::default()).await?;
        run.devnet.base_admin.set_congestion(Some(CONGESTION)).await?;
        run.devnet.kill_nodes(&[WATCHER]);
        tokio::select! {
            result = self.contest_claims(run, signed_vaults, lag_blocks, evictor, measurements) => result?,
            Err(error) = interference.run(run) => return Err(error),
        }
        run.devnet.base_admin.set_congestion(None).await?;
        load.stop().await
    }

    /// Files the claims, starts the watcher `lag_blocks` later, and waits until all are resolved.
    async fn contest_claims(
        &self,
        run: &Run,
        signed_vaults: &[Vec<Vault>],
        lag_blocks: u32,
        mut evictor: Evictor,
        measurements: &mut Measurements,
    ) -> anyhow::Result<()> {
        let mut rng = run.options.build_rng();
        let filings = self.cheaters.iter().zip(signed_vaults).map(|(cheater, vaults)| {
            file_false_claims(
                run,
                *cheater,
                vaults.sample(&mut rng, self.claims_per_cheater).cloned().collect(),
            )
        });
        try_join_all(filings).await?;
        let first_height =
            wait_for_claims(run, "the first claim is final", &self.cheaters, 1, |_| true).await?[0]
                .height;
        run.wait_for_blocks(lag_blocks).await?;
        let start_height = run.base.get_tip_height().await?;
        run.devnet.start_node(WATCHER)?;
        let Measurements { eviction_count, watcher_lag_blocks, fee_reserve } = measurements;
        *watcher_lag_blocks = start_height.count_blocks_since(first_height);
        let game_end = start_height.add_blocks(run.get_parameters().game_timeout);

        let count = self.count_claims();
        let claims =
            wait_for_claims(run, "every claim is final", &self.cheaters, count, |_| true).await?;
        tokio::select! {
            result = wait_for_claims(run, "every claim is resolved", &self.cheaters, count, is_resolved) => result.map(drop)?,
            result = evictor.evict_rejects(run, &claims, game_end, eviction_count), if self.evicts_rejects => result?,
            Err(error) = fee_reserve.record_reports(run, game_end) => return Err(error),
        }
        Ok(())
    }
}

/// The amounts of the fewest deposits that create `vault_count` full vaults.
fn split_into_deposits(vault_count: usize, vault_amount: Amount) -> impl Iterator<Item = Amount> {
    let limit = MAX_DEPOSIT_VAULTS as usize;
    let counts = (0..vault_count).step_by(limit).map(move |start| limit.min(vault_count - start));
    counts.map(move |count| Amount(vault_amount.0 * count as u64))
}

/// Transfers for longer than the flood can last, and withdrawals until the Forfeit. Deposits start
/// once the watcher is back, since they need its signature.
fn build_requests(
    options: &Options,
    lag_blocks: u32,
) -> anyhow::Result<impl Iterator<Item = Request> + Clone + Send + use<>> {
    let (accounts, parameters) =
        (options.build_devnet_config().get_accounts(), &options.parameters);
    let to_duration = |block_count| options.scale_interval(FULL_BLOCK_INTERVAL_MS) * block_count;
    let rate = options.get_transfer_rate(TRANSFER_RATE);
    let transfers = Workload {
        accounts: 0..accounts.account_count / 2,
        ..Workload::new(&accounts, rate, to_duration(parameters.claim_timeout))
    };
    let [deposit_count, withdrawal_count] = [DEPOSIT_COUNT, WITHDRAWAL_COUNT]
        .map(|count| (count * rate as usize).div_ceil(TRANSFER_RATE));
    let withdrawals = BridgeWorkload {
        duration: to_duration(lag_blocks + parameters.game_timeout),
        ..BridgeWorkload::new(&transfers, 0, withdrawal_count)
    };
    let start = to_duration(2 * lag_blocks);
    let deposits = BridgeWorkload {
        start,
        duration: withdrawals.duration - start,
        seed: transfers.seed.wrapping_add(1),
        ..BridgeWorkload::new(&transfers, deposit_count, 0)
    };
    deposits.merge_requests(withdrawals.merge_requests(transfers.generate_requests()?)?)
}
