//! Payouts and incoming payments, which continue at their rates through five faults.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tovana_harness::devnet::{Devnet, Gateway};
use tovana_harness::wait::wait_until;

use crate::company::{Company, Payout, TIMEOUT};
use crate::load::{Load, print_latencies};

const INCOMING_RATE: u32 = 50;
/// Each period but the first starts with a fault.
const PERIODS: [&str; 6] =
    ["no fault", "a kill", "a full disk", "a lost quorum", "a restored backup", "a second copy"];
/// A full disk, a lost quorum and a second copy last for a period divided by this.
const FAULT_DURATION_DIVISOR: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The second copy gets one payout in this many too.
const DUPLICATE_PERIOD: u32 = 10;

pub async fn pay_through_faults(
    company: &Company,
    devnet: &Devnet,
    load: Load,
) -> anyhow::Result<()> {
    let (gateway, second_copy) = (&company.gateway, Mutex::new(None::<Arc<Gateway>>));
    let payees = [company.address, company.create_customer(0).await?];
    let send_payout = |index: u32| {
        let second = second_copy.lock().clone().filter(|_| index.is_multiple_of(DUPLICATE_PERIOD));
        pay_out(gateway.clone(), second, company.build_payout(index, 1))
    };
    let (start, period) = (Instant::now(), load.duration / PERIODS.len() as u32);
    let (wallet, backup) = (gateway.directory.join("wallet"), gateway.directory.join("backup"));
    let inject_faults = async {
        sleep_until(start + period).await;
        gateway.kill();
        copy_directory(&wallet, &backup).await?;
        gateway.start().await?;

        sleep_until(start + 2 * period).await;
        gateway.set_disk_full(true)?;
        sleep(period / FAULT_DURATION_DIVISOR).await;
        gateway.set_disk_full(false)?;

        sleep_until(start + 3 * period).await;
        let operators = devnet.list_operators();
        let victims = &operators[..operators.len().div_ceil(2)];
        devnet.kill_nodes(victims);
        sleep(period / FAULT_DURATION_DIVISOR).await;
        victims.iter().try_for_each(|&node| devnet.start_node(node))?;

        sleep_until(start + 4 * period).await;
        gateway.kill();
        copy_directory(&backup, &wallet).await?;
        gateway.start().await?;

        sleep_until(start + 5 * period).await;
        let second = Arc::new(company.start_second_copy().await?);
        *second_copy.lock() = Some(second.clone());
        sleep(period / FAULT_DURATION_DIVISOR).await;
        *second_copy.lock() = None;
        anyhow::Ok(second)
    };
    let incoming = Load { rate: INCOMING_RATE, ..load };
    let (payouts, receipts, _second) = tokio::try_join!(
        load.run(send_payout),
        incoming.run(|index| company.send_plain(payees[index as usize % 2], 100)),
        inject_faults
    )?;
    println!("the last answer came {:.1?} after the load", start.elapsed() - load.duration);
    for (name, latencies) in PERIODS.iter().zip(payouts.chunks(payouts.len() / PERIODS.len())) {
        print_latencies(&format!("payouts after {name}"), latencies.to_vec());
    }
    let count_incoming = || company.receiver.list_events("incoming.received").len();
    let has_events = async || Ok(count_incoming() >= receipts.len());
    wait_until("each incoming payment has reached the webhook", TIMEOUT, has_events).await?;
    company.check_statement(payouts.len()).await?;
    let (count, expected) = (count_incoming(), receipts.len());
    ensure!(count == expected, "the webhook got {count} incoming payments; expected {expected}");
    println!("each of the {count} incoming payments has reached the webhook");
    Ok(())
}

/// Repeats the request until it is paid, as a caller must after any error of the server.
async fn pay_out(
    gateway: Arc<Gateway>,
    second: Option<Arc<Gateway>>,
    payout: Payout,
) -> anyhow::Result<bool> {
    let repeat_until_paid = async |gateway: &Gateway| loop {
        match payout.send_to(gateway).await {
            Ok((200, answer)) if answer["state"] == "paid" => return Ok(true),
            Ok((200, answer)) if answer["state"] == "open" => {}
            Ok((status @ ..500, answer)) => anyhow::bail!("{} got {status}: {answer}", payout.0),
            _ => sleep(RETRY_DELAY.mul_f64(1.0 + rand::random::<f64>())).await,
        }
    };
    match second {
        Some(second) => {
            tokio::try_join!(repeat_until_paid(&gateway), repeat_until_paid(&second)).map(|it| it.0)
        }
        None => repeat_until_paid(&gateway).await,
    }
}

async fn copy_directory(source: &Path, target: &Path) -> anyhow::Result<()> {
    tokio::fs::remove_dir_all(target).await.ok();
    let status =
        tokio::process::Command::new("cp").arg("-R").args([source, target]).status().await?;
    ensure!(status.success(), "cannot copy {}", source.display());
    Ok(())
}
