//! What every command shares: the runtime, logging and shutdown signals.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::sync::LazyLock;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::output::SilentError;
use crate::output_queue::OutputQueue;

const DEFAULT_LOG_FILTER: &str = "warn,tovana=info,commonware=error,lsm_tree=error";

#[derive(clap::Args)]
pub struct Arguments {
    /// Write logs as JSON lines. RUST_LOG selects the levels.
    #[arg(long, global = true, env = "TOVANA_LOG_JSON", display_order = 1_000)]
    log_json: bool,
    /// Exit when standard input closes, so that a child cannot outlive a killed devnet.
    #[arg(long, global = true, hide = true)]
    exit_with_stdin: bool,
}

impl Arguments {
    /// Returns the arguments of a replica process that logs as this process does.
    pub fn build_replica_arguments(&self) -> Vec<String> {
        ["replica"]
            .into_iter()
            .chain(self.log_json.then_some("--log-json"))
            .map(String::from)
            .collect()
    }
}

static LOG: LazyLock<OutputQueue> = LazyLock::new(|| OutputQueue::start(io::stderr()));

pub fn flush_log() {
    LOG.flush_lines();
}

pub fn run_command(
    arguments: &Arguments,
    command: impl Future<Output = anyhow::Result<()>>,
) -> ExitCode {
    let log = LOG.clone();
    start_logging(arguments.log_json, log.clone());
    install_panic_hook(log.clone());
    let result = block_on_command(arguments, command);
    if let Err(error) = &result
        && !error.is::<SilentError>()
    {
        log.push_line(format!("error: {error:#}\n"));
    }
    log.flush_lines();
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn block_on_command(
    arguments: &Arguments,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    raise_open_file_limit();
    if arguments.exit_with_stdin {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(1);
        });
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        // A write over the file size limit then fails like any other, and does not kill the process.
        let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
        command.await
    });
    // Durable state is already on disk, so blocking tasks need not finish.
    runtime.shutdown_background();
    result
}

/// A closed terminal or a log rotation must not stop a node that has deadlines.
pub fn ignore_hangups() -> io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::warn!("ignored SIGHUP; a changed config takes effect after a restart");
        }
    });
    Ok(())
}

/// Completes on SIGINT or SIGTERM.
pub async fn wait_for_shutdown() {
    let mut terminate = signal(SignalKind::terminate()).expect("SIGTERM can be handled");
    tokio::select! {
        _ = terminate.recv() => {}
        _ = tokio::signal::ctrl_c() => {}
    }
}

/// A node's stores keep up to 900 files open each, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, ?maximum, "cannot raise the limit on open files");
    }
}

/// The default hook would wait for a stalled reader, and the failed service would never restart.
fn install_panic_hook(log: OutputQueue) {
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        log.push_line(format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>")));
        if backtrace.status() == BacktraceStatus::Captured {
            log.push_line(backtrace.to_string());
        }
        // An abort may follow.
        log.flush_lines();
    }));
}

fn start_logging(use_json: bool, log: OutputQueue) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    // Its own error reports would go to standard error directly, and could block.
    let builder = tracing_subscriber::fmt().log_internal_errors(false);
    let builder = builder.with_env_filter(filter).with_writer(move || log.clone());
    if use_json {
        builder.json().init();
    } else {
        builder.with_ansi(io::stderr().is_terminal()).init();
    }
}
