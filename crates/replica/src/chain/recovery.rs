//! Rebuilds the state from the newest snapshot and the log after it, at start-up and for a rollback.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tovana_protocol::SideHeight;
use tovana_state::ColdStore;

use super::snapshots::Snapshots;
use super::{Chain, StateLoader, get_next_epoch};
use crate::error::may_be_transient;
use crate::execution::{ChainState, Executor, LogState};
use crate::receipts::MAX_INDEX_LAG_SEGMENTS;
use crate::runtime::{self, Instant};
use crate::statements::Statements;
use crate::store::snapshot::Snapshot;
use crate::store::{HeaderRecord, Log, TakeoverStart, TruncationCause};
use crate::{StoreError, View, run_blocking};

const SEGMENTS_PER_REPLAY: u64 = 256;
const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Chain {
    /// Returns to the last block that is known to have settled. No task may be running.
    pub async fn roll_back(self: &Arc<Self>, settled_height: SideHeight) -> Result<(), StoreError> {
        self.wait_for_writes().await;
        let head = self.log.find_truncation_head(self.log.get_settled_count()?, settled_height)?;
        let segment_count = head.as_ref().map_or(0, |head| head.certified.header.segment_count);
        tracing::warn!(segment_count, "rolling back to the settled log");
        let state =
            load_state(&self.log, &self.snapshots, &self.load_genesis_state, segment_count).await?;
        let state = skip_to_takeover(&self.executor, &self.log, state, head.as_ref()).await?;
        let state = replay_log(&self.executor, &self.statements, state, segment_count).await?;
        self.run_write(move |chain| {
            // What derives from the fork goes first, so that a crash leaves none of it behind.
            chain.replace_index()?;
            chain.log.truncate(head.as_ref(), TruncationCause::Rollback)?;
            chain.replace_head(head, state)?;
            chain.metrics.rollbacks.inc();
            Ok(())
        })
        .await
    }

    /// Replaces a damaged index. No task may be running.
    pub async fn repair_index(self: &Arc<Self>) -> Result<(), StoreError> {
        self.wait_for_writes().await;
        self.run_write(Self::replace_index).await
    }

    pub(super) fn replace_index(&self) -> Result<(), StoreError> {
        self.index.replace_index(|| {
            self.statements.reset_progress();
            self.indexed_count.send_replace(0);
            self.requested_count.send_replace(0);
            self.index_backlog_end.store(self.log.get_extent().segment_count, Ordering::Relaxed);
        })
    }

    /// Whether history queries fail until a repair or a long replay is complete.
    pub fn is_rebuilding_history(&self) -> bool {
        let backlog_end = self.index_backlog_end.load(Ordering::Relaxed);
        let end = backlog_end.min(self.log.get_extent().segment_count);
        let covered_count = self.indexed_count.borrow().min(self.statements.get_count());
        self.index.is_damaged()
            || *self.lacks_headers.borrow()
            || end.saturating_sub(covered_count) > MAX_INDEX_LAG_SEGMENTS
    }

    /// Publishes a stored `head` that does not descend from the current view.
    pub(super) fn replace_head(
        &self,
        head: Option<HeaderRecord>,
        state: ChainState,
    ) -> Result<(), StoreError> {
        let changes = self.log.list_committee_changes()?;
        let view = View::new(&self.genesis, head, state.into(), get_next_epoch(&changes));
        *self.committee_changes.write() = changes;
        *self.start.lock() = Instant::now();
        self.lacks_headers.send_replace(!self.list_header_gaps()?.is_empty());
        self.durable_header.send_replace(None);
        self.custody_signer.clear_statement();
        self.custody_collector.clear_statements();
        self.publish_view(view);
        self.metrics.is_forked.set(0);
        Ok(())
    }

    /// Whether the followed log can never settle.
    pub fn is_forked(&self) -> bool {
        self.metrics.is_forked.get() > 0
    }

    /// After a rollback, returns once the log has the settled segments again.
    pub async fn wait_for_settled_log(&self) {
        let position = self.settled_position.borrow().clone().filter(|_| self.has_rolled_back());
        let segment_count = position.map_or(0, |position| position.log.get_leaf_count());
        self.wait_for_view(|view| view.header.segment_count >= segment_count).await;
    }

    pub fn has_rolled_back(&self) -> bool {
        self.metrics.rollbacks.get() > 0
    }
}

/// Deletes the retained logs once a block from after this start has settled, and the log has no gap.
/// Each of their blocks is then in the log, or can never settle. Returns only if the disk fails.
pub async fn remove_retained_logs(chain: Arc<Chain>) -> StoreError {
    let remove = async {
        if !chain.run_write(|chain| chain.log.has_retained_logs()).await? {
            return Ok(());
        }
        let old_count =
            chain.wait_for_view(|view| chain.is_recent(view)).await.header.segment_count;
        chain.log.wait_for_extent(|extent| extent.gap.is_none()).await;
        while chain.run_write(|chain| chain.log.get_settled_count()).await? <= old_count {
            runtime::sleep(SETTLEMENT_POLL_INTERVAL).await;
        }
        chain.run_write(|chain| chain.log.remove_retained_logs()).await
    };
    match remove.await {
        Ok(()) => std::future::pending().await,
        Err(error) => error,
    }
}

/// Returns the state at the head. Without a snapshot, the log cannot be replayed across a gap or a
/// past resumption. It then ends there, and a copy of it is retained until peers have supplied
/// the rest again.
pub(super) async fn recover_state(
    executor: &Arc<Executor>,
    log: &Arc<Log>,
    snapshots: &Snapshots,
    statements: &Statements,
    load_genesis: &StateLoader,
) -> Result<ChainState, StoreError> {
    loop {
        let extent = log.get_extent().clone();
        let state = load_state(log, snapshots, load_genesis, extent.segment_count).await?;
        let start = state.log.get_segment_count();
        let segment_count = if extent.gap.as_ref().is_some_and(|gap| start < gap.end) {
            extent.count_contiguous()
        } else {
            let replay = async {
                let state =
                    skip_to_takeover(executor, log, state, log.get_head()?.as_ref()).await?;
                replay_log(executor, statements, state, extent.segment_count).await
            };
            match replay.await {
                Err(StoreError::MissingResumption { segment_count, .. }) => segment_count,
                result => return result,
            }
        };
        tracing::warn!(segment_count, "dropping the part of the log that cannot be replayed");
        log.retain_copy()?;
        let head = log.find_truncation_head(segment_count, SideHeight(u64::MAX))?;
        log.truncate(head.as_ref(), TruncationCause::Damage)?;
    }
}

/// Returns the state after the last takeover up to `head`, unless `state` is past it.
async fn skip_to_takeover(
    executor: &Executor,
    log: &Log,
    state: ChainState,
    head: Option<&HeaderRecord>,
) -> Result<ChainState, StoreError> {
    let start = log.find_takeover(head.map_or(0, |head| head.certified.header.epoch))?;
    let start = start.filter(|it| it.log.get_segment_count() >= state.log.get_segment_count());
    let Some(TakeoverStart { height, log }) = start else { return Ok(state) };
    // Without that ledger, the log ends before the takeover's header.
    let replayable_count = log.get_segment_count().saturating_sub(1);
    Ok(ChainState { tree: executor.load_settled_ledger(height, replayable_count).await?, log })
}

async fn load_state(
    log: &Arc<Log>,
    snapshots: &Snapshots,
    load_genesis: &StateLoader,
    segment_count: u64,
) -> Result<ChainState, StoreError> {
    let (path, load_genesis) = (snapshots.path.clone(), Arc::clone(load_genesis));
    let (log, cold_store) = (Arc::clone(log), snapshots.cold_store.clone());
    let state = run_blocking(move || match load_snapshot(&path, &cold_store, segment_count)? {
        Some(state) if has_logged_byte_count(&log, &state.log)? => Ok::<_, StoreError>(state),
        _ => {
            log.clear_operation_offset()?;
            Ok(ChainState { tree: load_genesis()?, log: LogState::default() })
        }
    })
    .await?;
    snapshots.reset_schedule(&state.log);
    Ok(state)
}

/// A snapshot's state root does not cover its `byte_count`, so a stored header must confirm that.
fn has_logged_byte_count(log: &Log, state: &LogState) -> Result<bool, StoreError> {
    let segment_count = state.get_segment_count();
    let record = log.list_headers(segment_count.saturating_sub(1)).next().transpose()?;
    let header =
        record.map(|it| it.certified.header).filter(|it| it.segment_count == segment_count);
    Ok(header.is_none_or(|header| header.byte_count == state.byte_count))
}

/// A snapshot that is ahead of the log is deleted, since it may be of a fork.
fn load_snapshot(
    path: &Path,
    cold_store: &ColdStore,
    segment_count: u64,
) -> std::io::Result<Option<ChainState>> {
    match Snapshot::load(path, cold_store) {
        Ok(snapshot) if snapshot.state.log.get_segment_count() <= segment_count => {
            return Ok(Some(snapshot.state));
        }
        Ok(_) => {
            tracing::warn!(segment_count, "deleting a snapshot that is ahead of the log");
            std::fs::remove_file(path)?;
            path.parent().map(|parent| std::fs::File::open(parent)?.sync_all()).transpose()?;
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) if may_be_transient(&error) => return Err(error),
        Err(error) => tracing::warn!(%error, "ignoring a corrupt snapshot"),
    }
    Ok(None)
}

/// Executes the stored segments up to `segment_count`, and reads each range during the one before.
async fn replay_log(
    executor: &Arc<Executor>,
    statements: &Statements,
    mut state: ChainState,
    segment_count: u64,
) -> Result<ChainState, StoreError> {
    let (mut start, mut segments) = (state.log.get_segment_count(), Vec::new());
    statements.offer_state(&state);
    while state.log.get_segment_count() < segment_count {
        let end = segment_count.min(start + SEGMENTS_PER_REPLAY);
        let (execution, next_segments) = tokio::try_join!(
            executor.execute(state, &segments),
            executor.load_segments(start..end)
        )?;
        (state, segments, start) = (execution.state, next_segments, end);
        if state.tree.needs_eviction() {
            state = run_blocking(move || state.tree.evict_cold_records().map(|()| state)).await?;
        }
        statements.offer_state(&state);
    }
    if state.tree.has_cold_records() {
        state = run_blocking(move || state.tree.adopt_evictions().map(|()| state)).await?;
    }
    Ok(state)
}
