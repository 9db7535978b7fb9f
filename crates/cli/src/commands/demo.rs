//! `tovana demo`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context as _, bail};
use tempfile::TempDir;
use tovana_harness::demo::run_demo;

use crate::era_flags::EraFlags;
use crate::output::print_progress;
use crate::process::wait_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the history, the base chain and the nodes' logs here.
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    #[command(flatten)]
    era: EraFlags,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let temporary_directory = TempDir::with_prefix("tovana-demo-")?;
    let directory = arguments.output_dir.as_deref().unwrap_or(temporary_directory.path());
    let (executable, start) = (std::env::current_exe()?, Instant::now());
    let print_line =
        |line: &str| print_progress(format!("[{:>3} s] {line}", start.elapsed().as_secs()));
    let era_2 = arguments.era.build_era_parameters();
    let report = tokio::select! {
        report = run_demo(directory, &executable, era_2, &print_line) => report?,
        () = wait_for_shutdown() => bail!("interrupted"),
    };
    report.into_result().context("the demo failed; --output-dir keeps the nodes' logs")?;
    print_line("An independent check of the history and the base chain found every promise kept.");
    Ok(())
}
