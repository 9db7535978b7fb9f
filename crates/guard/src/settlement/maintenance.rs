//! Keeps the prover's files whole, so that no move waits for a recomputation.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tovana_prover::{History, HistoryError};
use tovana_state::ColdStore;
use tovana_transport::run_blocking;

use crate::Guard;
use crate::completeness::DataKind;
use crate::health::Duty;

const SAVE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a scrub is this many times as long as the scrub.
const SCRUB_PAUSE_FACTOR: u32 = 500;
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(1_800);
const COLD_FILES_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The last error of each of the five jobs.
type Failures = Mutex<[Option<String>; 5]>;

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    let (guard, failures) = (&guard, &Failures::default());
    let save_cache = async {
        loop {
            sleep(SAVE_INTERVAL).await;
            let job: fn(&History) -> _ = match guard.disk_space.get_usage().is_low() {
                true => |history| history.shrink_move_cache().and(history.save_move_cache()),
                false => History::save_move_cache,
            };
            if run_job(guard, failures, 0, job).await.is_none() {
                sleep(RETRY_DELAY).await;
            }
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
    let compact = async {
        loop {
            sleep(COLD_FILES_INTERVAL).await;
            let job = |history: &History| maintain_cold_stores(history, ColdStore::compact_files);
            run_until_success(guard, failures, 3, job).await;
        }
    };
    // An unresponsive mirror blocks only this job.
    let mirror = async {
        loop {
            let fill_count = guard.store.count_mirror_fills();
            // A mirror that is unavailable may be an empty mount point, which must stay empty.
            if guard.store.check_mirror().is_ok() {
                let copy_and_scrub = |history: &History| {
                    maintain_cold_stores(history, |it| it.update_mirror().and(it.scrub_pages()))
                };
                let is_copied = run_job(guard, failures, 4, copy_and_scrub).await.is_some();
                guard.completeness.report_check(DataKind::ColdRecords, fill_count, is_copied);
            }
            guard.wait_for_next_check(fill_count, COLD_FILES_INTERVAL).await;
        }
    };
    tokio::join!(save_cache, scrub, recompute, compact, mirror).0
}

fn maintain_cold_stores(
    history: &History,
    work: fn(&ColdStore) -> io::Result<()>,
) -> Result<(), HistoryError> {
    history.get_cold_stores().maintain_stores(work).map_err(HistoryError::from_cold_write)
}

async fn run_until_success<T: Send + 'static>(
    guard: &Guard,
    failures: &Failures,
    job_index: usize,
    job: fn(&History) -> Result<T, HistoryError>,
) -> T {
    loop {
        match run_job(guard, failures, job_index, job).await {
            Some(value) => return value,
            None => sleep(RETRY_DELAY).await,
        }
    }
}

async fn run_job<T: Send + 'static>(
    guard: &Guard,
    failures: &Failures,
    job_index: usize,
    job: fn(&History) -> Result<T, HistoryError>,
) -> Option<T> {
    let result = run_blocking(guard, move |guard| Ok(job(&guard.settlement.history)?)).await;
    failures.lock()[job_index] = result.as_ref().err().map(|error| format!("{error:#}"));
    let failure = failures.lock().iter().flatten().next().cloned();
    guard.health.report(Duty::SettlementFiles, failure.map_or(Ok(()), Err));
    result.ok()
}
