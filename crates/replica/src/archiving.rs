//! Moves settled history that is older than the window to the archive, and scrubs it there.
//!
//! Each step uploads files and reads them back, and only then changes one database, atomically. So
//! after a kill the same files are uploaded again. An upload holds no lock, and so delays no rollback.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tovana_archive::{Archive, ArchiveError, ChunkTree, Scrubber, Verifier};
use tovana_ledger::Queries as _;

use crate::chain::Chain;
use crate::store::ArchivedIndex;
use crate::sync::{Peers, download_chunk};
use crate::{StoreError, run_blocking, runtime};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt may download a whole chunk from every peer.
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(20);
const MERGE_STEPS_PER_CHUNK: usize = 8;

/// The last error of each of the two tasks.
#[derive(Default)]
pub struct ArchiveStatus {
    archiver: Mutex<Option<ArchiveError>>,
    scrubber: Mutex<Option<ArchiveError>>,
    /// Whether every copy is known to have every file.
    is_complete: AtomicBool,
    /// Set when a repair has replaced the files of some chunks.
    has_replaced_chunks: AtomicBool,
}

#[derive(Default)]
struct Repair {
    /// The first chunks of the tree that will replace the log's.
    tree: Option<ChunkTree>,
    /// When no peer served the next chunk.
    failure_time: Option<runtime::Instant>,
}

/// Checks the files of the log or of the index.
struct Checker {
    verifier: Verifier,
    scrubber: Scrubber,
}

impl Chain {
    pub fn check_archive(&self) -> Result<(), ArchiveError> {
        self.log.archive.check_faults()?;
        self.index.archive.check_faults()?;
        let ArchiveStatus { archiver, scrubber, .. } = &self.archive_status;
        [archiver, scrubber].iter().find_map(|error| error.lock().clone()).map_or(Ok(()), Err)
    }

    /// Whether the log has no gap, and every copy of the archive is known to have every file.
    pub fn is_history_complete(&self) -> bool {
        self.log.get_extent().gap.is_none()
            && self.archive_status.is_complete.load(Ordering::Relaxed)
    }

    /// Whether the first `segment_count` segments have settled, and have left the window.
    fn is_past_window(&self, segment_count: u64) -> Result<bool, StoreError> {
        if segment_count <= self.log.count_archived_segments() {
            return Ok(true);
        }
        let contiguous_count = self.log.get_extent().count_contiguous();
        let settled_count = self.log.get_settled_count()?.min(contiguous_count);
        if segment_count > settled_count || *self.lacks_headers.borrow() {
            return Ok(false);
        }
        let Some(record) = self.log.list_headers(segment_count - 1).next() else {
            return Ok(false);
        };
        let header = record?.certified.header;
        let due_height = header.base_height.add_blocks(self.log.archive.get_config().window_blocks);
        // A rollback returns to a header, which must not be inside the archived part.
        Ok(header.segment_count <= settled_count
            && due_height <= self.get_view().state.get_imported_height())
    }
}

/// Runs a task that may read archived history, and starts it again when the archive has failed it.
pub async fn retry_after_archive_errors<F: Future<Output = StoreError>>(
    chain: Arc<Chain>,
    run_task: impl Fn(Arc<Chain>) -> F,
) -> StoreError {
    loop {
        match run_task(Arc::clone(&chain)).await {
            StoreError::Archive(_) => runtime::sleep(POLL_INTERVAL).await,
            error => return error,
        }
    }
}

/// Returns only if the local disk fails.
pub async fn archive_history(chain: Arc<Chain>, peers: Peers) -> StoreError {
    wait_for_first_chunk(&chain).await;
    let mut repair = Repair::default();
    loop {
        chain.metrics.archived_segment_count.set(chain.log.count_archived_segments().cast_signed());
        let (has_advanced, error) = match run_step(&chain, &peers, &mut repair).await {
            Ok(has_advanced) => (has_advanced, None),
            Err(StoreError::Archive(error)) => (false, Some(error)),
            Err(error) => return error,
        };
        record_error(&chain.archive_status.archiver, error);
        if !has_advanced {
            runtime::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns only if the index is damaged.
pub async fn scrub_archive(chain: Arc<Chain>) -> StoreError {
    let status = &chain.archive_status;
    status.is_complete.store(!has_first_chunk(&chain), Ordering::Relaxed);
    wait_for_first_chunk(&chain).await;
    let reader = Arc::clone(&chain);
    let mut checkers = run_blocking(move || {
        [(&reader.log.archive, "archived-log"), (&reader.index.archive, "archived-index")].map(
            |(archive, name)| Checker {
                verifier: Verifier::open(archive.clone(), name, rand::random()),
                scrubber: Scrubber::new(archive.clone(), rand::random()),
            },
        )
    })
    .await;
    loop {
        let reader = Arc::clone(&chain);
        let result;
        (result, checkers) =
            run_blocking(move || (check_next_parts(&reader, &mut checkers), checkers)).await;
        let delays = checkers.iter().map(|it| it.scrubber.get_delay());
        let mut delay = delays.min().unwrap_or_default();
        if matches!(result, Ok(_) | Err(StoreError::Archive(ArchiveError::Incomplete)))
            && checkers.iter().any(|it| it.verifier.is_in_pass())
        {
            delay = Duration::ZERO;
        }
        match result {
            Ok(is_complete) => {
                status.is_complete.store(is_complete, Ordering::Relaxed);
                record_error(&status.scrubber, None);
            }
            Err(StoreError::Archive(error)) => record_error(&status.scrubber, Some(error)),
            Err(error) => return error,
        }
        runtime::sleep(delay).await;
    }
}

fn has_first_chunk(chain: &Chain) -> bool {
    let chunk_segments = chain.log.get_chunks().get_chunk_range(0).end;
    chain.log.get_extent().segment_count >= chunk_segments
}

async fn wait_for_first_chunk(chain: &Chain) {
    let chunk_segments = chain.log.get_chunks().get_chunk_range(0).end;
    chain.log.wait_for_extent(|extent| extent.segment_count >= chunk_segments).await;
}

/// A busy archive is not a faulty one.
fn record_error(last_error: &Mutex<Option<ArchiveError>>, error: Option<ArchiveError>) {
    if !matches!(error, Some(ArchiveError::Busy)) {
        *last_error.lock() = error;
    }
}

/// Gives each job one turn, so that a long merge delays no new chunk, and one that fails stops no
/// other. Returns whether any has advanced.
async fn run_step(
    chain: &Arc<Chain>,
    peers: &Peers,
    repair: &mut Repair,
) -> Result<bool, StoreError> {
    let mut results = vec![update_index(chain, upload_index_chunk).await];
    results.push(archive_log_chunk(chain).await);
    results.push(repair_log_chunks(chain, peers, repair).await);
    // Each entry is merged once for each level, so merges need several turns for each chunk.
    for _ in 0..MERGE_STEPS_PER_CHUNK {
        results.push(update_index(chain, advance_merge).await);
        if !matches!(results.last(), Some(Ok(true))) {
            break;
        }
    }
    // A failure of the local disk comes first, because it is fatal.
    results.sort_by_key(|result| matches!(result, Ok(_) | Err(StoreError::Archive(_))));
    results.into_iter().try_fold(false, |has_advanced, result| Ok(has_advanced | result?))
}

async fn update_index(
    chain: &Arc<Chain>,
    upload: fn(&Chain, &Archive) -> Result<Option<ArchivedIndex>, StoreError>,
) -> Result<bool, StoreError> {
    let reader = Arc::clone(chain);
    let Some(value) = run_blocking(move || upload(&reader, &reader.index.archive)).await? else {
        return Ok(false);
    };
    chain.run_write(|chain| chain.index.access(|index| index.set_archived(value))).await?;
    Ok(true)
}

fn upload_index_chunk(
    chain: &Chain,
    archive: &Archive,
) -> Result<Option<ArchivedIndex>, StoreError> {
    let archived = get_archived_index(chain)?;
    let end = archived.get_next_range().end;
    if end > chain.statements.get_count() || !chain.is_past_window(end)? {
        return Ok(None);
    }
    if end > *chain.indexed_count.borrow() {
        // The indexer waits for a reader, or for a large run.
        chain.requested_count.send_modify(|count| *count = end.max(*count));
        return Ok(None);
    }
    let chunk = chain.index.access(|index| index.read_next_chunk(&chain.log))?;
    Ok(Some(archived.append_chunk(archive, chunk)?))
}

/// Deletes the inputs of the last merge first, so that they never pile up.
fn advance_merge(chain: &Chain, archive: &Archive) -> Result<Option<ArchivedIndex>, StoreError> {
    let archived = get_archived_index(chain)?;
    if !chain.index.access(|index| Ok(index.has_outdated_readers()))?
        && let Some(value) = archived.delete_obsolete_files(archive)?
    {
        return Ok(Some(value));
    }
    Ok(archived.advance_merge(archive)?)
}

/// The log trails the index and the snapshot, so neither the indexer nor a restart reads the archive.
async fn archive_log_chunk(chain: &Arc<Chain>) -> Result<bool, StoreError> {
    let reader = Arc::clone(chain);
    let upload = move || {
        let end = reader.log.get_chunks().get_next_range().end;
        let is_due = end <= get_archived_index(&reader)?.count_segments()
            && end < reader.snapshots.count_saved_segments()
            && reader.is_past_window(end)?;
        is_due.then(|| reader.log.upload_next_chunk()).transpose()
    };
    let Some(chunks) = run_blocking(upload).await? else { return Ok(false) };
    chain.run_write(|chain| chain.log.delete_uploaded_chunk(chunks)).await?;
    Ok(true)
}

/// Replaces the chunks that no location has, as after a backup that copied the archive before the log.
/// The old tree stays until the new one has every chunk.
async fn repair_log_chunks(
    chain: &Arc<Chain>,
    peers: &Peers,
    repair: &mut Repair,
) -> Result<bool, StoreError> {
    if !chain.log.archive.has_absent_files() {
        repair.tree = None;
        return Ok(false);
    }
    if repair.failure_time.is_some_and(|time| time.elapsed() < REPAIR_RETRY_DELAY) {
        return Ok(false);
    }
    let (source, archive) = (chain.log.get_chunks(), chain.log.archive.clone());
    let mut tree = repair.tree.clone().unwrap_or_else(|| source.to_empty());
    let (is_absent, mut tree) =
        run_blocking(move || tree.copy_next_chunks(&archive, &source).map(|it| (it, tree))).await?;
    repair.tree = Some(tree.clone());
    if is_absent {
        let Some(longer) = download_chunk(chain, peers, &tree).await? else {
            repair.failure_time = Some(runtime::Instant::now());
            return Ok(false);
        };
        tracing::warn!(chunk_index = tree.count_chunks(), "archived a lost chunk again");
        tree = longer;
    }
    if tree.count_segments() < chain.log.count_archived_segments() {
        repair.tree = Some(tree);
        return Ok(true);
    }
    repair.tree = None;
    chain.run_write(|chain| chain.log.replace_chunks(tree)).await?;
    chain.log.archive.remove_absent_faults();
    chain.archive_status.has_replaced_chunks.store(true, Ordering::Relaxed);
    Ok(false)
}

/// Returns whether every copy has every file.
fn check_next_parts(chain: &Chain, [log, index]: &mut [Checker; 2]) -> Result<bool, StoreError> {
    if chain.archive_status.has_replaced_chunks.swap(false, Ordering::Relaxed) {
        chain.log.archive.remove_absent_faults();
        log.verifier.cancel_pass();
    }
    let (chunks, archive) = (chain.log.get_chunks(), chain.log.archive.clone());
    let count = chunks.count_chunks();
    let list_packs = move |part| chunks.list_packs(&archive, part);
    let log_result = log.verifier.run_step(count, list_packs.clone());
    let log_scrub = log.scrubber.run_step(count, list_packs);

    // Only a pass shows whether the current index still names an absent file.
    if chain.index.archive.remove_absent_faults() {
        index.verifier.request_full_pass();
    }
    let (archived, archive) = (get_archived_index(chain)?, chain.index.archive.clone());
    let count = archived.count_parts();
    let list_packs = move |part| archived.list_packs(&archive, part);
    let index_result = index.verifier.run_step(count, list_packs.clone());
    if let Err(error) = &index_result
        && error.is_absent()
        && matches!((&log_result, &log_scrub), (Ok(true), Ok(())))
    {
        // The index is older than the archive, as after a restored backup: later merges have deleted
        // its files. The log is whole, so the volume is mounted and a rebuild can succeed.
        return Err(chain.index.record_damage(error.clone().into()));
    }
    let index_scrub = index.scrubber.run_step(count, list_packs);

    let results = [log_result, index_result, log_scrub.map(|()| true), index_scrub.map(|()| true)];
    // A failure that needs a pause comes before a fill, which needs none.
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    match errors.min_by_key(|error| matches!(error, ArchiveError::Incomplete)) {
        Some(error) => Err(error.clone().into()),
        None => Ok(results.iter().all(|result| matches!(result, Ok(true)))),
    }
}

fn get_archived_index(chain: &Chain) -> Result<Arc<ArchivedIndex>, StoreError> {
    chain.index.access(|index| Ok(index.get_archived()))
}
