//! Decides when a snapshot is due, and writes it off the path of any receipt.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tovana_ledger::Queries;
use tovana_state::ColdStore;

use super::Chain;
use crate::execution::LogState;
use crate::runtime::{self, Instant};
use crate::store::snapshot::Snapshot;
use crate::store::{HeaderRecord, Index};
use crate::{StoreError, View};

/// What replaying a segment costs besides its operations, in operations.
const SEGMENT_WEIGHT: u64 = 16;
/// The next snapshot waits this many times as long as the last one took, whatever the load.
const DELAY_FACTOR: u32 = 30;
/// Bounds the log that a restart replays after one slow write.
const MAX_DELAY: Duration = Duration::from_secs(60);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Snapshots {
    pub path: PathBuf,
    pub cold_store: ColdStore,
    min_interval_operations: u64,
    schedule: Mutex<Schedule>,
    /// The snapshot that waits to be written.
    pending: watch::Sender<Option<Arc<Snapshot>>>,
    /// Its lock admits one writer.
    saved_segment_count: Mutex<u64>,
}

#[derive(Default)]
struct Schedule {
    /// The weight of the log at the last snapshot.
    last_weight: u64,
    /// No snapshot starts before this time. `None` while one is being written.
    next_time: Option<Instant>,
}

impl Snapshots {
    pub(super) fn new(path: PathBuf, cold_store: ColdStore, min_interval_operations: u64) -> Self {
        Self {
            path,
            cold_store,
            min_interval_operations,
            schedule: Mutex::default(),
            pending: watch::Sender::new(None),
            saved_segment_count: Mutex::new(0),
        }
    }

    /// `log` is that of the snapshot on disk, or empty.
    pub(super) fn reset_schedule(&self, log: &LogState) {
        *self.schedule.lock() =
            Schedule { last_weight: weigh_log(log), next_time: Some(Instant::now()) };
        *self.saved_segment_count.lock() = log.get_segment_count();
        self.pending.send_replace(None);
    }

    /// A snapshot is due once replaying the log would cost about as much as writing one. `next` is
    /// the first header after `previous`, and may prove its state.
    pub(super) fn schedule_if_due(&self, previous: &View, next: &HeaderRecord) {
        let interval =
            self.min_interval_operations.max(previous.state.count_resident_entries() / 2);
        let (weight, mut schedule) = (weigh_log(&previous.log), self.schedule.lock());
        let is_proved = next.parent_state.segment_count == previous.header.segment_count;
        // Records that were loaded from a portable snapshot would be written again at each start.
        let has_new_files =
            previous.state.has_temporary_cold_files() && weight > schedule.last_weight;
        if is_proved
            && (weight >= schedule.last_weight.saturating_add(interval) || has_new_files)
            && schedule.next_time.take_if(|time| *time <= Instant::now()).is_some()
        {
            schedule.last_weight = weight;
            let snapshot = Snapshot { proof: next.clone(), state: previous.get_chain_state() };
            self.pending.send_replace(Some(Arc::new(snapshot)));
        }
    }

    /// Saves a peer's snapshot, from which the next interval counts. Blocks the thread.
    pub(super) fn install_snapshot(&self, snapshot: &Snapshot) -> Result<(), StoreError> {
        self.schedule.lock().last_weight = weigh_log(&snapshot.state.log);
        self.save_snapshot(snapshot)
    }

    /// Returns the segment count from which a restart replays. Blocks while a snapshot is written.
    pub fn count_saved_segments(&self) -> u64 {
        *self.saved_segment_count.lock()
    }

    /// Does nothing if the snapshot on disk is newer.
    fn save_snapshot(&self, snapshot: &Snapshot) -> Result<(), StoreError> {
        let mut saved_count = self.saved_segment_count.lock();
        if snapshot.state.log.get_segment_count() > *saved_count {
            snapshot.save(&self.path, &self.cold_store)?;
            *saved_count = snapshot.state.log.get_segment_count();
        }
        Ok(())
    }
}

/// Returns only if the disk fails.
pub async fn write_snapshots(chain: Arc<Chain>) -> StoreError {
    let mut requests = chain.snapshots.pending.subscribe();
    loop {
        requests.wait_for(Option::is_some).await.ok();
        let Some(snapshot) = chain.snapshots.pending.send_replace(None) else { continue };
        // With statements that end before the snapshot, a restart replays them from genesis.
        let statements = chain.statements.wait_for_count(snapshot.state.log.get_segment_count());
        runtime::timeout(STATEMENT_TIMEOUT, statements).await.ok();
        let start = Instant::now();
        let write = move |chain: &Chain| {
            // A snapshot that is ahead of the log would be useless after a power loss.
            chain.log.sync()?;
            chain.index.access(Index::sync)?;
            chain.snapshots.save_snapshot(&snapshot)?;
            chain.executor.remove_settled_ledgers(snapshot.state.tree.get_imported_height())
        };
        if let Err(error) = chain.run_write(write).await {
            return error;
        }
        let delay = MAX_DELAY.min(DELAY_FACTOR * start.elapsed());
        chain.snapshots.schedule.lock().next_time = Some(Instant::now() + delay);
    }
}

fn weigh_log(log: &LogState) -> u64 {
    log.operation_count.saturating_add(SEGMENT_WEIGHT.saturating_mul(log.get_segment_count()))
}
