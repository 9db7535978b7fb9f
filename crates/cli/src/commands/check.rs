//! `tovana check`.

use std::path::PathBuf;

use tovana_harness::check::{Evidence, check_evidence};

use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of a scenario or a benchmark.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Check only the order of the receipts, for a record with no audit or no side-log.bin.
    #[arg(long)]
    requests_only: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let mut evidence = Evidence::load(&arguments.directory)?;
    evidence.is_unaudited |= arguments.requests_only;
    let report = check_evidence(&evidence);
    print_result(&report)?;
    report.into_result().map(drop)
}
