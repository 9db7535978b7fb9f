//! Runs the archiver and the scrubber of the guard's archive, and reports their health.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tovana_archive::Scrubber;
use tovana_ledger::schedule::get_settled_position;
use tovana_protocol::BaseHeight;
use tovana_settlement::LogId;
use tovana_transport::run_blocking;

use super::archiver::{Archiver, Progress};
use super::download::Downloader;
use crate::Guard;
use crate::health::Duty;
use crate::settlement::SettlementHandle;
use crate::settlement::mirror::{mirror_snapshots, remove_lost_records};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each search lists the directory of snapshots.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(60);

type LastResult = watch::Sender<Result<(), String>>;

pub(super) async fn run(guard: &Guard, downloader: &Downloader) -> anyhow::Result<()> {
    let results = [(); 3].map(|()| LastResult::new(Ok(())));
    let [page_result, snapshot_result, scrub_result] = &results;
    // A step waits for a slow archive, so reports do not wait for steps.
    let report_health = async {
        let data = &guard.settlement.data;
        loop {
            sleep(POLL_INTERVAL).await;
            let faults = data.archived.archive.check_faults().map_err(|error| error.to_string());
            let redundancy = faults.and(scrub_result.borrow().clone());
            data.has_archive_fault.store(redundancy.is_err(), Ordering::Relaxed);
            let moves = page_result.borrow().clone().and(snapshot_result.borrow().clone());
            guard.health.report(Duty::Archive, redundancy.and(moves));
        }
    };
    tokio::select! {
        never = report_health => never,
        result = move_pages(guard, downloader, page_result) => result,
        result = move_snapshots(guard, snapshot_result) => result,
        result = scrub_chunks(guard, scrub_result) => result,
    }
}

/// Returns the height for which history is due, once settlement is at `height`. On a full disk, all of
/// it moves at once if the archive is elsewhere, so that the guard does not use up its reserve.
fn get_archiving_height(guard: &Guard, height: BaseHeight) -> BaseHeight {
    let config = guard.settlement.data.archived.archive.get_config();
    let is_urgent = !config.locations.is_empty() && guard.disk_space.get_usage().is_low();
    height.add_blocks(if is_urgent { config.window_blocks } else { 0 })
}

async fn move_pages(
    guard: &Guard,
    downloader: &Downloader,
    last_result: &LastResult,
) -> anyhow::Result<()> {
    let mut archiver = Archiver::new(guard.settlement.data.clone());
    loop {
        wait_for_mirror(guard).await;
        // The archive begins at genesis, so it follows the replay of a node that has skipped that.
        let (log, height) = run_blocking(guard, |guard| {
            let state = guard.settlement.history.load_verified_state()?;
            Ok((get_settled_position(&state.settlement.records).log, state.get_height()))
        })
        .await?;
        let log = LogId { root: log.compute_root(), segment_count: log.get_leaf_count() };
        let height = get_archiving_height(guard, height);
        let mut result;
        (result, archiver) =
            spawn_blocking(move || (archiver.run_step(log, height), archiver)).await?;
        if let Ok(Progress::Missing(log, range)) = result {
            let download = downloader.store_range(log, range, u64::MAX).await;
            result = download.map(|()| Progress::Idle).map_err(anyhow::Error::from);
        }
        let has_advanced = matches!(result, Ok(Progress::Advanced));
        last_result.send_replace(result.map(drop).map_err(|error| format!("{error:#}"))).ok();
        if !has_advanced {
            sleep(POLL_INTERVAL).await;
        }
    }
}

async fn move_snapshots(guard: &Guard, last_result: &LastResult) -> anyhow::Result<()> {
    let mut moved_names = BTreeSet::new();
    loop {
        wait_for_mirror(guard).await;
        let disk = guard.settlement.disk.clone();
        let height = get_archiving_height(guard, guard.settlement.get_view().height);
        let result;
        (result, moved_names) = spawn_blocking(move || {
            (disk.move_next_snapshot(height, &mut moved_names), moved_names)
        })
        .await?;
        let mirror = |guard: &Guard| {
            remove_lost_records(&guard.store)?;
            let SettlementHandle { disk, history, .. } = &guard.settlement;
            mirror_snapshots(&guard.store, &*disk.files, history)
        };
        let result = match result {
            Ok(false) => run_blocking(guard, mirror).await.map(|()| false),
            result => result.map_err(anyhow::Error::from),
        };
        let delay = match result {
            Ok(true) => Duration::ZERO,
            Ok(false) => SNAPSHOT_INTERVAL,
            Err(_) => POLL_INTERVAL,
        };
        let describe = |error| format!("cannot archive a snapshot: {error:#}");
        last_result.send_replace(result.map(drop).map_err(describe)).ok();
        sleep(delay).await;
    }
}

async fn scrub_chunks(guard: &Guard, last_result: &LastResult) -> anyhow::Result<()> {
    let archived = &guard.settlement.data.archived;
    let mut scrubber = Scrubber::new(archived.archive.clone(), rand::random());
    loop {
        wait_for_mirror(guard).await;
        let (archive, tree) = (archived.archive.clone(), archived.get_tree());
        let scrub = move || {
            let list_packs = |index| tree.list_packs(&archive, index);
            (scrubber.run_step(tree.count_chunks(), list_packs), scrubber)
        };
        let result;
        (result, scrubber) = spawn_blocking(scrub).await?;
        last_result.send_replace(result.map_err(|error| error.to_string())).ok();
        sleep(scrubber.get_delay()).await;
    }
}

/// The mirror may hold a copy of the archive, which must not be written to its mount point. The duty
/// `mirror` fails meanwhile.
async fn wait_for_mirror(guard: &Guard) {
    while guard.store.check_mirror().is_err() {
        sleep(POLL_INTERVAL).await;
    }
}
