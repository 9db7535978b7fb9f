//! Standard error is a full pipe.

use std::io::{self, PipeReader, Write as _};
use std::time::Duration;

use rustix::fs::{OFlags, fcntl_setfl};
use tokio::process::{Child, Command};

/// Starts a node that logs nothing but its fatal error.
fn start_invalid_node() -> io::Result<(Child, PipeReader)> {
    let (reader, mut writer) = io::pipe()?;
    fcntl_setfl(&writer, OFlags::NONBLOCK)?;
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty())?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_tovana"));
    Ok((command.arg("watcher").stderr(writer).kill_on_drop(true).spawn()?, reader))
}

#[tokio::test]
async fn failed_node_exits_although_its_log_reader_never_returns() -> anyhow::Result<()> {
    let (mut node, _reader) = start_invalid_node()?;
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), node.wait()).await??.code(), Some(1));
    Ok(())
}

#[tokio::test]
async fn fatal_error_follows_the_backlog() -> anyhow::Result<()> {
    let (_node, reader) = start_invalid_node()?;
    let log = io::read_to_string(reader)?;
    assert!(log.trim_start().starts_with("error: pass --network"), "{}", log.trim_start());
    Ok(())
}
