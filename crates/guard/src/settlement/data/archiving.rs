//! Runs the archiver and the scrubber of the guard's archive, and reports their health.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::seq::IndexedRandom as _;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tovana_archive::{Archive, ArchiveError, Scrubber, Verifier};
use tovana_ledger::schedule::get_settled_position;
use tovana_protocol::BaseHeight;
use tovana_settlement::LogId;
use tovana_transport::run_blocking;

use super::archiver::{Archiver, Progress};
use super::download::Downloader;
use super::repair::repair_chunks;
use crate::Guard;
use crate::completeness::DataKind;
use crate::health::Duty;
use crate::settlement::SettlementHandle;
use crate::settlement::mirror::{mirror_snapshots, remove_lost_records};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each search lists the directory of snapshots.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(60);

type LastResult = watch::Sender<Result<(), String>>;
/// The names of the snapshots in the archive, once the first search has ended.
type MovedSnapshots = watch::Sender<Option<Arc<[String]>>>;

pub(super) async fn run(guard: &Guard, downloader: &Downloader) -> anyhow::Result<()> {
    let results = [(); 4].map(|()| LastResult::new(Ok(())));
    let [page_result, snapshot_result, scrub_result, snapshot_scrub_result] = &results;
    let moved_snapshots = MovedSnapshots::default();
    // A step waits for a slow archive, so reports do not wait for steps.
    let report_health = async {
        let data = &guard.settlement.data;
        loop {
            sleep(POLL_INTERVAL).await;
            let faults = data.archived.archive.check_faults().map_err(|error| error.to_string());
            let redundancy = faults
                .and(scrub_result.borrow().clone())
                .and(snapshot_scrub_result.borrow().clone());
            data.has_archive_fault.store(redundancy.is_err(), Ordering::Relaxed);
            let moves = page_result.borrow().clone().and(snapshot_result.borrow().clone());
            guard.health.report(Duty::Archive, redundancy.and(moves));
        }
    };
    tokio::select! {
        never = report_health => never,
        result = move_pages(guard, downloader, page_result) => result,
        result = move_snapshots(guard, &moved_snapshots, snapshot_result) => result,
        result = repair_chunks(guard, downloader) => result,
        result = scrub_chunks(guard, scrub_result) => result,
        result = scrub_snapshots(guard, &moved_snapshots, snapshot_scrub_result) => result,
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

async fn move_snapshots(
    guard: &Guard,
    moved_snapshots: &MovedSnapshots,
    last_result: &LastResult,
) -> anyhow::Result<()> {
    let mut moved_names = BTreeSet::new();
    loop {
        guard.settlement.data.archived.update_mirror_state();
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
            mirror_snapshots(&guard.store, &*disk.files, history)?;
            Ok(disk.list_moved_snapshots()?)
        };
        let result = match result {
            Ok(false) => run_blocking(guard, mirror).await.map(|names| {
                // The prover replaces a reference whose packs are lost, so the next search must move
                // that snapshot again.
                moved_names = names.iter().cloned().collect();
                moved_snapshots.send_replace(Some(names.into()));
                false
            }),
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
    let mut verifier = open_verifier(&archived.archive, "archived-checkpoints").await?;
    loop {
        let fill_count = guard.store.count_mirror_fills();
        archived.update_mirror_state();
        let (archive, tree) = (archived.archive.clone(), archived.get_tree());
        let check = move || {
            let count = tree.count_chunks();
            let list_packs = move |index| tree.list_packs(&archive, index);
            let verification = verifier.run_step(count, list_packs.clone());
            let scrub = scrubber.run_step(count, list_packs);
            ((verification, scrub), verifier, scrubber)
        };
        let (verification, scrub);
        ((verification, scrub), verifier, scrubber) = spawn_blocking(check).await?;
        let is_due = has_next_step(&verifier, &verification);
        let result = verification.and_then(|is_complete| scrub.map(|()| is_complete));
        report_check(guard, DataKind::ArchivedLog, fill_count, result, last_result);
        if !is_due {
            guard.wait_for_next_check(fill_count, scrubber.get_delay()).await;
        }
    }
}

/// The prover reads each snapshot in turn, but only from the first copy that has it.
async fn scrub_snapshots(
    guard: &Guard,
    moved_snapshots: &MovedSnapshots,
    last_result: &LastResult,
) -> anyhow::Result<()> {
    let archive = &guard.settlement.disk.archive;
    let mut scrubber = Scrubber::new(archive.clone(), rand::random());
    let mut verifier = open_verifier(archive, "archived-snapshots").await?.skip_absent_files();
    let (mut listings, mut sample_time) = (moved_snapshots.subscribe(), Instant::now());
    loop {
        let names = listings.wait_for(Option::is_some).await?.clone().unwrap_or_default();
        let (disk, fill_count) = (guard.settlement.disk.clone(), guard.store.count_mirror_fills());
        guard.settlement.data.archived.update_mirror_state();
        // A pack has 8 MiB, so one for each search is enough. Every step repairs the known faults.
        let mut sample_count = 0;
        if sample_time.elapsed() >= SNAPSHOT_INTERVAL {
            (sample_count, sample_time) = (names.len() as u64, Instant::now());
        }
        let check = move || {
            let (archive, count) = (disk.archive.clone(), names.len() as u64);
            let list_packs = move |index: u64| match disk.read_packs(&names[index as usize]) {
                Ok(packs) => Ok(packs.unwrap_or_default()),
                Err(error) => Err(ArchiveError::Listing(error.to_string())),
            };
            let verification = verifier.run_step(count, list_packs.clone());
            let pick_pack =
                |index| Ok(Vec::from_iter(list_packs(index)?.choose(&mut rand::rng()).copied()));
            // The archive's faults have every failure that a retry can repair.
            scrubber.run_step(sample_count, pick_pack).ok();
            archive.remove_absent_faults();
            (verification, verifier, scrubber)
        };
        let verification;
        (verification, verifier, scrubber) = spawn_blocking(check).await?;
        let is_due = has_next_step(&verifier, &verification);
        let faults =
            archive.check_faults().or_else(|it| if it.is_absent() { Ok(()) } else { Err(it) });
        let result = verification.and_then(|is_complete| faults.map(|()| is_complete));
        report_check(guard, DataKind::ArchivedSnapshots, fill_count, result, last_result);
        if !is_due {
            guard.wait_for_next_check(fill_count, scrubber.get_delay()).await;
        }
    }
}

async fn open_verifier(archive: &Archive, name: &'static str) -> anyhow::Result<Verifier> {
    let archive = archive.clone();
    Ok(spawn_blocking(move || Verifier::open(archive, name, rand::random())).await?)
}

/// A pass continues with no pause, unless a location has failed it.
fn has_next_step(verifier: &Verifier, result: &Result<bool, ArchiveError>) -> bool {
    verifier.is_in_pass() && matches!(result, Ok(_) | Err(ArchiveError::Incomplete))
}

fn report_check(
    guard: &Guard,
    kind: DataKind,
    fill_count: u64,
    result: Result<bool, ArchiveError>,
    last_result: &LastResult,
) {
    guard.completeness.report_check(kind, fill_count, matches!(result, Ok(true)));
    last_result.send_replace(result.map(drop).map_err(|error| error.to_string())).ok();
}
