//! A small cluster for each test, and no more clusters at once than the machine can run.

use std::path::Path;
use std::sync::LazyLock;

use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tovana_harness::check::Report;
use tovana_harness::scenarios::{Options, run_scenario};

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

#[track_caller]
pub fn assert_passed(report: Report) -> Report {
    assert!(report.violations.is_empty(), "{report}");
    report
}
