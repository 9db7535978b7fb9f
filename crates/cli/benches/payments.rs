//! The wallet at a remittance company's sizes, through its command line. Each case has a devnet of
//! its own, and checks its result. `cargo bench -p tovana-cli --bench payments -- --help`

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead as _, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use clap::Parser;
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::load::devices::{Contention, Device};
use tovana_keys::{ToBitcoin as _, format_base_address};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, Era};
use tovana_wallet::{ClientTransport, Engine, Kind, MemoryStore, Outcome, Payee, Request, Terms};

const STARTING_BALANCE: Amount = Amount(1_000_000_000);
const ACCOUNT_COUNT: u64 = 4;

#[derive(Parser)]
struct Arguments {
    #[arg(default_values = ["payroll", "statement", "withdrawals", "keyed-sends", "plain-sends"])]
    cases: Vec<Case>,
    /// Divides the size of each case.
    #[arg(long, default_value = "1")]
    divisor: std::num::NonZeroU64,
    #[arg(long, default_value_t = 4)]
    operators: usize,
    /// Use the rules of era 1, under which both cases of sends fail.
    #[arg(long = "era-1")]
    uses_era_1: bool,
    /// Another build of `tovana` to measure.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_tovana"))]
    executable: PathBuf,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    /// 100,000 rows to new accounts.
    Payroll,
    /// 1,000,000 entries of one account, as CSV.
    Statement,
    /// 1,000 rows from one account.
    Withdrawals,
    /// 10,000 equal payments by 8 processes on 4 devices, with kills, each under its own key.
    KeyedSends,
    /// The same with no keys.
    PlainSends,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    for case in arguments.cases {
        let mut directory = tempfile::tempdir()?;
        let devnet = Devnet::start(DevnetConfig {
            operator_count: arguments.operators,
            account_count: ACCOUNT_COUNT,
            starting_balance: STARTING_BALANCE,
            block_interval: Some(Duration::from_secs(2)),
            era_2: build_era_parameters(if arguments.uses_era_1 { Era::One } else { Era::NEWEST }),
            ..DevnetConfig::new(directory.path(), &arguments.executable)
        })
        .await?;
        let result = match case {
            Case::Payroll => measure_payroll(&devnet, 100_000 / arguments.divisor).await,
            Case::Statement => measure_statement(&devnet, 1_000_000 / arguments.divisor).await,
            Case::Withdrawals => measure_withdrawals(&devnet, 1_000 / arguments.divisor).await,
            Case::KeyedSends => measure_sends(&devnet, 10_000 / arguments.divisor, true).await,
            Case::PlainSends => measure_sends(&devnet, 10_000 / arguments.divisor, false).await,
        };
        directory.disable_cleanup(result.is_err());
        result
            .with_context(|| format!("the devnet's files are in {}", directory.path().display()))?;
    }
    Ok(())
}

async fn measure_payroll(devnet: &Devnet, row_count: u64) -> anyhow::Result<()> {
    let accounts = devnet.config.get_accounts();
    let format_row = |index| {
        format!("{},100\n", accounts.derive_account_key(ACCOUNT_COUNT + index).get_address())
    };
    let file = write_file(devnet, "recipient,amount\n", (0..row_count).map(format_row))?;
    let runs = [("payroll", row_count), ("the same payroll on another device", 0)];
    let run_count = if devnet.config.era_2.is_some() { 2 } else { 1 };
    for (index, (name, expected_count)) in runs.into_iter().take(run_count).enumerate() {
        let (device, start) = (Device::create(devnet, 0, index).await?, Instant::now());
        let output =
            device.start_wallet(&["send", &file, "--name=may"])?.wait_with_output().await?;
        let elapsed = start.elapsed();
        ensure!(
            output.status.success(),
            "{name} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let paid_count =
            &serde_json::from_slice::<serde_json::Value>(&output.stdout)?["paid_count"];
        ensure!(
            *paid_count == expected_count,
            "paid_count is {paid_count}; expected {expected_count}"
        );
        println!("{name}: paid {paid_count} of {row_count} rows in {elapsed:.2?}");
    }
    Ok(())
}

async fn measure_statement(devnet: &Devnet, entry_count: u64) -> anyhow::Result<()> {
    let accounts = devnet.config.get_accounts();
    let keys = accounts.derive_account_keys(0);
    let transport =
        ClientTransport::new(Wallet::new(Client::new(devnet.network.clone())?, keys.clone()));
    let terms = Terms::new(Payee::Account(accounts.derive_account_key(1).get_address()), Amount(1));
    let request = Request {
        key: Some("statement".to_owned()),
        ..Request::new(Kind::Transfer, vec![terms; entry_count as usize])
    };
    let outcome =
        Engine::new(MemoryStore::default(), transport, keys).pay(request, &|_| {}).await?.outcome;
    ensure!(matches!(outcome, Outcome::Paid), "the payroll ended as {outcome:?}");

    let (device, path) =
        (Device::create(devnet, 1, 0).await?, devnet.config.directory.join("statement.csv"));
    let (start, mut peak_memory) = (Instant::now(), None);
    let mut child = device.start_wallet(&["statement", &format!("--csv={}", path.display())])?;
    while child.try_wait()?.is_none() {
        peak_memory = child.id().and_then(read_peak_memory).or(peak_memory);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let (elapsed, output) = (start.elapsed(), child.wait_with_output().await?);
    ensure!(
        output.status.success(),
        "statement failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    let row_count = BufReader::new(File::open(path)?).lines().skip(1).count() as u64;
    ensure!(row_count == entry_count, "the CSV has {row_count} rows; expected {entry_count}");
    let peak_memory = peak_memory.as_deref().unwrap_or("unknown");
    println!("statement: {row_count} entries in {elapsed:.2?}, peak memory {peak_memory}");
    Ok(())
}

async fn measure_withdrawals(devnet: &Devnet, row_count: u64) -> anyhow::Result<()> {
    let format_row = |index| {
        let key = devnet.config.get_accounts().derive_account_keys(index).payout.get_output_key();
        format!("{},5000\n", format_base_address(key))
    };
    let file = write_file(devnet, "destination,amount\n", (0..row_count).map(format_row))?;
    let (device, client) =
        (Device::create(devnet, 0, 0).await?, Client::new(devnet.network.clone())?);
    let (start_height, mut max_blocks) = (client.get_base_tip().await?, 0);
    let results = device.run_wallet(&["withdraw", &file, "--name=benchmark"]).await?;
    ensure!(results.len() as u64 == row_count, "{} of {row_count} rows were paid", results.len());
    for result in results {
        let txid: Txid = serde_json::from_value(result["txid"].clone())?;
        let height = client.get_base_client().get_confirmation_height(txid.to_bitcoin()).await?;
        let height = height.with_context(|| format!("Payout {txid} is not confirmed"))?;
        max_blocks = max_blocks.max(height.count_blocks_since(start_height));
    }
    println!(
        "withdrawals: all {row_count} were paid {max_blocks} blocks after the command started"
    );
    Ok(())
}

async fn measure_sends(devnet: &Devnet, count: u64, uses_keys: bool) -> anyhow::Result<()> {
    let contention =
        Contention { account_index: 0, payment_count: count as usize, uses_keys, seed: 0 };
    let start = Instant::now();
    let report = contention.run(devnet).await?;
    println!(
        "{} sends: {} reported and received in {:.0?}, with {} kills of wallets and {} of nodes",
        if uses_keys { "keyed" } else { "plain" },
        report.ids.len(),
        start.elapsed(),
        report.process_kill_count,
        report.node_kill_count
    );
    let mut error_counts = BTreeMap::<_, usize>::new();
    report.errors.iter().for_each(|error| *error_counts.entry(error).or_default() += 1);
    error_counts
        .iter()
        .for_each(|(error, count)| println!("  {count} commands failed with {error}"));
    Ok(())
}

/// Returns the `--file` option.
fn write_file(
    devnet: &Devnet,
    header: &str,
    rows: impl Iterator<Item = String>,
) -> anyhow::Result<String> {
    let path = devnet.config.directory.join("rows.csv");
    std::fs::write(&path, header.to_owned() + &rows.collect::<String>())?;
    Ok(format!("--file={}", path.display()))
}

/// Returns `None` on a system other than Linux.
fn read_peak_memory(pid: u32) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().to_owned())
}
