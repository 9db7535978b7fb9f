//! Decides what to download: pending checkpoints, segments that a reader missed, and lost pages.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tovana_ledger::schedule::CheckpointRecord;
use tovana_transport::run_blocking;

use super::download::Downloader;
use super::{CheckpointData, archiving, migration, server};
use crate::health::Duty;
use crate::settlement::SettledView;
use crate::{Guard, NodeKind, Service};

const CONCURRENT_DOWNLOADS: usize = 8;
/// Keeps a withheld checkpoint from causing a request to every peer for every base block.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A peer can serve a checkpoint for ever, one segment at a time. After this time, the downloads
/// start again with the checkpoints that are then pending, and repeat one page each at most.
const ROUND_TIMEOUT: Duration = Duration::from_secs(120);

pub fn build_service(guard: &Guard) -> Service {
    Service::from_task("download", run)
        .with_routes(server::build_routes(guard.settlement.data.clone()))
}

async fn run(guard: Guard) -> anyhow::Result<()> {
    let downloader = Downloader::new(
        guard.settlement.data.clone(),
        guard.segments.clone(),
        guard.peers.watch_directory(),
        guard.keys.get_address(),
    );
    let (data, views) = (&guard.settlement.data, guard.settlement.watch_view());
    let list_pending = |view: &Arc<SettledView>| view.list_pending_checkpoints().collect();
    tokio::select! {
        result = store_pending_checkpoints(data, &downloader, views, list_pending) => result,
        result = store_missing_segments(&guard, &downloader) => result,
        result = store_queued_checkpoints(&guard, &downloader) => result,
        result = index_restored_pages(&guard) => result,
        result = archiving::run(&guard, &downloader) => result,
    }
}

/// Runs long before settlement executes them, while their data can still be demanded.
pub(super) async fn store_pending_checkpoints<V>(
    data: &CheckpointData,
    downloader: &Downloader,
    mut views: watch::Receiver<V>,
    list_pending: impl Fn(&V) -> Vec<CheckpointRecord>,
) -> anyhow::Result<()> {
    loop {
        let mut pending = list_pending(&views.borrow_and_update());
        pending.retain(|checkpoint| !data.is_stored(checkpoint));
        data.failed_indexes.send_if_modified(|indexes| {
            indexes.retain(|index| pending.iter().any(|checkpoint| checkpoint.index == *index));
            false
        });
        let downloads = futures::stream::iter(pending).map(|checkpoint| async move {
            let (range, weight) = (checkpoint.get_segment_range(), checkpoint.get_data_weight());
            let result = downloader.store_range((&checkpoint).into(), range, weight).await;
            data.complete_requests();
            data.failed_indexes
                .send_if_modified(|it| result.is_err() && it.insert(checkpoint.index));
            result.err()
        });
        let round = downloads.buffer_unordered(CONCURRENT_DOWNLOADS).collect::<Vec<_>>();
        let Ok(errors) = timeout(ROUND_TIMEOUT, round).await else { continue };
        match errors.into_iter().flatten().next() {
            Some(error) => {
                tracing::debug!("checkpoint data is unavailable: {error}");
                sleep(RETRY_DELAY).await;
            }
            None => views.changed().await?,
        }
    }
}

async fn store_queued_checkpoints(guard: &Guard, downloader: &Downloader) -> anyhow::Result<()> {
    let data = &guard.settlement.data;
    // Each download verifies signatures on one core, and an operator's cores belong to receipts.
    let download_count = match guard.kind {
        NodeKind::Operator => 1,
        NodeKind::Watcher => std::thread::available_parallelism().map_or(1, usize::from),
    };
    let mut queue = data.queued_downloads.lock().await;
    let checkpoints = futures::stream::poll_fn(|context| queue.poll_recv(context));
    let download = |checkpoint: CheckpointRecord| async move {
        if !data.is_stored(&checkpoint) {
            let (range, weight) = (checkpoint.get_segment_range(), checkpoint.get_data_weight());
            downloader.store_range((&checkpoint).into(), range, weight).await.ok();
            data.complete_requests();
        }
    };
    checkpoints.for_each_concurrent(download_count, download).await;
    Ok(())
}

/// These have no size limit, because settlement must execute them whatever their header stated.
async fn store_missing_segments(guard: &Guard, downloader: &Downloader) -> anyhow::Result<()> {
    let data = &guard.settlement.data;
    loop {
        let lost =
            run_blocking(guard, |guard| Ok(guard.settlement.data.replace_lost_pages()?)).await?;
        let ranges = futures::stream::iter([data.complete_requests(), lost].concat());
        let downloads = ranges.map(|(log, range)| async move {
            let result = downloader.store_range(log, range, u64::MAX).await;
            data.complete_requests();
            result
        });
        let results: Vec<_> = downloads.buffer_unordered(CONCURRENT_DOWNLOADS).collect().await;
        guard.health.report(Duty::CheckpointData, results.into_iter().collect());
        timeout(RETRY_DELAY, data.new_request.notified()).await.ok();
    }
}

async fn index_restored_pages(guard: &Guard) -> anyhow::Result<()> {
    let mut restores = guard.store.subscribe_to_restores();
    loop {
        let import = |guard: &Guard| {
            guard.settlement.data.load_index()?;
            Ok(migration::import_mirror(&guard.settlement.data)?)
        };
        if let Err(error) = run_blocking(guard, import).await {
            tracing::warn!("cannot read the mirror's checkpoint data: {error:#}");
        }
        restores.changed().await?;
        sleep(RETRY_DELAY).await;
    }
}
