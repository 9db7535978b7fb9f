//! The finalized chain: the one place where segments become visible.
//!
//! A commit writes the log, publishes the next [`View`], and only then wakes the clients that wait
//! in the mempool, so a client that holds a receipt reads its effect.

mod recovery;
mod revocable;
mod snapshots;
mod takeover;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, SetOnce, broadcast, watch};
use tovana_api::CommitteeChange;
use tovana_chain::Follower;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{LogPosition, TakeoverRecord};
use tovana_protocol::{
    BaseHeight, CertifiedHeader, Committee, Genesis, Header, NetworkId, SideHeight,
};
use tovana_state::Tree;

use self::recovery::recover_state;
pub use self::recovery::remove_retained_logs;
use self::snapshots::Snapshots;
pub use self::snapshots::write_snapshots;
use crate::archiving::ArchiveStatus;
use crate::consensus::EquivocationLog;
use crate::custody::{Collector, Signer};
use crate::execution::{Executor, HeadState};
use crate::mempool::{Carryover, Mempool, UnsettledData, list_action_sizes};
use crate::metrics::Metrics;
use crate::payment_waiters::PaymentWaiters;
use crate::proposals::{ProposalFeed, ProposalPool};
use crate::runtime::{self, Instant};
use crate::statements::Statements;
use crate::store::snapshot::Snapshot;
use crate::store::{Commit, Cursor, Gap, Index, IndexHandle, Log, LogBatch, OperationOffset};
use crate::{Config, SettledSegments, SettledState, StoreError, Tuning, View, run_blocking};

const MAX_QUEUED_CERTIFICATES: usize = 1_024;
/// Clients accept a proved balance of this age too.
const MAX_VIEW_AGE: Duration = Duration::from_secs(5);
/// Keeps the lag limit usable on test networks, whose windows are short and blocks fast.
const MIN_LAG_LIMIT: u32 = 32;

/// Returns the genesis state, attached to the cold store.
type StateLoader = Arc<dyn Fn() -> std::io::Result<Tree> + Send + Sync>;

/// A verified snapshot, from which the chain continues instead of from its head.
pub struct Jump {
    pub snapshot: Snapshot,
    pub cursor: Cursor,
    /// Those between the head and the snapshot.
    pub committee_changes: Vec<CommitteeChange>,
}

pub struct Chain {
    /// An upgrade does not update it. Read the rules and their windows from a state.
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub tuning: Tuning,
    pub executor: Arc<Executor>,
    pub log: Arc<Log>,
    pub index: Arc<IndexHandle>,
    pub statements: Statements,
    pub archive_status: ArchiveStatus,
    pub mempool: Mempool,
    pub payment_waiters: PaymentWaiters,
    pub carryover: Carryover,
    pub metrics: Metrics,
    pub snapshots: Snapshots,
    pub proposal_feed: ProposalFeed,
    pub proposals: ProposalPool,
    pub custody_signer: Signer,
    pub custody_collector: Collector,
    pub equivocations: Arc<EquivocationLog>,
    /// The number of segments that `index` covers.
    pub indexed_count: watch::Sender<u64>,
    /// The number of segments that readers of `index` wait for.
    pub requested_count: watch::Sender<u64>,
    /// The length of the log at the start, or when `index` was replaced.
    index_backlog_end: AtomicU64,
    /// Whether peers may yet supply the headers of segments that a takeover took from settlement.
    pub lacks_headers: watch::Sender<bool>,
    /// The head as of the last sync of the log.
    pub durable_header: watch::Sender<Option<Header>>,
    /// Makes the next sync of the log start at once.
    pub sync_request: Notify,
    /// The end of the settled log, once settlement has named it.
    pub settled_position: watch::Sender<Option<LogPosition>>,
    /// The newest state from which settlement lets the chain continue.
    pub settled_state: watch::Sender<Option<SettledState>>,
    pub load_genesis_state: StateLoader,
    /// Those that settlement has admitted, oldest first.
    pub takeovers: watch::Sender<Vec<TakeoverRecord>>,
    /// Settlement rules out any other takeover below this base height.
    pub min_takeover_height: AtomicU32,
    /// Verified certificates of blocks after the head, from clients and from checkpoints.
    pub posted_certificates: broadcast::Sender<CertifiedHeader>,
    /// The highest epoch and segment count of a valid certificate that came without its block.
    pub submitted_log_end: Mutex<(u64, u64)>,
    pub settled_segments: SetOnce<SettledSegments>,
    /// Each write shares it, because a write outlives the cancellation of its task.
    writes: Arc<tokio::sync::RwLock<()>>,
    view: watch::Sender<Arc<View>>,
    committee_changes: RwLock<Vec<CommitteeChange>>,
    /// The start of the process, or its last rollback.
    start: Mutex<Instant>,
    commit_lock: Mutex<()>,
}

impl Chain {
    /// Loads the newest snapshot, and replays the log after it.
    pub async fn open(config: &Config, base: Follower) -> Result<Arc<Self>, StoreError> {
        std::fs::create_dir_all(&config.data_directory)?;
        let log_directory = config.data_directory.join(crate::store::LOG_DIRECTORY_NAME);
        let log = Arc::new(Log::open(&log_directory, &config.archive)?);
        let result = Self::recover(config, base, Arc::clone(&log)).await;
        result.inspect_err(|error| log.record_failure(error))
    }

    async fn recover(
        config: &Config,
        base: Follower,
        log: Arc<Log>,
    ) -> Result<Arc<Self>, StoreError> {
        let directory = config.data_directory.clone();
        // The log's lock shows that no other process writes here.
        tovana_storage::remove_partial_files(&directory)?;
        // Files of the index are deleted after a merge, so no other node may share them.
        let index_archive =
            config.archive.open_directory(&format!("index/{}", config.identity_key.get_address()));
        let index = IndexHandle::open(directory.join("index"), index_archive, &log)?;
        let network_id = config.genesis.compute_network_id();
        let snapshot_path = directory.join("snapshot");
        let executor = Arc::new(Executor::new(network_id, base, Arc::clone(&log), directory)?);

        let cold_store = executor.cold_store.clone();
        let interval = config.tuning.snapshot_interval_operations;
        let snapshots = Snapshots::new(snapshot_path, cold_store.clone(), interval);
        let load_tree = Arc::clone(&config.load_genesis_state);
        let load_genesis_state: StateLoader =
            Arc::new(
                move || Ok(load_tree(&cold_store.create_tree())?.with_cold_store(&cold_store)),
            );
        let statements = Statements::new(index.access(Index::count_statement_segments)?);
        let state =
            recover_state(&executor, &log, &snapshots, &statements, &load_genesis_state).await?;
        let (head, segment_count) = (log.get_head()?, state.log.get_segment_count());
        executor.has_replayed_log.store(true, Ordering::Release);

        let committee_changes = log.list_committee_changes()?;
        let view =
            View::new(&config.genesis, head, state.into(), get_next_epoch(&committee_changes));
        let chain = Self {
            genesis: Arc::clone(&config.genesis),
            network_id,
            payment_waiters: PaymentWaiters::default(),
            mempool: Mempool::new(config.tuning.max_pending_operations),
            archive_status: ArchiveStatus::default(),
            carryover: Carryover::default(),
            tuning: config.tuning.clone(),
            metrics: Metrics::new(executor.failed_operations.clone()),
            equivocations: EquivocationLog::open(
                config.data_directory.join("equivocations"),
                network_id,
            )?,
            indexed_count: watch::Sender::new(index.access(Index::get_segment_count)?),
            index_backlog_end: segment_count.into(),
            lacks_headers: watch::Sender::default(),
            requested_count: watch::Sender::new(0),
            durable_header: watch::Sender::default(),
            sync_request: Notify::new(),
            settled_position: watch::Sender::default(),
            settled_state: watch::Sender::default(),
            takeovers: watch::Sender::default(),
            min_takeover_height: AtomicU32::new(0),
            posted_certificates: broadcast::Sender::new(MAX_QUEUED_CERTIFICATES),
            submitted_log_end: Mutex::default(),
            settled_segments: SetOnce::new(),
            load_genesis_state,
            writes: Arc::default(),
            view: watch::Sender::new(Arc::new(view)),
            committee_changes: RwLock::new(committee_changes),
            start: Instant::now().into(),
            executor,
            log,
            index: Arc::new(index),
            statements,
            snapshots,
            proposal_feed: ProposalFeed::new(config.identity_key.get_address()),
            custody_signer: Signer::new(config.identity_key.clone()),
            custody_collector: Collector::default(),
            proposals: ProposalPool::open(config.data_directory.join("proposals"))?,
            commit_lock: Mutex::default(),
        };
        // Recovery may have shortened the log.
        if chain.indexed_count.borrow().max(chain.statements.get_count()) > segment_count {
            chain.replace_index()?;
        }
        chain.lacks_headers.send_replace(!chain.list_header_gaps()?.is_empty());
        Ok(Arc::new(chain))
    }

    pub fn get_view(&self) -> Arc<View> {
        Arc::clone(&self.view.borrow())
    }

    /// It may omit the operations of segments that a jump has skipped, until they are downloaded.
    pub fn count_operations(&self, view: &View) -> u64 {
        self.log.correct_operation_count(view.log.operation_count)
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<View>> {
        self.view.subscribe()
    }

    pub async fn wait_for_view(&self, mut predicate: impl FnMut(&View) -> bool) -> Arc<View> {
        let mut views = self.watch_view();
        let view = views.wait_for(|view| predicate(view)).await;
        Arc::clone(&view.expect("the chain owns the sender"))
    }

    /// Whether a quorum certified `view` after this process started. No peer can fake that.
    pub fn is_synced(&self, view: &View) -> bool {
        // The system clock may have been wrong at the start.
        view.get_age() <= self.start.lock().elapsed()
    }

    /// Whether the chain can have grown only for a few seconds since `view`. A node that is cut off
    /// cannot tell that from a stopped chain, so only a recent view shows that something is absent.
    pub fn is_recent(&self, view: &View) -> bool {
        self.is_synced(view)
            && view.get_age() <= MAX_VIEW_AGE
            && !self.is_forked()
            && self.check_view_irrevocable(view).is_ok()
    }

    /// Returns the head if it is recent. Waits out a short stall, but no outage or catch-up.
    pub async fn wait_for_recent_view(&self) -> Option<Arc<View>> {
        let head = Some(self.get_view()).filter(|view| self.is_synced(view))?;
        let timeout = (2 * MAX_VIEW_AGE).checked_sub(head.get_age())?;
        drop(head);
        let is_complete = |view: &View| self.is_recent(view) && !self.carryover.is_pending();
        runtime::timeout(timeout, self.wait_for_view(is_complete)).await.ok()
    }

    /// Returns the number of final base blocks after `imported`. It includes those that this node
    /// has not seen, in which forced progress may have begun.
    pub fn estimate_base_lag(&self, imported: BaseHeight) -> u32 {
        let base = &self.executor.base;
        let missing_blocks = base.estimate_missing_blocks().unwrap_or(u32::MAX);
        base.get_finalized_height().count_blocks_since(imported).saturating_add(missing_blocks)
    }

    /// The ledger sees forced progress coming only as far as it has imported. It reserves a
    /// quarter of the availability window for the lag and the next checkpoint.
    pub fn get_max_base_lag(&self) -> u32 {
        (self.genesis.parameters.availability_window / 8).max(MIN_LAG_LIMIT)
    }

    /// Returns the change that ended `epoch`.
    pub fn get_committee_change(&self, epoch: u64) -> Option<CommitteeChange> {
        let changes = self.committee_changes.read();
        let index = changes.binary_search_by_key(&epoch, |it| it.certified_header.header.epoch);
        Some(changes[index.ok()?].clone())
    }

    pub fn get_committee(&self, epoch: u64) -> Option<Committee> {
        match epoch.checked_sub(1) {
            Some(previous) => self.get_committee_change(previous).map(|it| it.next_committee),
            None => Some(self.genesis.get_committee()),
        }
    }

    pub fn record_certified_log(&self, epoch: u64, segment_count: u64) {
        let mut log_end = self.submitted_log_end.lock();
        *log_end = (epoch, segment_count).max(*log_end);
    }

    pub fn read_committee_changes<T>(&self, read: impl FnOnce(&[CommitteeChange]) -> T) -> T {
        read(&self.committee_changes.read())
    }

    /// Appends `commits`, which lead from the head at `previous` to `state`, or from `jump` if
    /// there is one. Only the last may end the epoch. Returns `false` and changes nothing if
    /// another commit came first.
    pub async fn commit(
        self: &Arc<Self>,
        previous: SideHeight,
        jump: Option<Jump>,
        commits: Vec<Commit>,
        head: HeadState,
    ) -> Result<bool, StoreError> {
        self.run_write(move |chain| chain.append(previous, jump, &commits, head)).await
    }

    /// Runs `write` off the async threads. A rollback waits for it.
    pub async fn run_write<T: Send + 'static>(
        self: &Arc<Self>,
        write: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (chain, guard) = (Arc::clone(self), Arc::clone(&self.writes).read_owned().await);
        run_blocking(move || (write(&chain), guard).0).await
    }

    /// Returns once the writes of cancelled tasks have ended.
    pub async fn wait_for_writes(&self) {
        drop(self.writes.write().await);
    }

    fn publish_view(&self, view: View) {
        let Header { segment_count, timestamp_ms, .. } = view.header;
        tracing::debug!(view = view.header.view, segment_count, timestamp_ms, "the head has moved");
        self.metrics.record_view(
            &view,
            self.count_operations(&view),
            self.mempool.count_operations(),
        );
        self.view.send_replace(Arc::new(view));
    }

    fn append(
        &self,
        previous_height: SideHeight,
        jump: Option<Jump>,
        commits: &[Commit],
        head: HeadState,
    ) -> Result<bool, StoreError> {
        let _guard = self.commit_lock.lock();
        let previous = self.get_view();
        let (Some(first), Some(last)) = (commits.first(), commits.last()) else { return Ok(false) };
        if previous.header.height != previous_height {
            return Ok(false);
        }
        let mut batch = LogBatch::new(&self.log);
        let (start, mut changes) = match jump {
            Some(jump) => {
                self.prepare_jump(&mut batch, &previous, &jump)?;
                (jump.cursor, jump.committee_changes)
            }
            None => (previous.get_cursor(), Vec::new()),
        };
        let next_committee = head.state.tree.get_committee();
        if next_committee != start.committee {
            let certified_header = last.record.certified.clone();
            changes.push(CommitteeChange { certified_header, next_committee });
        }
        let first_index = start.log.get_segment_count();
        batch.insert_commits(start.log.accumulator, commits);
        batch.set_head(&last.record);
        changes.iter().for_each(|change| batch.insert_committee_change(change));
        batch.write()?;

        let epoch = previous.epoch.max(get_next_epoch(&changes));
        if !changes.is_empty() {
            // Consensus is about to delete its own copy of earlier epochs.
            self.log.sync()?;
            self.committee_changes.write().extend(changes);
        }
        let view = View::new(&self.genesis, Some(last.record.clone()), head, epoch);
        let unsettled = UnsettledData::from_view(&view, &self.genesis.parameters);
        self.publish_view(view);
        let list_segments = || commits.iter().flat_map(|commit| &commit.segments);
        self.mempool
            .pressure
            .write()
            .record_commit(unsettled, list_segments().flat_map(list_action_sizes));
        self.mempool.remove_executed(first_index, list_segments());
        self.snapshots.schedule_if_due(&previous, &first.record);
        Ok(true)
    }

    /// The snapshot is durable first, because a log with a gap cannot be replayed without it.
    fn prepare_jump(
        &self,
        batch: &mut LogBatch,
        previous: &View,
        jump: &Jump,
    ) -> Result<(), StoreError> {
        self.log.record_peer_snapshot(jump.cursor.log.get_segment_count())?;
        self.snapshots.install_snapshot(&jump.snapshot)?;
        self.metrics.installed_snapshots.inc();
        batch.insert_peaks(&jump.cursor.log.accumulator);
        let end = jump.cursor.log.get_segment_count();
        let mut start = previous.get_cursor();
        start.log.operation_count = self.count_operations(previous);
        batch.set_gap(Some(Gap { start, end }));
        let stated_count = jump.cursor.log.operation_count;
        batch.set_operation_offset(Some(OperationOffset {
            stated_count,
            actual_count: stated_count,
        }));
        Ok(())
    }
}

/// A takeover skips epochs, so this is not the number of `changes`.
fn get_next_epoch(changes: &[CommitteeChange]) -> u64 {
    changes.last().map_or(0, |change| change.certified_header.header.epoch + 1)
}
