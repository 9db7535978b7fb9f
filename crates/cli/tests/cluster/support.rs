//! A small cluster for each test, and no more clusters at once than the machine can run.

use std::collections::{BTreeSet, HashSet};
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
const LOG_TAIL_LINES: usize = 5;
const LOG_LINE_CHARACTERS: usize = 240;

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
        // It shows stdout before stderr, so the test's own error comes last.
        print_log_tails(self.directory.path());
        if std::thread::panicking() || std::env::var_os("TOVANA_KEEP_FILES").is_some() {
            self.directory.disable_cleanup(true);
            println!("the run's files are in {}", self.directory.path().display());
        }
    }
}

fn print_log_tails(directory: &Path) {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    for path in BTreeSet::from_iter(entries.map(|entry| entry.path())) {
        if path.ends_with("log") && path.is_file() {
            println!("== {}", path.display());
            let log = std::fs::read_to_string(&path).unwrap_or_default();
            // A line starts with its timestamp. Only the last copy of a repeated message is kept.
            let mut messages = HashSet::new();
            let is_new =
                |line: &&str| messages.insert(line.split_once(' ').map(|it| it.1.to_owned()));
            let tail: Vec<_> = log.lines().rev().filter(is_new).take(LOG_TAIL_LINES).collect();
            tail.iter().rev().for_each(|line| println!("{line:.LOG_LINE_CHARACTERS$}"));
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
