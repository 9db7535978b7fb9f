//! A small cluster for each test, and no more clusters at once than the machine can run.

use std::path::Path;
use std::sync::LazyLock;

use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tovana_harness::check::Report;
use tovana_harness::devnet::Devnet;
use tovana_harness::scenarios::{Options, build_short_parameters, run_scenario};
use tovana_ledger::Rules;
use tovana_protocol::{Fees, Parameters};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tovana");

/// Base blocks do not wait for a node that has no core to run on.
const CORES_PER_CLUSTER: usize = 6;
const LOG_TAIL_LINES: usize = 12;

static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static CLUSTER_SLOTS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((*CORE_COUNT / CORES_PER_CLUSTER).max(1)));

/// The right to run one cluster. Its directory is kept if the test fails.
pub struct Fixture {
    pub options: Options,
    directory: TempDir,
    _slot: SemaphorePermit<'static>,
}

impl Fixture {
    pub async fn acquire() -> Self {
        let slot = CLUSTER_SLOTS.acquire().await.unwrap();
        let directory = TempDir::with_prefix("tovana-test-").unwrap();
        let options = Options::new(directory.path(), EXECUTABLE).shrink();
        Self { options, directory, _slot: slot }
    }

    /// For a test of era 1's own rules, or of the upgrade from them.
    pub async fn acquire_era_1() -> Self {
        let mut fixture = Self::acquire().await;
        fixture.options.era_2 = None;
        fixture
    }

    /// Runs a named scenario at the small size, and asserts that it breaks no promise.
    pub async fn pass_scenario(&self, name: &str) -> Report {
        assert_passed(run_scenario(name, &self.options).await.unwrap())
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        // A returned error is not visible here, and the test runner shows output only on failure.
        print_log_tails(self.directory.path());
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the run's files are in {}", self.directory.path().display());
        }
    }
}

fn print_log_tails(directory: &Path) {
    for path in std::fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()) {
        if path.ends_with("log") && path.is_file() {
            let log = std::fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
            eprintln!("== {}\n{tail}", path.display());
        } else {
            print_log_tails(&path);
        }
    }
}

/// For a test that awaits a Repay and plays no game. The shortest game halves `claim_timeout`.
pub fn build_gameless_parameters() -> Parameters {
    Parameters { select_timeout: 7, game_timeout: 588, ..build_short_parameters() }
}

pub fn get_fees(devnet: &Devnet) -> Fees {
    Rules::from_genesis(&devnet.network.genesis).get_fees()
}

/// Returns the fees of transfers that together add `record_count` accounts and idempotency keys.
pub fn sum_transfer_fees(devnet: &Devnet, transfer_count: u64, record_count: u64) -> u64 {
    let fees = get_fees(devnet);
    transfer_count * fees.transfer_fee.0 + record_count * fees.record_fee.0
}

#[track_caller]
pub fn assert_passed(report: Report) -> Report {
    assert!(report.violations.is_empty(), "{report}");
    report
}
