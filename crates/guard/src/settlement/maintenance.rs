//! Keeps the prover's files whole, so that no move waits for a recomputation.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tovana_prover::{History, HistoryError};
use tovana_transport::run_blocking;

use crate::Guard;
use crate::health::Duty;

const SAVE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a scrub is this many times as long as the scrub.
const SCRUB_PAUSE_FACTOR: u32 = 500;
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(1_800);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The last error of each of the three jobs.
type Failures = Mutex<[Option<String>; 3]>;

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    let (guard, failures) = (&guard, &Failures::default());
    let save_cache = async {
        loop {
            sleep(SAVE_INTERVAL).await;
            run_until_success(guard, failures, 0, History::save_move_cache).await;
        }
    };
    let scrub = async {
        // Opening has just verified the newest snapshot, and a move may be due.
        sleep(MIN_SCRUB_INTERVAL).await;
        loop {
            let start = Instant::now();
            run_until_success(guard, failures, 1, History::scrub_files).await;
            let pause = start.elapsed() * SCRUB_PAUSE_FACTOR;
            sleep(pause.clamp(MIN_SCRUB_INTERVAL, MAX_SCRUB_INTERVAL)).await;
        }
    };
    let recompute = async {
        let mut height_count = 0;
        while run_until_success(guard, failures, 2, History::recompute_next_result).await.is_some()
        {
            height_count += 1;
        }
        if height_count > 0 {
            tracing::info!(height_count, "recomputed the results of settlement");
        }
    };
    tokio::join!(save_cache, scrub, recompute).0
}

async fn run_until_success<T: Send + 'static>(
    guard: &Guard,
    failures: &Failures,
    job_index: usize,
    job: fn(&History) -> Result<T, HistoryError>,
) -> T {
    loop {
        let result = run_blocking(guard, move |guard| Ok(job(&guard.settlement.history)?)).await;
        failures.lock()[job_index] = result.as_ref().err().map(|error| format!("{error:#}"));
        let failure = failures.lock().iter().flatten().next().cloned();
        guard.health.report(Duty::SettlementFiles, failure.map_or(Ok(()), Err));
        match result {
            Ok(value) => return value,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}
