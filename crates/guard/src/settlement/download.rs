//! Stores the data of each pending checkpoint, long before settlement executes it.
//!
//! Normally the data is the log that the replica follows, and nothing is transferred.

use std::time::Duration;

use futures::StreamExt;
use tovana_ledger::schedule::CheckpointRecord;
use tovana_protocol::merkle;

use super::mirror::{restore_checkpoint, save_checkpoint};
use crate::Guard;
use tovana_transport::run_blocking;

const CONCURRENT_DOWNLOADS: usize = 8;
/// Keeps a withheld checkpoint from causing a request to every peer for every base block.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A replica is catching up while it executes this many segments in every [`CATCH_UP_INTERVAL`].
const MIN_CATCH_UP_SEGMENTS: u64 = 16;
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    let mut views = guard.settlement.watch_view();
    loop {
        let mut pending: Vec<_> = views.borrow_and_update().list_pending_checkpoints().collect();
        {
            let mut stored = guard.settlement.stored_checkpoints.lock();
            stored.retain(|index| pending.first().is_some_and(|first| first.index <= *index));
            pending.retain(|checkpoint| !stored.contains(&checkpoint.index));
        }
        let downloads = futures::stream::iter(pending).map(|checkpoint| {
            let guard = guard.clone();
            async move { fetch_checkpoint(&guard, &checkpoint).await.err() }
        });
        let errors: Vec<_> = downloads.buffer_unordered(CONCURRENT_DOWNLOADS).collect().await;
        match errors.into_iter().flatten().next() {
            Some(error) => {
                tracing::debug!("checkpoint data is unavailable: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            None => views.changed().await?,
        }
    }
}

pub(super) async fn fetch_checkpoint(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
) -> anyhow::Result<()> {
    // A replica that is catching up is about to store the same segments, and verify them in
    // batches. So the download waits for it, and gives way if it recovers from a stall.
    loop {
        while observe_catch_up(guard, checkpoint).await {}
        let recovery = async {
            while !observe_catch_up(guard, checkpoint).await {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            result = download_checkpoint(guard, checkpoint) => return result,
            () = recovery => {}
        }
    }
}

async fn download_checkpoint(guard: &Guard, checkpoint: &CheckpointRecord) -> anyhow::Result<()> {
    let (segments, weight) = (checkpoint.get_segment_range(), checkpoint.get_data_weight());
    let record = checkpoint.clone();
    run_blocking(guard, move |guard| restore_checkpoint(guard, &record)).await?;
    guard
        .segments
        .fetch_segments(checkpoint.log_root, segments.end, segments.start, weight)
        .await?;
    let record = checkpoint.clone();
    run_blocking(guard, move |guard| save_checkpoint(guard, &record)).await?;
    guard.settlement.stored_checkpoints.lock().insert(checkpoint.index);
    Ok(())
}

/// Returns whether the replica is before `checkpoint` and approaches it quickly.
async fn observe_catch_up(guard: &Guard, checkpoint: &CheckpointRecord) -> bool {
    let header = guard.side_chain.get_head().header;
    if header.segment_count >= checkpoint.segment_count || header.base_height >= checkpoint.height {
        return false;
    }
    let target = checkpoint.segment_count.min(header.segment_count + MIN_CATCH_UP_SEGMENTS);
    let progress = async {
        let mut header = header;
        while header.segment_count < target {
            guard.side_chain.wait_for_change(header.height).await;
            header = guard.side_chain.get_head().header;
        }
    };
    tokio::time::timeout(CATCH_UP_INTERVAL, progress).await.is_ok()
}

pub(super) fn is_stored(guard: &Guard, checkpoint: &CheckpointRecord) -> anyhow::Result<bool> {
    let is_downloaded = guard.settlement.stored_checkpoints.lock().contains(&checkpoint.index);
    Ok(is_downloaded
        || guard.segments.follows_log(checkpoint.log_root, checkpoint.segment_count)?)
}

/// Returns the stored log `(log_root, segment_count)` as a tree that proves what follows `prefix`.
pub fn load_log(
    guard: &Guard,
    prefix: &merkle::Accumulator,
    log_root: tovana_protocol::Digest,
    segment_count: u64,
) -> anyhow::Result<merkle::Tree> {
    let range = prefix.get_leaf_count()..segment_count;
    let Some(digests) =
        guard.segments.get_segment_digests(log_root, segment_count, range.clone())?
    else {
        anyhow::bail!("segments {range:?} of log {log_root} are not stored");
    };
    let mut log = merkle::Tree::from_accumulator(prefix);
    digests.into_iter().for_each(|digest| log.append(digest));
    Ok(log)
}
