//! Bounds the blocking threads that clients' requests take.
//!
//! Consensus shares Tokio's blocking threads and their one queue. So a request waits for a permit
//! on its own task, which ends if its client leaves, and never in that queue. Each class of request
//! has its own pool, so that a flood of one delays no other.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::segment::Position;
use crate::{StoreError, run_blocking, runtime};

/// A client has by then asked another node.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// The receipts and repeats of submitted operations.
pub static SUBMISSIONS: ClientPool = ClientPool::new(16);
/// Reads of one operation.
pub static LOOKUPS: ClientPool = ClientPool::new(8);
/// Reads that are known to need the archive. A copy that hangs must not hold up recent operations.
pub static ARCHIVE_READS: ClientPool = ClientPool::new(16);
/// Reads of the ledger's state.
pub static STATE_READS: ClientPool = ClientPool::new(4);
/// A page reads up to 500 segments.
pub static HISTORY_PAGES: ClientPool = ClientPool::with_queue_timeout(2);
/// A page reads up to 512 segments.
pub static STATEMENT_PAGES: ClientPool = ClientPool::with_queue_timeout(4);
/// A page proves up to 32 payments.
pub static STREAM_PAGES: ClientPool = ClientPool::new(4);

pub struct ClientPool {
    permits: Semaphore,
    has_queue_timeout: bool,
}

impl ClientPool {
    const fn new(thread_count: usize) -> Self {
        Self { permits: Semaphore::const_new(thread_count), has_queue_timeout: false }
    }

    /// For work so long that a full queue would take minutes.
    const fn with_queue_timeout(thread_count: usize) -> Self {
        Self { permits: Semaphore::const_new(thread_count), has_queue_timeout: true }
    }

    /// Returns the pool for a read that starts at `position`.
    pub fn select_for_position(
        &'static self,
        position: Position,
        archived_count: u64,
    ) -> &'static Self {
        if position.get_segment_index() < archived_count { &ARCHIVE_READS } else { self }
    }

    /// Runs `work` on a blocking thread. It keeps its permit even if the caller is dropped.
    pub async fn run_work<T: Send + 'static>(
        &'static self,
        work: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let permit = self.acquire_permit().await.ok_or(StoreError::Overloaded)?;
        run_blocking(move || (work(), permit).0).await
    }

    async fn acquire_permit(&self) -> Option<SemaphorePermit<'_>> {
        match self.has_queue_timeout {
            true => runtime::timeout(QUEUE_TIMEOUT, self.permits.acquire()).await.ok()?.ok(),
            false => self.permits.acquire().await.ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[tokio::test]
    async fn work_holds_a_permit_and_never_runs_without_one() {
        static POOL: ClientPool = ClientPool::with_queue_timeout(2);
        let count_free_permits = || POOL.run_work(|| Ok(POOL.permits.available_permits()));
        let _first = POOL.acquire_permit().await;
        assert_eq!(count_free_permits().await.unwrap(), 0);
        let _second = POOL.acquire_permit().await;
        assert!(matches!(count_free_permits().await, Err(StoreError::Overloaded)));
    }

    #[test]
    fn only_a_read_of_an_archived_segment_takes_the_pool_of_the_archive() {
        for (segment_index, expected) in [(7, &ARCHIVE_READS), (8, &STREAM_PAGES)] {
            let pool = STREAM_PAGES.select_for_position(Position::new(segment_index, 0), 8);
            assert!(std::ptr::eq(pool, expected), "segment {segment_index}");
        }
    }

    #[test]
    fn no_route_starts_a_blocking_task_outside_a_pool() {
        let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
        let routes = std::fs::read_dir(source_directory.join("api")).unwrap();
        for path in
            routes.map(|it| it.unwrap().path()).chain([source_directory.join("receipts.rs")])
        {
            let source = std::fs::read_to_string(&path).unwrap();
            for name in ["run_blocking", "spawn_blocking", "run_unless_small"] {
                assert!(!source.contains(name), "{} calls {name}", path.display());
            }
        }
    }
}
