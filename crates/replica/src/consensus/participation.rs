//! What consensus shares with the tasks that stand in for it, and with status reports.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::activity::VoteLog;
use crate::Tuning;
use crate::chain::Chain;
use crate::runtime::{self, Instant};

/// How long the next block or vote may take on top of the idle interval, with clock skew.
const FRESHNESS_MARGIN: Duration = Duration::from_millis(1_500);
/// A block takes three syncs, and each may wait for another one.
const SYNCS_PER_BLOCK: u32 = 6;

#[derive(Default)]
pub struct Participation {
    is_engine_running: AtomicBool,
    /// Set once the log has the final blocks that the journal held at the start.
    pub has_recovered_journal: AtomicBool,
    /// When consensus, or a watcher's shards, last delivered a block that was not far behind the chain.
    last_delivery: Mutex<Option<Instant>>,
    stall_report: Notify,
    last_own_vote: Mutex<Option<Instant>>,
    last_peer_vote: Mutex<Option<Instant>>,
    /// The recent duration of a sync of the journal.
    sync_duration: Mutex<Duration>,
    pub(super) votes: VoteLog,
}

impl Participation {
    pub fn is_engine_running(&self) -> bool {
        self.is_engine_running.load(Ordering::Relaxed)
    }

    pub(super) fn set_engine_running(&self, is_running: bool) {
        self.is_engine_running.store(is_running, Ordering::Relaxed);
        *self.last_delivery.lock() = is_running.then(Instant::now);
    }

    pub(super) fn record_finalize_vote(&self, is_own: bool) {
        let last_vote = if is_own { &self.last_own_vote } else { &self.last_peer_vote };
        *last_vote.lock() = Some(Instant::now());
    }

    pub fn is_current(&self, chain: &Chain) -> bool {
        let view = chain.get_view();
        chain.is_synced(&view)
            && !chain.is_forked()
            && !chain.carryover.is_missing_from(&view)
            && view.get_age() <= self.get_max_age(&chain.tuning)
    }

    /// An engine that is cut off still votes for the blocks that it gets over HTTP, so it must
    /// also receive the votes of its peers, if it has any.
    pub fn is_voting(&self, chain: &Chain) -> bool {
        let max_age = self.get_max_age(&chain.tuning);
        let has_peers = chain.get_view().committee.get_operators().len() > 1;
        let is_recent = |vote: Option<Instant>| vote.is_some_and(|time| time.elapsed() <= max_age);
        self.is_engine_running()
            && self.is_current(chain)
            && is_recent(*self.last_own_vote.lock())
            && (!has_peers || is_recent(*self.last_peer_vote.lock()))
    }

    /// Returns the age up to which a block or a vote shows that this node keeps up.
    fn get_max_age(&self, tuning: &Tuning) -> Duration {
        Duration::from_millis(tuning.idle_interval_ms)
            + FRESHNESS_MARGIN
            + SYNCS_PER_BLOCK * self.get_sync_duration()
    }

    pub(super) fn get_sync_duration(&self) -> Duration {
        *self.sync_duration.lock()
    }

    pub(super) fn record_sync(&self, duration: Duration) {
        let mut average = self.sync_duration.lock();
        *average = if average.is_zero() { duration } else { (3 * *average + duration) / 4 };
    }

    /// Keeps the follower idle, until its timeout.
    pub fn record_delivery(&self) {
        *self.last_delivery.lock() = Some(Instant::now());
    }

    /// Starts the follower at once.
    pub fn report_stall(&self) {
        *self.last_delivery.lock() = None;
        self.stall_report.notify_one();
    }

    pub fn is_stalled(&self, timeout: Duration) -> bool {
        self.last_delivery.lock().is_none_or(|delivery| delivery.elapsed() >= timeout)
    }

    /// Returns once consensus has delivered nothing for `timeout`.
    pub async fn wait_for_stall(&self, timeout: Duration) {
        let get_deadline = || self.last_delivery.lock().map(|delivery| delivery + timeout);
        while let Some(deadline) = get_deadline().filter(|deadline| *deadline > Instant::now()) {
            runtime::timeout_at(deadline, self.stall_report.notified()).await.ok();
        }
    }
}
