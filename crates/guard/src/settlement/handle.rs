//! What other services see of settlement.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tovana_archive::Archive;
use tovana_chain::Follower;
use tovana_ledger::schedule::{self, CheckpointRecord, Mode, Progress};
use tovana_protocol::base::OutPoint;
use tovana_protocol::game::{Statement, compute_verdict_key};
use tovana_protocol::{BaseHeight, Digest, VaultIndex};
use tovana_prover::{ColdStores, History, HistoryError, Position, Prover, State};
use tovana_settlement::{ChallengeRecord, Records, Settlement};
use tovana_state::{ColdError, Tree};
use tovana_storage::{Disk as _, Store};

use super::CheckpointData;
use super::archive::NodeArchive;
use super::joining::SnapshotClient;
use super::mirror::open_with_mirrored_snapshots;
use super::snapshots::SettlementDisk;
use crate::peer::Peers;
use crate::side_chain::LedgerSummary;
use crate::store::create_disk;
use crate::{Config, Metrics};

pub type GenesisLoader = Arc<dyn Fn(&Tree) -> std::io::Result<Tree> + Send + Sync>;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REPLAY_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Settlement after a finalized base block.
///
/// After a restart, the first view is that of the last snapshot, and later views catch up.
#[derive(Debug)]
pub struct SettledView {
    pub height: BaseHeight,
    pub digest: Digest,
    /// The settled side ledger. Read it with [`tovana_ledger::Queries`].
    pub ledger: Tree,
    /// Read it with [`Records`] and [`schedule`].
    pub records: Tree,
    pub progress: Progress,
    summary: OnceLock<Arc<LedgerSummary>>,
}

impl SettledView {
    pub fn from_state(state: State) -> Self {
        let (height, digest) = (state.get_height(), state.compute_digest());
        let Settlement { ledger, records, .. } = state.settlement;
        let progress = schedule::get_progress(&records);
        Self { height, digest, ledger, progress, records, summary: OnceLock::new() }
    }

    pub(crate) fn get_summary(&self) -> Arc<LedgerSummary> {
        self.summary.get_or_init(|| LedgerSummary::from_ledger(&self.ledger).into()).clone()
    }

    /// Returns whether a Claim was true, and `None` if no such Claim is final at this height.
    pub fn get_claim_verdict(&self, claim_root: &OutPoint, index: VaultIndex) -> Option<bool> {
        self.records.get_claim_verdict(claim_root, index)
    }

    pub fn get_first_false_claim(&self, claim_root: &OutPoint) -> Option<BaseHeight> {
        self.records.get_first_false_claim(claim_root)
    }

    pub fn get_challenge(
        &self,
        channel_root: &OutPoint,
        claim_root: &OutPoint,
    ) -> Option<ChallengeRecord> {
        self.records.get_challenge(&compute_verdict_key(channel_root, claim_root))
    }

    pub fn list_pending_checkpoints(&self) -> impl Iterator<Item = CheckpointRecord> {
        schedule::list_pending_checkpoints(&self.records)
    }
}

#[derive(Clone)]
pub struct SettlementHandle {
    pub(super) history: Arc<History>,
    view: watch::Sender<Arc<SettledView>>,
    pub data: Arc<CheckpointData>,
    pub(super) disk: Arc<SettlementDisk>,
    pub(super) snapshots: Arc<SnapshotClient>,
    height_gauge: Gauge,
    forced_gauge: Gauge,
}

impl SettlementHandle {
    /// Loads the newest snapshot, which blocks.
    pub(crate) fn open(
        config: &Config,
        load_genesis_ledger: GenesisLoader,
        base: &Follower,
        store: &Store,
        peers: &Peers,
    ) -> anyhow::Result<Self> {
        let network_id = config.network.genesis.compute_network_id();
        let archive = Archive::open(
            &config.archive,
            network_id,
            &config.data_directory,
            store.get_mirror_root(),
        )?;
        let data = Arc::new(CheckpointData::open(store, archive.clone(), network_id)?);
        let files = create_disk(&config.data_directory.join("settlement"))?;
        let cold_stores = ColdStores::open(files.get_root(), store.get_mirror_root())?;
        let key = config.keys.identity.clone();
        let snapshots = Arc::new(SnapshotClient::new(network_id, key, peers, cold_stores.clone()));
        let inputs = Arc::new(NodeArchive::new(base.clone(), data.clone(), snapshots.clone()));
        let (genesis, [empty_ledger, _]) =
            (config.network.genesis.clone(), cold_stores.create_trees());
        let load_genesis = Box::new(move || {
            Ok(State::from_genesis(&genesis, load_genesis_ledger(&empty_ledger)?))
        });
        let disk = Arc::new(SettlementDisk::new(files, archive));
        let open_history = || Ok(History::open(disk.clone(), inputs, load_genesis, cold_stores)?);
        let history = Arc::new(open_with_mirrored_snapshots(store, &*disk.files, open_history)?);
        snapshots.update_watchers(&schedule::get_registry(&history.get_head().settlement.records));
        Ok(Self {
            view: watch::Sender::new(Arc::new(SettledView::from_state(history.get_head()))),
            history,
            data,
            disk,
            snapshots,
            height_gauge: Gauge::default(),
            forced_gauge: Gauge::default(),
        })
    }

    /// Completes once a cold record has no readable copy. A restart then loads an earlier state.
    pub(crate) async fn wait_for_failure(&self) -> ColdError {
        loop {
            if let Err(error) = self.history.get_cold_stores().check_health() {
                return error;
            }
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        }
    }

    pub fn get_view(&self) -> Arc<SettledView> {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<SettledView>> {
        self.view.subscribe()
    }

    pub async fn wait_for_view(
        &self,
        mut predicate: impl FnMut(&SettledView) -> bool,
    ) -> Arc<SettledView> {
        let mut receiver = self.watch_view();
        receiver.wait_for(|view| predicate(view)).await.expect("the handle owns the sender").clone()
    }

    /// Returns a view at `height` or later.
    pub async fn wait_for_height(&self, height: BaseHeight) -> Arc<SettledView> {
        self.wait_for_view(|view| view.height >= height).await
    }

    /// Returns the state digest after `height`, or `None` if settlement has not reached it.
    pub fn get_digest(&self, height: BaseHeight) -> Result<Option<Digest>, HistoryError> {
        match self.history.get_digest(height) {
            Err(HistoryError::NotSettled(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Lets a scenario have many snapshots in a short history.
    pub fn set_snapshot_interval(&self, step_count: u64) {
        self.history.set_snapshot_interval(step_count);
    }

    /// Returns the true trace, for one move of a dispute.
    pub fn get_prover(&self, statement: &Statement) -> Prover {
        Prover::new(self.history.clone()).with_program(statement.program_root)
    }

    /// Ignores a `state` that is not newer than the view, because several tasks move the head.
    pub(super) fn publish_state(&self, state: State) {
        let mut view = Arc::new(SettledView::from_state(state));
        self.snapshots.update_watchers(&schedule::get_registry(&view.records));
        self.view.send_if_modified(|current| {
            let is_newer = view.height > current.height;
            if is_newer {
                self.height_gauge.set(view.height.0.into());
                self.forced_gauge.set((view.progress.mode != Mode::Normal).into());
                std::mem::swap(current, &mut view);
            }
            is_newer
        });
    }

    pub(super) fn register_metrics(&self, metrics: &Metrics) {
        let (height, is_forced) = (self.height_gauge.clone(), self.forced_gauge.clone());
        metrics.register(
            "settlement_height",
            "The last base block that settlement executed",
            height,
        );
        metrics.register(
            "forced_progress",
            "1 while settlement imports blocks by itself",
            is_forced,
        );
    }

    /// Returns a reader of the settled ledger at any height, from which a replica resumes.
    pub fn build_ledger_reader(&self) -> impl Fn(BaseHeight) -> BoxFuture<'static, Tree> + use<> {
        let (history, views) = (self.history.clone(), self.watch_view());
        move |height| {
            let (history, mut views) = (history.clone(), views.clone());
            Box::pin(async move {
                views.wait_for(|view| view.height >= height).await.ok();
                loop {
                    let history = history.clone();
                    let replay = move || anyhow::Ok(history.replay_to(Position::at_end(height))?);
                    match spawn_blocking(replay).await.unwrap_or_else(|error| Err(error.into())) {
                        Ok(state) => return state.settlement.ledger,
                        Err(error) => {
                            tracing::warn!(%height, "cannot replay settlement: {error:#}")
                        }
                    }
                    tokio::time::sleep(REPLAY_RETRY_DELAY).await;
                }
            })
        }
    }
}
