//! `tovana scenario`.

use std::path::PathBuf;

use anyhow::bail;
use clap::builder::PossibleValuesParser;
use tovana_harness::scenarios::{Options, SCENARIO_NAMES, build_short_parameters, run_scenario};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::Era;

use crate::era_flags::EraFlags;
use crate::output::print_result;
use crate::process::wait_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_parser = PossibleValuesParser::new(SCENARIO_NAMES))]
    name: String,
    /// Determines the keys, the workload and the faults.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Receives history.jsonl, base-blocks.hex, report.json and the nodes' directories.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Shrink to 4 operators, 2,000 accounts, scale 0.02 and short windows, for 2 cores.
    #[arg(long)]
    small: bool,
    /// [default: 40]
    #[arg(long, value_name = "N")]
    operators: Option<usize>,
    /// [default: 2000000]
    #[arg(long, value_name = "N")]
    accounts: Option<u64>,
    /// Multiply the transfer rate and the numbers of deposits, withdrawals and claims [default: 1]
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor)]
    scale: Option<f64>,
    /// Transfers a second, in the scenarios that send any [default: depends on the scenario]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    transfer_rate: Option<u64>,
    /// Multiply every base block interval. Above 1, side blocks also come only every 200 ms.
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor, default_value_t = 1.0)]
    slowdown: f64,
    /// Shorten the protocol's waiting windows.
    #[arg(long)]
    short_windows: bool,
    /// In a challenge flood, let every honest operator challenge as well as the watcher.
    #[arg(long)]
    operators_challenge: bool,
    /// Add a second cosigning watcher, which seals every height at once and pays no exit.
    #[arg(long)]
    faulty_watcher: bool,
    #[command(flatten)]
    era: EraFlags,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let full_size = Options::new(arguments.output_dir, std::env::current_exe()?);
    let defaults = if arguments.small { full_size.shrink() } else { full_size };
    // The scenario `upgrade` moves to the newest era. With the flag of that era, it tests a renewal.
    let default_era = if arguments.name == "upgrade" { Era::One } else { Era::NEWEST };
    let options = Options {
        seed: arguments.seed,
        operator_count: arguments.operators.unwrap_or(defaults.operator_count),
        account_count: arguments.accounts.unwrap_or(defaults.account_count),
        scale: arguments.scale.unwrap_or(defaults.scale),
        transfer_rate: arguments.transfer_rate,
        slowdown: arguments.slowdown,
        has_challenging_operators: arguments.operators_challenge,
        has_faulty_watcher: arguments.faulty_watcher,
        parameters: if arguments.short_windows {
            build_short_parameters()
        } else {
            defaults.parameters
        },
        era_2: build_era_parameters(arguments.era.get_selected_era().unwrap_or(default_era)),
        ..defaults
    };
    let report = tokio::select! {
        report = run_scenario(&arguments.name, &options) => report?,
        () = wait_for_shutdown() => bail!("interrupted"),
    };
    print_result(&report)?;
    report.into_result().map(drop)
}

fn parse_factor(text: &str) -> Result<f64, &'static str> {
    let factor = text.parse().ok().filter(|factor| (0.0001..=100.0).contains(factor));
    factor.ok_or("expected a number from 0.0001 to 100")
}
