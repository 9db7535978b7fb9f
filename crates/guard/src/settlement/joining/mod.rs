//! Brings a node with an empty disk to the tip without a replay from genesis first.
//!
//! | Node | Reaches the tip | Then |
//! |---|---|---|
//! | Operator, standing watcher or challenger | From a snapshot that every cosigning watcher and a quorum of operators sign | Replays from genesis in the background, which verifies the snapshot and fills the archive |
//! | A watcher that has ever cosigned | By its own replay, whose intervals run in parallel | |
//! | A node that starts with channels | By its own replay, from its own snapshots | |
//!
//! See `journal/joining.md`.

mod client;
pub(crate) mod messages;
mod replay;
mod server;
mod signers;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::sleep;
use tovana_ledger::Rules;
use tovana_protocol::{Address, BaseHeight, Parameters};
use tovana_transport::run_blocking;

pub(super) use self::client::SnapshotClient;
use self::signers::RegistryScan;
use crate::{Guard, NodeKind, Service};

/// Two days of 60 s blocks, which take about 20 minutes to replay at 1,000 transfers a second.
pub const DEFAULT_MAX_REPLAY_BLOCKS: u32 = 2_880;
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The state that the services of this module share.
pub(crate) struct Joining {
    max_replay_blocks: u32,
    /// Set once the node has adopted a snapshot, or will adopt none.
    start_decision: SetOnce<()>,
    /// Set once the replay has found the adopted snapshot to be false.
    failure: SetOnce<String>,
    /// Whether settlement has moved ahead by more than one height at a time, in this process.
    has_jumped: AtomicBool,
    /// Those to which this process has lent a channel.
    borrowers: Mutex<Vec<Address>>,
    page_digests: server::PageDigests,
}

impl Joining {
    pub fn new(max_replay_blocks: u32) -> Self {
        let (start_decision, failure, has_jumped, borrowers, page_digests) = Default::default();
        Self { max_replay_blocks, start_decision, failure, has_jumped, borrowers, page_digests }
    }

    pub async fn wait_for_failure(&self) -> &str {
        self.failure.wait().await
    }

    /// Lets `borrower` fetch the states for its game without competing with strangers.
    pub fn insert_borrower(&self, borrower: Address) {
        let mut borrowers = self.borrowers.lock();
        if !borrowers.contains(&borrower) {
            borrowers.push(borrower);
        }
    }
}

/// Returns how far below the final height a snapshot is, at least. Every honest signer has settled
/// that height, and no fresh offer of a channel starts before it.
pub(crate) fn get_snapshot_age_blocks(parameters: &Parameters) -> u32 {
    parameters.availability_window.saturating_mul(2)
}

impl Guard {
    /// Returns the number of base blocks that this node has skipped for a snapshot, and has yet to
    /// replay.
    pub fn count_skipped_blocks(&self) -> u32 {
        let history = &self.settlement.history;
        let count = |height: BaseHeight| height.count_blocks_since(history.get_verified_height());
        history.get_adopted_height().map_or(0, count)
    }

    /// Returns the height of the snapshot from which this node started, until it has verified that.
    pub fn get_snapshot_height(&self) -> Option<BaseHeight> {
        self.settlement.history.get_adopted_height()
    }

    /// Whether a game on one of this node's channels could need a state that only peers have.
    pub fn has_channel_before_snapshot(&self) -> bool {
        self.get_snapshot_height().is_some_and(|height| {
            self.channels.find_oldest_start_height().is_some_and(|start| start < height)
        })
    }

    /// Whether the replica should continue from the settled ledger, because settlement has not
    /// executed the log at the replica's pace.
    pub fn has_settlement_jumped(&self) -> bool {
        self.joining.has_jumped.load(Ordering::Relaxed) || self.get_snapshot_height().is_some()
    }

    fn publish_jump(&self) {
        self.joining.has_jumped.store(true, Ordering::Relaxed);
        self.settlement.publish_state(self.settlement.history.get_head());
    }

    /// Returns the height of the snapshot that this node would take now, if it is too far behind.
    fn find_snapshot_height(&self) -> Option<BaseHeight> {
        let age_blocks = get_snapshot_age_blocks(&self.genesis.parameters);
        let height = BaseHeight(self.base.get_finalized_height().0.saturating_sub(age_blocks));
        let lag_blocks = height.count_blocks_since(self.settlement.get_view().height);
        (lag_blocks > self.joining.max_replay_blocks).then_some(height)
    }
}

pub(super) fn build_services(guard: &Guard) -> [Service; 4] {
    // No service has run yet, so these are not the channels that peers restore later. A node with
    // its own records has the data of its games, and need not depend on anyone.
    let is_empty = guard.channels.find_oldest_start_height().is_none();
    [
        Service::from_routes("snapshot-server", server::build_routes(guard)),
        Service::from_task("snapshot", move |guard| start_settlement(guard, is_empty)),
        Service::from_task("parallel-replay", move |guard| speed_up_replay(guard, is_empty)),
        Service::from_task("snapshot-verification", replay::verify_snapshot),
    ]
}

async fn start_settlement(guard: Guard, is_empty: bool) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    // Only the registry shows who the cosigning watchers are without a replay, and era 1 has none.
    if is_empty && Rules::from_genesis(&guard.genesis).has_watcher_registry() {
        join_from_snapshot(&guard).await?;
    }
    guard.joining.start_decision.set(()).ok();
    Ok(())
}

async fn speed_up_replay(guard: Guard, is_empty: bool) -> anyhow::Result<()> {
    guard.joining.start_decision.wait().await;
    if guard.kind == NodeKind::Watcher && (is_empty || guard.get_snapshot_height().is_some()) {
        replay::replay_intervals(&guard).await?;
    }
    Ok(())
}

/// Settlement replays meanwhile, so a node that gets no snapshot arrives too.
async fn join_from_snapshot(guard: &Guard) -> anyhow::Result<()> {
    let (mut scan, mut last_reason) = (RegistryScan::new(&guard.genesis), String::new());
    while let Some(height) = guard.find_snapshot_height() {
        scan = run_blocking(guard, move |guard| scan.read_new_blocks(guard)).await?;
        if guard.kind == NodeKind::Watcher && scan.has_cosigned(&guard.keys.get_address()) {
            tracing::info!("this watcher has cosigned, so it replays settlement from genesis");
            break;
        }
        let Err(error) = adopt_snapshot(guard, height, scan.list_cosigning()).await else { break };
        let reason = format!("{error:#}");
        if std::mem::replace(&mut last_reason, reason) != last_reason {
            tracing::warn!("replaying settlement, because no snapshot is usable: {last_reason}");
        }
        sleep(RETRY_DELAY).await;
    }
    Ok(())
}

async fn adopt_snapshot(
    guard: &Guard,
    height: BaseHeight,
    watchers: Vec<Address>,
) -> anyhow::Result<()> {
    ensure!(!watchers.is_empty(), "no cosigning watcher is registered");
    let results = signers::fetch_signed_results(guard, height, &watchers).await?;
    run_blocking(guard, move |guard| {
        let state = guard.settlement.snapshots.fetch_state(height, results[height.0 as usize])?;
        if guard.settlement.history.adopt_state(state, &results)? {
            tracing::info!(%height, "continuing settlement from a signed snapshot");
            guard.publish_jump();
        }
        Ok(())
    })
    .await
}
