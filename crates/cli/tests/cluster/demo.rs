//! `tovana demo`, the first command of the README.

use std::process::Stdio;

use anyhow::{Context as _, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt as _, BufReader};
use tokio::process::Command;

/// It interrupts the demo after the remittance. Other tests cover repayments and disputes.
#[tokio::test]
async fn demo_pays_the_withdrawal_of_its_remittance() -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tovana"));
    let mut demo = command.arg("demo").stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let process_id = demo.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    let mut lines = BufReader::new(demo.stdout.take().context("stdout is not piped")?).lines();
    let mut output = Vec::new();
    while let Some(line) = lines.next_line().await? {
        if line.contains("An operator paid it from its own coins") {
            kill_process(process_id.context("the demo has no process id")?, Signal::TERM)?;
            while lines.next_line().await?.is_some() {}
            demo.wait().await?;
            return Ok(());
        }
        output.push(line);
    }
    bail!("the demo ended before it paid the withdrawal:\n{}", output.join("\n"))
}
