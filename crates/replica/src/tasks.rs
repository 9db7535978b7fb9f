//! The tasks of a replica. They stop together for a rollback, a takeover, a jump or a repair of the
//! index, and then start from the new head.

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tovana_ledger::schedule::TakeoverRecord;
use tovana_protocol::SideHeight;
use tovana_state::ColdError;

use crate::archiving::{archive_history, retry_after_archive_errors, scrub_archive};
use crate::chain::{Chain, remove_retained_logs, write_snapshots};
use crate::cold_records::{evict_cold_records, maintain_cold_files};
use crate::consensus::{Participation, run_operator};
use crate::execution::preload_settled_ledgers;
use crate::payment_waiters::wake_payment_waiters;
use crate::proposals::collect_proposals;
use crate::runtime;
use crate::sync::{self, Peers};
use crate::{ConsensusConfig, Failure, StoreError, custody, maintenance, mempool, statements};

const JUMP_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Tasks {
    pub chain: Arc<Chain>,
    pub peers: Peers,
    pub participation: Arc<Participation>,
    pub failure: FailureSignal,
    pub consensus: Option<ConsensusConfig>,
    pub journal_directory: PathBuf,
}

enum Interruption {
    Fork { settled_height: SideHeight },
    Takeover(Box<TakeoverRecord>),
    SettledJump(Box<sync::SettledJump>),
    DamagedIndex,
}

/// The tasks between two interruptions.
struct Generation {
    tracker: TaskTracker,
    cancellation: CancellationToken,
    failure: FailureSignal,
}

/// Holds the first fatal error of any task.
#[derive(Clone, Default)]
pub struct FailureSignal(Arc<SetOnce<Failure>>);

impl FailureSignal {
    pub fn report(&self, failure: Failure) {
        tracing::error!(%failure, "the replica failed");
        self.0.set(failure).ok();
    }

    pub fn check<T>(&self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.report(error.into())).ok()
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        self.0.get()
    }

    pub async fn wait(&self) -> Failure {
        self.0.wait().await.clone()
    }

    /// Returns `None` after a cancellation, or after it has reported an error or a panic.
    async fn run_task<T>(
        &self,
        name: &'static str,
        cancellation: &CancellationToken,
        task: impl Future<Output = Result<T, StoreError>>,
    ) -> Option<T> {
        let result =
            cancellation.run_until_cancelled(AssertUnwindSafe(task).catch_unwind()).await?;
        match result.map_err(|payload| self.report_panic(name, payload)).ok()? {
            // The supervisor replaces the index, and starts the task again.
            Err(StoreError::IndexDamaged) => None,
            result => self.check(result),
        }
    }

    /// A failed read of a cold record unwinds too, with its error as the payload.
    fn report_panic(&self, task: &'static str, payload: Box<dyn Any + Send>) {
        self.report(match payload.downcast::<ColdError>() {
            Ok(error) => StoreError::from(*error).into(),
            Err(_) => Failure::Task { task, reason: "panic".to_owned() },
        });
    }
}

impl Tasks {
    /// Returns after `cancellation`, once every task has stopped.
    pub async fn supervise(self, cancellation: CancellationToken) -> Option<()> {
        loop {
            let generation = Generation {
                tracker: TaskTracker::new(),
                cancellation: cancellation.child_token(),
                failure: self.failure.clone(),
            };
            self.spawn_all(&generation);
            let detection = self.wait_for_interruption();
            let interruption =
                self.failure.run_task("fork detection", &cancellation, detection).await;
            generation.stop().await;
            let recovery = match interruption? {
                Interruption::Fork { settled_height } => {
                    self.chain.roll_back(settled_height).boxed()
                }
                Interruption::Takeover(record) => self.chain.apply_takeover(*record).boxed(),
                Interruption::SettledJump(jump) => {
                    sync::jump_to_settled_state(&self.chain, &self.peers, *jump).boxed()
                }
                Interruption::DamagedIndex => self.chain.repair_index().boxed(),
            };
            self.failure.run_task("rollback", &cancellation, recovery).await?;
        }
    }

    async fn wait_for_interruption(&self) -> Result<Interruption, StoreError> {
        Ok(runtime::select! {
            height = sync::wait_for_fork(&self.chain, &self.peers) => {
                Interruption::Fork { settled_height: height? }
            }
            record = self.wait_for_takeover() => Interruption::Takeover(record.into()),
            jump = sync::wait_for_settled_jump(&self.chain, &self.peers) => {
                Interruption::SettledJump(jump.into())
            }
            result = self.chain.index.wait_for_damage() => result.map(|()| Interruption::DamagedIndex)?,
            error = self.wait_for_replaceable_log() => return Err(error),
        })
    }

    /// A jump past a takeover gets the first try, since it spares the copy of the log before it.
    async fn wait_for_takeover(&self) -> TakeoverRecord {
        let record = self.chain.wait_for_takeover().await;
        if sync::is_settled_jump_due(&self.chain) {
            runtime::sleep(JUMP_TIMEOUT).await;
        }
        record
    }

    /// Returns once the log is corrupt and a quorum is up. In an outage, the log may be the only
    /// copy of the last blocks.
    async fn wait_for_replaceable_log(&self) -> StoreError {
        let error = self.chain.log.wait_for_corruption().await;
        self.chain.wait_for_view(|view| self.chain.is_recent(view)).await;
        error
    }

    fn spawn_all(&self, tasks: &Generation) {
        let (chain, peers) = (|| Arc::clone(&self.chain), || self.peers.clone());
        let participation = || Arc::clone(&self.participation);
        tasks.spawn("follower", sync::follow_peers(chain(), peers(), participation()));
        tasks.spawn("forwarder", sync::forward_operations(chain(), peers(), participation()));
        tasks.spawn("checkpoints", sync::follow_checkpoints(chain()));
        tasks.spawn("backfill", sync::fill_gaps(chain(), peers()));
        tasks.spawn("old headers", sync::fill_header_gaps(chain(), peers()));
        tasks.spawn("eviction", mempool::evict_stale_operations(chain()));
        tasks.spawn("release", maintenance::release_states(chain()));
        tasks.spawn("indexer", retry_after_archive_errors(chain(), maintenance::update_index));
        tasks
            .spawn("statements", retry_after_archive_errors(chain(), statements::build_statements));
        tasks.spawn("log sync", maintenance::sync_log(chain()));
        tasks.spawn("snapshots", write_snapshots(chain()));
        tasks.spawn("retained logs", remove_retained_logs(chain()));
        tasks.spawn("cold records", evict_cold_records(chain()));
        tasks.spawn("cold files", maintain_cold_files(chain()));
        tasks.spawn("archiver", archive_history(chain(), peers()));
        tasks.spawn("archive scrubber", scrub_archive(chain()));
        tasks.spawn("payment streams", wake_payment_waiters(chain()));
        let is_operator = self.peers.is_operator();
        let sign_statements = move |chain| custody::sign_statements(chain, is_operator);
        tasks.spawn("custody signer", retry_after_archive_errors(chain(), sign_statements));
        tasks.spawn("custody collector", custody::collect_statements(chain(), peers()));
        if let Some(config) = self.consensus.clone() {
            tasks.spawn("settled ledgers", preload_settled_ledgers(chain()));
            let shared = (chain(), peers(), participation());
            let (directory, failure) = (self.journal_directory.clone(), self.failure.clone());
            let cancellation = tasks.cancellation.clone();
            tasks.spawn_thread(
                "consensus",
                run_operator(config, directory, shared, failure, cancellation),
            );
        } else {
            tasks.spawn("proposals", collect_proposals(chain(), peers(), participation()));
        }
    }
}

impl Generation {
    fn spawn(&self, name: &'static str, task: impl Future<Output = StoreError> + Send + 'static) {
        let (failure, cancellation) = (self.failure.clone(), self.cancellation.clone());
        let run = async move { failure.run_task::<()>(name, &cancellation, task.map(Err)).await };
        runtime::spawn(self.tracker.track_future(run));
    }

    fn spawn_thread(&self, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        let (failure, token) = (self.failure.clone(), self.tracker.token());
        let run = async move {
            if let Err(payload) = AssertUnwindSafe(task).catch_unwind().await {
                failure.report_panic(name, payload);
            }
            drop(token);
        };
        let thread = runtime::spawn_thread(name, run);
        self.failure.check(thread.map_err(StoreError::from));
    }

    async fn stop(self) {
        self.cancellation.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}
