//! Moves settled history that is older than the window to the archive, and scrubs it there.
//!
//! Each step uploads files and reads them back, and only then changes one database, atomically. So
//! after a kill the same files are uploaded again. An upload holds no lock, and so delays no rollback.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tovana_archive::{Archive, ArchiveError, Scrubber};
use tovana_ledger::Queries as _;

use crate::chain::Chain;
use crate::store::ArchivedIndex;
use crate::{StoreError, run_blocking, runtime};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_STEPS_PER_CHUNK: usize = 8;

/// The last error of each of the two tasks.
#[derive(Default)]
pub struct ArchiveStatus {
    archiver: Mutex<Option<ArchiveError>>,
    scrubber: Mutex<Option<ArchiveError>>,
}

impl Chain {
    pub fn check_archive(&self) -> Result<(), ArchiveError> {
        self.log.archive.check_faults()?;
        self.index.archive.check_faults()?;
        let ArchiveStatus { archiver, scrubber } = &self.archive_status;
        [archiver, scrubber].iter().find_map(|error| error.lock().clone()).map_or(Ok(()), Err)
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
pub async fn archive_history(chain: Arc<Chain>) -> StoreError {
    wait_for_first_chunk(&chain).await;
    loop {
        chain.metrics.archived_segment_count.set(chain.log.count_archived_segments().cast_signed());
        let (has_advanced, error) = match run_step(&chain).await {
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
    wait_for_first_chunk(&chain).await;
    let archives = [&chain.log.archive, &chain.index.archive];
    let mut scrubbers = archives.map(|archive| Scrubber::new(archive.clone(), rand::random()));
    loop {
        let reader = Arc::clone(&chain);
        let result;
        (result, scrubbers) =
            run_blocking(move || (scrub_next_parts(&reader, &mut scrubbers), scrubbers)).await;
        match result {
            Ok(()) => record_error(&chain.archive_status.scrubber, None),
            Err(StoreError::Archive(error)) => {
                record_error(&chain.archive_status.scrubber, Some(error));
            }
            Err(error) => return error,
        }
        runtime::sleep(scrubbers[0].get_delay().min(scrubbers[1].get_delay())).await;
    }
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
async fn run_step(chain: &Arc<Chain>) -> Result<bool, StoreError> {
    let mut results = vec![update_index(chain, upload_index_chunk).await];
    results.push(archive_log_chunk(chain).await);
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

fn scrub_next_parts(chain: &Chain, [log, index]: &mut [Scrubber; 2]) -> Result<(), StoreError> {
    let (chunks, archived) = (chain.log.get_chunks(), get_archived_index(chain)?);
    let results = [
        log.run_step(chunks.count_chunks(), |part| chunks.list_packs(&chain.log.archive, part)),
        index.run_step(archived.count_parts(), |part| {
            archived.list_packs(&chain.index.archive, part)
        }),
    ];
    Ok(results.into_iter().collect::<Result<(), _>>()?)
}

fn get_archived_index(chain: &Chain) -> Result<Arc<ArchivedIndex>, StoreError> {
    chain.index.access(|index| Ok(index.get_archived()))
}
