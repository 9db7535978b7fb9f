//! Separate payouts from one account, beside plain transfers of another.

use std::sync::Arc;

use tokio::time::Instant;
use tovana_harness::devnet::Gateway;
use tovana_harness::wait::wait_until;

use crate::company::{Company, Payout, TIMEOUT};
use crate::load::{Load, print_latencies};

const PLAIN_RATE: u32 = 50;
/// One payout in this many is above the balance, and must be refused.
const REFUSAL_PERIOD: u32 = 100;

pub async fn measure_payouts(company: &Company, load: Load) -> anyhow::Result<()> {
    let send_payout = |index: u32| {
        let is_refused = (index + 1).is_multiple_of(REFUSAL_PERIOD);
        let payout = company.build_payout(index, if is_refused { u64::MAX / 2 } else { 1 });
        pay_out(company.gateway.clone(), payout, is_refused)
    };
    let cpu_time = company.read_cpu_time();
    let (plain, payouts) = tokio::try_join!(
        Load { rate: PLAIN_RATE, ..load }.run(|_| company.send_plain(company.recipients[0], 1)),
        load.run(send_payout)
    )?;
    let (payout_count, end) = (payouts.len(), Instant::now());
    let first_count = payout_count.min(load.rate as usize);
    print_latencies("payouts of the first second", payouts[..first_count].to_vec());
    let plain_p99 = print_latencies("plain transfers", plain);
    let excess = print_latencies("paid payouts", payouts).saturating_sub(plain_p99);
    println!("the p99 of a payout is {excess} ms above that of a plain transfer");
    let has_events = async || Ok(company.receiver.count_events() >= payout_count);
    wait_until("each payout has reached the webhook", TIMEOUT, has_events).await?;
    println!("the last webhook came {:.1?} after the last answer", end.elapsed());
    company.print_cpu_time(cpu_time, payout_count);
    company.check_statement(payout_count).await
}

/// Returns whether the payout was paid. An answer of `open` is followed until it is.
async fn pay_out(gateway: Arc<Gateway>, payout: Payout, is_refused: bool) -> anyhow::Result<bool> {
    loop {
        let (status, answer) = payout.send_to(&gateway).await?;
        match (status, answer["state"].as_str()) {
            (422, _) if is_refused => return Ok(false),
            (200, Some("paid")) if !is_refused => return Ok(true),
            (200, Some("open")) => {}
            _ => anyhow::bail!("{} got status {status}: {answer}", payout.0),
        }
    }
}
