//! Work that follows the commits, off the path of any receipt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tovana_protocol::Header;

use crate::chain::Chain;
use crate::runtime::{self, Instant};
use crate::store::Index;
use crate::{StoreError, run_blocking};

/// The index waits for this many segments, or for a reader, because large sorted runs are cheap.
const MIN_SEGMENTS_PER_INDEX_RUN: u64 = 256;
/// Bounds the memory of a run to 66 MB, and the time for which a reader waits. At 3,000 transfers
/// a second, a segment is only a third full.
const MAX_SEGMENTS_PER_INDEX_RUN: u64 = 3_072;
/// Under a high load, a run waits this long to reach its largest size.
const INDEX_RUN_DELAY: Duration = Duration::from_secs(3);
/// Long enough for the readers of a view and for consensus to have released its state.
const STATE_RETENTION: Duration = Duration::from_millis(150);
const MIN_SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Commits wait for a sync of the log, so a slow disk spends only a small share of its time on them.
const SYNC_INTERVAL_PER_DURATION: u32 = 16;

/// Holds the last reference to each replaced state, so that its nodes are freed here and not on a
/// thread that votes or answers. Never returns.
pub async fn release_states(chain: Arc<Chain>) -> StoreError {
    let mut views = chain.watch_view();
    let mut states = VecDeque::new();
    loop {
        let (state, now) = (views.borrow_and_update().state.clone(), Instant::now());
        states.push_back((now, state));
        let replaced_count =
            states.iter().skip(1).take_while(|(time, _)| now >= *time + STATE_RETENTION).count();
        let replaced: Vec<_> = states.drain(..replaced_count).collect();
        run_blocking(|| drop(replaced)).await;
        views.changed().await.ok();
    }
}

/// Returns only if the disk fails.
pub async fn update_index(chain: Arc<Chain>) -> StoreError {
    let mut requests = chain.requested_count.subscribe();
    loop {
        let start = *chain.indexed_count.borrow();
        let [min_end, max_end] =
            [MIN_SEGMENTS_PER_INDEX_RUN, MAX_SEGMENTS_PER_INDEX_RUN].map(|count| start + count);
        let wait_for_end = |end| chain.log.wait_for_extent(move |it| it.count_contiguous() >= end);
        let wait_for_run = async {
            runtime::timeout(INDEX_RUN_DELAY, wait_for_end(max_end)).await.ok();
            wait_for_end(min_end).await;
        };
        runtime::select! {
            () = wait_for_run => {}
            _ = requests.wait_for(|count| *count > start) => {}
        }
        let end = wait_for_end(start + 1).await.count_contiguous().min(max_end);
        let write = move |chain: &Chain| {
            chain.index.access(|index| index.insert_segments(&chain.log, start..end))
        };
        match chain.run_write(write).await {
            Ok(()) => chain.indexed_count.send_replace(end),
            Err(error) => return error,
        };
    }
}

/// Makes the log durable, and notices a database whose background work has failed. Returns only then.
pub async fn sync_log(chain: Arc<Chain>) -> StoreError {
    loop {
        let start = Instant::now();
        let maintain_index = |chain: &Chain| {
            let maintain = |index: &Index| index.remove_undo_records(&chain.log).and(index.flush());
            match chain.index.access(maintain) {
                // The log needs its syncs while the supervisor examines the index.
                Err(StoreError::IndexDamaged) => Ok(()),
                result => result,
            }
        };
        if let Err(error) = chain.sync_head(maintain_index).await {
            return error;
        }
        runtime::select! {
            () = pause_after_sync(start) => {}
            () = chain.sync_request.notified() => {}
        }
    }
}

impl Chain {
    /// Runs `write`, and then makes the log durable up to the head.
    pub async fn sync_head(
        self: &Arc<Self>,
        write: impl FnOnce(&Self) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        let header = self.get_view().header.clone();
        self.run_write(|chain| write(chain).and_then(|()| chain.log.sync())).await?;
        // Concurrent syncs may end in any order.
        self.durable_header.send_if_modified(|durable| {
            let is_newer = durable.as_ref().is_none_or(|it| it.height < header.height);
            is_newer.then(|| *durable = Some(header)).is_some()
        });
        Ok(())
    }

    /// Returns once the first `segment_count` segments, which the log must hold, are durable.
    /// Concurrent callers share one sync.
    pub async fn sync_segments(&self, segment_count: u64) {
        self.wait_for_view(|view| view.header.segment_count >= segment_count).await;
        let mut headers = self.durable_header.subscribe();
        let is_durable = |header: &Option<Header>| {
            header.as_ref().is_some_and(|it| it.segment_count >= segment_count)
        };
        if !is_durable(&headers.borrow()) {
            self.sync_request.notify_one();
            headers.wait_for(is_durable).await.ok();
        }
    }
}

pub async fn pause_after_sync(start: Instant) {
    runtime::sleep(MIN_SYNC_INTERVAL.max(SYNC_INTERVAL_PER_DURATION * start.elapsed())).await;
}
