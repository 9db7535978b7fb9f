//! The handle through which a node uses the side chain, and the tasks behind it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use tovana_chain::Follower;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{LogPosition, TakeoverRecord};
use tovana_protocol::{
    Address, BaseHeight, Committee, Equivocation, Operation, OperationId, Receipt, Segment, encode,
};
use tovana_state::ColdStore;

use crate::chain::Chain;
use crate::client_pools::{LOOKUPS, SUBMISSIONS};
use crate::consensus::Participation;
use crate::mempool::{Submission, UnsettledData};
use crate::runtime;
use crate::sync::Peers;
use crate::tasks::{FailureSignal, Tasks};
use crate::{
    Config, Failure, SettledLedger, SettledSegments, SettledState, StoreError, SubmitError, View,
    run_blocking,
};

const FAILED_STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// The double votes of one view, and the operators that they would slash.
pub type EquivocationReport = (Vec<Equivocation>, Vec<Address>);

/// Cheap to clone, and usable from any Tokio runtime. The tasks stop when the last clone drops.
#[derive(Clone)]
pub struct Replica {
    pub(crate) chain: Arc<Chain>,
    pub(crate) participation: Arc<Participation>,
    pub(crate) peers: Peers,
    failure: FailureSignal,
    tasks: TaskTracker,
    cancellation: CancellationToken,
    _cancel_on_drop: Arc<DropGuard>,
}

impl Replica {
    /// Recovers from `config.data_directory`, and starts to follow or vote.
    pub async fn start(config: Config, base: Follower) -> Result<Self, Failure> {
        let chain = Chain::open(&config, base).await?;
        let peers = Peers::new(
            config.peers,
            chain.network_id,
            config.identity_key,
            config.consensus.is_some(),
        );
        let cancellation = CancellationToken::new();
        let replica = Self {
            chain: Arc::clone(&chain),
            participation: Arc::default(),
            peers: peers.clone(),
            failure: FailureSignal::default(),
            tasks: TaskTracker::new(),
            _cancel_on_drop: Arc::new(cancellation.clone().drop_guard()),
            cancellation,
        };
        replica
            .participation
            .has_recovered_journal
            .store(config.consensus.is_none(), Ordering::Relaxed);
        let tasks = Tasks {
            chain,
            peers,
            participation: Arc::clone(&replica.participation),
            failure: replica.failure.clone(),
            consensus: config.consensus,
            journal_directory: config.data_directory.join("consensus"),
        };
        runtime::spawn(replica.tasks.track_future(tasks.supervise(replica.cancellation.clone())));
        Ok(replica)
    }

    /// Stops every task and syncs the log. The files close when the last clone drops.
    pub async fn stop(&self) {
        if let Some(Failure::Store(error)) = self.failure.get_failure() {
            self.chain.log.record_failure(error);
        }
        self.cancellation.cancel();
        self.tasks.close();
        let chain = Arc::clone(&self.chain);
        let finish = async {
            self.tasks.wait().await;
            let sync = move || chain.log.sync().and_then(|()| Ok(chain.proposals.save()?));
            self.failure.check(run_blocking(sync).await);
        };
        // A write that waits for a failed compaction never returns.
        let give_up = async {
            self.failure.wait().await;
            runtime::sleep(FAILED_STOP_TIMEOUT).await;
        };
        runtime::select! {
            () = finish => {}
            () = give_up => {}
        }
    }

    pub async fn wait_for_failure(&self) -> Failure {
        self.failure.wait().await
    }

    /// Holds the cold records of a ledger that [`Self::set_settled_ledger`] supplies.
    pub fn get_cold_store(&self) -> &ColdStore {
        &self.chain.executor.cold_store
    }

    /// Until this is called, the replica waits at the end of forced progress.
    pub fn set_settled_ledger(&self, settled_ledger: SettledLedger) {
        self.chain.executor.settled_ledger.set(settled_ledger).ok();
    }

    /// Until this is called, a takeover waits for the segments that no peer has.
    pub fn set_settled_segments(&self, settled_segments: SettledSegments) {
        self.chain.settled_segments.set(settled_segments).ok();
    }

    /// Names the takeovers that settlement has admitted. The replica continues from each in turn.
    pub fn set_takeovers(&self, takeovers: Vec<TakeoverRecord>) {
        self.chain.takeovers.send_replace(takeovers);
    }

    /// States that base blocks below `height` hold no takeover but those of [`Self::set_takeovers`].
    /// From that height on, a head that cannot rule out forced progress is served only as far as it
    /// has settled.
    pub fn set_min_takeover_height(&self, height: BaseHeight) {
        self.chain.min_takeover_height.store(height.0, Ordering::Release);
    }

    /// Whether no takeover can drop a segment of `view`.
    pub fn is_irrevocable(&self, view: &View) -> bool {
        self.chain.check_view_irrevocable(view).is_ok()
    }

    /// Names the end of the settled log. A replica that has followed a fork of it rolls back.
    pub fn set_settled_position(&self, position: LogPosition) {
        self.chain.settled_position.send_if_modified(|current| {
            current.replace(position.clone()).is_none_or(|previous| previous != position)
        });
    }

    /// Lets a replica that is behind `state` continue from it, and download the log before it later.
    /// Call [`Self::set_takeovers`] first.
    pub fn offer_settled_state(&self, state: SettledState) {
        self.chain.settled_state.send_replace(Some(state));
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.chain.metrics.register(registry);
    }

    pub fn get_view(&self) -> Arc<View> {
        self.chain.get_view()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<View>> {
        self.chain.watch_view()
    }

    pub async fn wait_for_view(&self, predicate: impl FnMut(&View) -> bool) -> Arc<View> {
        self.chain.wait_for_view(predicate).await
    }

    /// Whether the view holds a block that was proposed after this replica started. That needs a
    /// live quorum.
    pub fn is_synced(&self) -> bool {
        self.chain.is_synced(&self.get_view())
    }

    pub async fn wait_until_synced(&self) {
        self.wait_for_view(|view| self.chain.is_synced(view)).await;
    }

    /// Whether the replica is synced, and its newest block is about as recent as the chain's.
    pub fn is_current(&self) -> bool {
        self.participation.is_current(&self.chain)
    }

    /// Whether this operator holds acknowledged operations that a takeover dropped from the log.
    pub fn has_dropped_operations(&self) -> bool {
        self.chain.carryover.has_operations()
    }

    /// Whether the replica has committed no block for `duration`, or since it started.
    pub fn is_stalled(&self, duration: Duration) -> bool {
        self.get_view().commit_time.elapsed() >= duration
    }

    /// Returns the unsettled data as a percentage of the limit at which receipts stop.
    pub fn compute_unsettled_percent(&self) -> u64 {
        UnsettledData::from_view(&self.get_view(), &self.chain.genesis.parameters).compute_percent()
    }

    /// Whether the replica cannot answer history queries, because it rebuilds its index.
    pub fn is_rebuilding_history(&self) -> bool {
        self.chain.is_rebuilding_history()
    }

    /// Whether the log has no gap, and every copy of the archive is known to have every file.
    pub fn is_history_complete(&self) -> bool {
        self.chain.is_history_complete()
    }

    /// Fails while history cannot be archived, or an archived file is known to be unreadable.
    pub fn check_archive(&self) -> Result<(), StoreError> {
        Ok(self.chain.check_archive()?)
    }

    /// Whether the log has the final blocks that the consensus journal held at the start.
    pub fn has_recovered_journal(&self) -> bool {
        self.participation.has_recovered_journal.load(Ordering::Relaxed)
    }

    /// Whether the replica is current, and has just exchanged votes with other operators.
    pub fn is_voting(&self) -> bool {
        self.participation.is_voting(&self.chain)
    }

    /// Checks and queues `operation`. Submitting it again does no harm.
    pub async fn submit(&self, operation: Operation) -> Result<(), SubmitError> {
        let mut submission = Submission::submit(&self.chain, vec![encode(&operation)]).await;
        submission.receive_ready().await.pop().map_or(Ok(()), |(_, result)| result.map(drop))
    }

    /// Submits `operation`, and waits up to 30 seconds for its receipt. If it has already
    /// executed, returns the receipt at once. Call [`Self::wait_for_custody`] before a user sees it.
    pub async fn execute(&self, operation: Operation) -> Result<Receipt, SubmitError> {
        let mut submission = Submission::submit(&self.chain, vec![encode(&operation)]).await;
        let (_, result) = submission.receive().await.pop().ok_or(SubmitError::Timeout)?;
        Ok(self.chain.build_receipt(&SUBMISSIONS, result?).await?)
    }

    /// Returns the new evidence of double votes that would slash operators. Blocks the thread.
    pub fn take_equivocation_reports(&self) -> Result<Vec<EquivocationReport>, StoreError> {
        let (mut state, mut reports) = (self.get_view().state.clone(), Vec::new());
        for evidence in self.chain.equivocations.take_reports() {
            let (previous, report) =
                (state.clone(), Operation::ReportEquivocation(evidence.clone()));
            if self.chain.executor.execute_operations(&mut state, |run| run(0, &report))?.is_ok() {
                let operators = evidence.iter().map(|entry| entry.operator);
                let guilty = operators
                    .filter(|it| state.get_member(it) != previous.get_member(it))
                    .collect();
                reports.push((evidence, guilty));
            }
        }
        Ok(reports)
    }

    /// Returns the receipt of an executed operation, under the newest certified header.
    pub async fn get_receipt(&self, id: OperationId) -> Result<Option<Receipt>, StoreError> {
        let Some(position) = self.chain.find_operation(id).await? else { return Ok(None) };
        self.chain.build_receipt(&LOOKUPS, position).await.map(Some)
    }

    /// Returns the length of the longest log of the current epoch that a submitted certificate proves.
    pub fn count_certified_segments(&self) -> u64 {
        let (epoch, segment_count) = *self.chain.submitted_log_end.lock();
        if epoch == self.get_view().epoch { segment_count } else { 0 }
    }

    /// Returns the length of the log at its last sync.
    pub fn count_durable_segments(&self) -> u64 {
        self.chain.durable_header.borrow().as_ref().map_or(0, |header| header.segment_count)
    }

    pub fn get_segment(&self, index: u64) -> Result<Option<Segment>, StoreError> {
        self.chain.log.get_segment(index)
    }

    pub fn get_committee(&self, epoch: u64) -> Option<Committee> {
        self.chain.get_committee(epoch)
    }
}
