//! `tovana gateway` under open-loop load. `cargo bench -p tovana-cli --bench gateway -- --help`

mod company;
mod customers;
mod faults;
mod load;
mod payouts;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_protocol::Amount;

use self::company::Company;
use self::load::Load;

const STARTING_BALANCE: Amount = Amount(1_000_000_000);

#[derive(Parser)]
struct Arguments {
    #[arg(value_enum, default_value_t = Case::Payouts)]
    case: Case,
    /// Payouts a second, or for `customers` incoming payments a second.
    #[arg(long, default_value_t = 2_000)]
    rate: u32,
    /// `faults` spreads its five faults over this time.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// A running devnet, whose accounts 0 and 1 nothing else uses. They need 220 for each payment.
    /// By default the benchmark starts a devnet.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    #[arg(long, default_value_t = 4, conflicts_with = "network")]
    operators: usize,
    /// Another build of `tovana` to measure.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_tovana"))]
    executable: PathBuf,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    /// The latency of separate payouts from one account, beside that of plain transfers.
    Payouts,
    /// Payouts and incoming payments through a kill, a full disk, a lost quorum, a restored backup
    /// and a second copy.
    Faults,
    /// Incoming payments to 100,000 customers' addresses, and their sweeps.
    Customers,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let executable = arguments.executable.canonicalize()?;
    let (network_file, devnet) = match arguments.network {
        Some(path) => (path, None),
        None => {
            let devnet = Devnet::start(DevnetConfig {
                operator_count: arguments.operators,
                account_count: 2,
                starting_balance: STARTING_BALANCE,
                block_interval: Some(Duration::from_secs(2)),
                ..DevnetConfig::new(directory.path(), &executable)
            })
            .await?;
            (devnet.config.get_network_file(), Some(devnet))
        }
    };
    let company = Company::start(executable, network_file, directory.path()).await?;
    let load = Load { rate: arguments.rate, duration: arguments.duration };
    match (arguments.case, devnet.as_ref()) {
        (Case::Payouts, _) => payouts::measure_payouts(&company, load).await,
        (Case::Customers, _) => customers::measure_collections(&company, load).await,
        (Case::Faults, Some(devnet)) => faults::pay_through_faults(&company, devnet, load).await,
        (Case::Faults, None) => anyhow::bail!("`faults` kills operators, so it takes no --network"),
    }
}
