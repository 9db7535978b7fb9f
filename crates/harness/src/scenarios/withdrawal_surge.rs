//! Ten times the usual withdrawals: 250,000 a day, which is 174 in each base block.

use std::time::Duration;

use super::forced_exit::list_withdrawals;
use super::{Options, Run};
use crate::check::Report;
use crate::load::{Load, LoadOptions, Request, RequestKind};

const WITHDRAWALS_PER_BLOCK: usize = 174;
const BLOCK_COUNT: usize = 30;
const BLOCK_INTERVAL_MS: u64 = 2_000;
/// Two blocks of slack, beyond the Payout's block and the 6 confirmations of its checkpoint.
const MAX_P99_BLOCKS: u32 = 9;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let count = options.scale_count(WITHDRAWALS_PER_BLOCK * BLOCK_COUNT);
    let duration: Duration = options.scale_interval(BLOCK_INTERVAL_MS) * BLOCK_COUNT as u32;
    anyhow::ensure!(
        count as u64 <= options.account_count,
        "the scenario needs at least {count} accounts"
    );
    let mut report = Run::execute(options, options.build_devnet_config(), async |run| {
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        let requests =
            list_withdrawals(run, 0..count as u64).into_iter().map(move |(sender, amount)| {
                let offset = duration.mul_f64(sender as f64 / count as f64);
                Request { offset, kind: RequestKind::Withdraw, sender, amount }
            });
        Load::start(&run.client, &run.history, requests, LoadOptions::default())
            .await?
            .wait()
            .await?;
        run.wait_for_blocks(2).await
    })
    .await?;
    let measured = report.clone();
    report.require(
        measured.withdrawals_paid == Some(count) && measured.forced_exit_max_blocks.is_none(),
        "a withdrawal was not fronted",
    );
    report.require(
        measured.fronting_p99_blocks <= Some(MAX_P99_BLOCKS),
        format_args!("more than 1% of the withdrawals took over {MAX_P99_BLOCKS} blocks"),
    );
    Ok(report)
}
