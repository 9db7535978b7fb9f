//! `tovana check`.

use std::path::PathBuf;

use tovana_harness::check::check_directory;

use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of a scenario or a benchmark.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let report = check_directory(&arguments.directory)?;
    print_result(&report)?;
    report.into_result().map(drop)
}
