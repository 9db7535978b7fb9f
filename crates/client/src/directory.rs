//! Which node to ask next.
//!
//! A node that fails is suspended: it is asked last, apart from one trial request each
//! [`TRIAL_INTERVAL`], until it gives a valid answer. So dead nodes cost a client one delay, not
//! one for each request.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tovana_platform::time::Instant;
use tovana_protocol::{Header, Role, SideHeight};

use crate::NodeClient;

const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
const NEARBY_MARGIN: Duration = Duration::from_millis(30);
const INITIAL_LATENCY: Duration = Duration::from_millis(500);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(300);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// An older receipt says nothing about a node's present state.
const MAX_RECEIPT_AGE: Duration = Duration::from_secs(2);
const MAX_LAG_BLOCKS: u64 = 3;
/// A node whose receipts name blocks this much older than another node's has fallen behind.
const MAX_LAG_MS: u64 = 400;
/// Tens of thousands of submissions that each retried every second would saturate the client.
const RETRY_SPACING: Duration = Duration::from_micros(200);
/// A mempool keeps an operation for 30 s. If the next request came later than that, a sender's
/// queued nonces would expire in turn, and each gap would hold up all the later ones.
pub(crate) const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(8);

pub(crate) struct Directory {
    /// Operators first.
    nodes: Vec<NodeClient>,
    operator_count: usize,
    /// For each suspended node, when its next trial is due.
    trial_times: Mutex<Vec<Option<Instant>>>,
    average_latency: Mutex<Duration>,
    /// For each node, the height of its newest receipt and when that came.
    last_receipts: Mutex<Vec<Option<(SideHeight, Instant)>>>,
    /// The timestamp of the newest header of any receipt.
    newest_timestamp_ms: AtomicU64,
    /// The operators that are asked first. Empty until they are measured.
    nearby_indexes: Mutex<Vec<usize>>,
    fixed_affinity: usize,
    /// The earliest time of the next delayed retry of any submission.
    next_retry_time: Mutex<Instant>,
}

/// One pass over the nodes, in which each is selected once.
pub(crate) struct Rotation {
    affinity: usize,
    is_selected: Vec<bool>,
}

pub(crate) struct Selection {
    pub index: usize,
    /// A trial is likely to fail, so the caller asks another node at the same time.
    pub is_trial: bool,
}

impl Directory {
    /// `nodes` must not be empty.
    pub fn new(mut nodes: Vec<NodeClient>) -> Self {
        let is_operator = |node: &NodeClient| node.get_entry().role == Role::Operator;
        nodes.sort_by_key(|node| !is_operator(node));
        Self {
            operator_count: nodes.partition_point(is_operator),
            trial_times: Mutex::new(vec![None; nodes.len()]),
            average_latency: Mutex::new(INITIAL_LATENCY),
            last_receipts: Mutex::new(vec![None; nodes.len()]),
            newest_timestamp_ms: AtomicU64::new(0),
            nearby_indexes: Mutex::default(),
            fixed_affinity: rand::random::<u32>() as usize,
            next_retry_time: Mutex::new(Instant::now()),
            nodes,
        }
    }

    pub fn get_nodes(&self) -> &[NodeClient] {
        &self.nodes
    }

    pub fn is_watcher(&self, index: usize) -> bool {
        index >= self.operator_count
    }

    pub fn get_watcher_indexes(&self) -> Range<usize> {
        self.operator_count..self.nodes.len()
    }

    /// With one preferred operator, a random affinity would only select the other nodes of a read that
    /// needs `f + 1`. A fixed one reuses their connections, which saves a handshake on each such read.
    pub fn get_fixed_affinity(&self) -> Option<usize> {
        (self.nearby_indexes.lock().len() == 1).then_some(self.fixed_affinity)
    }

    /// Passes with equal `affinity` start at the same operator.
    pub fn start_rotation(&self, affinity: usize) -> Rotation {
        Rotation { affinity, is_selected: vec![false; self.nodes.len()] }
    }

    /// Selects working operators, nearby ones first, then working watchers, then suspended nodes.
    pub fn select_node(&self, rotation: &mut Rotation) -> Option<Selection> {
        let mut trial_times = self.trial_times.lock();
        let now = Instant::now();
        let nearby = self.nearby_indexes.lock();
        let get_rank = |index: usize| {
            let is_suspended = trial_times[index].is_some_and(|trial_time| trial_time > now);
            (!rotation.is_selected[index]).then_some((
                is_suspended,
                self.is_watcher(index),
                !nearby.contains(&index),
            ))
        };
        let best_rank = (0..self.nodes.len()).filter_map(get_rank).min()?;
        let mut index = match nearby.len() {
            // A watcher that was always asked first could accept and drop every request of an exit.
            0 if self.operator_count == 0 => rotation.affinity % self.nodes.len(),
            0 => rotation.affinity % self.operator_count,
            count => nearby[rotation.affinity % count],
        };
        if get_rank(index) != Some(best_rank) {
            // Spreads the clients of neighbouring failed nodes over all the others.
            let candidates: Vec<_> =
                (0..self.nodes.len()).filter(|&index| get_rank(index) == Some(best_rank)).collect();
            index = candidates[rotation.affinity % candidates.len()];
        }
        rotation.is_selected[index] = true;
        let due_trial = trial_times[index].as_mut().filter(|trial_time| **trial_time <= now);
        let is_trial = due_trial.map(|trial_time| *trial_time = now + TRIAL_INTERVAL).is_some();
        Some(Selection { index, is_trial })
    }

    /// Takes each node's round trip, or `None` if it did not answer.
    pub fn prefer_nearby(&self, round_trips: &[Option<Duration>]) {
        let operators = &round_trips[..self.operator_count];
        let limit = operators.iter().flatten().min().map(|shortest| *shortest + NEARBY_MARGIN);
        let is_nearby = |index: &usize| operators[*index].is_some_and(|time| Some(time) <= limit);
        *self.nearby_indexes.lock() = (0..operators.len()).filter(is_nearby).collect();
    }

    pub fn get_working_nearby_node(&self) -> Option<&NodeClient> {
        let (trial_times, nearby) = (self.trial_times.lock(), self.nearby_indexes.lock());
        nearby.iter().find(|&&index| trial_times[index].is_none()).map(|&index| &self.nodes[index])
    }

    pub fn suspend_node(&self, index: usize) {
        self.trial_times.lock()[index] = Some(Instant::now() + TRIAL_INTERVAL);
    }

    pub fn restore_node(&self, index: usize) {
        self.trial_times.lock()[index] = None;
    }

    /// `header` is certified. A node that is behind is suspended, although its answers are valid.
    pub fn record_receipt(&self, index: usize, header: &Header) {
        let last = &mut self.last_receipts.lock()[index];
        *last = Some((header.height, Instant::now())).max(*last);
        let newest_ms = self.newest_timestamp_ms.fetch_max(header.timestamp_ms, Ordering::Relaxed);
        if newest_ms.saturating_sub(header.timestamp_ms) > MAX_LAG_MS {
            self.suspend_node(index);
        } else {
            self.restore_node(index);
        }
    }

    /// Whether the node's receipts are as new as those of the others. A delay is then the whole
    /// chain's, and asking another node would only add to its load.
    pub fn is_up_to_date(&self, index: usize) -> bool {
        let receipts = self.last_receipts.lock();
        let get_height = |index: usize| {
            let (height, time) = receipts[index]?;
            (time.elapsed() < MAX_RECEIPT_AGE).then_some(height.0)
        };
        let others = (0..receipts.len()).filter(|other| *other != index);
        let heights = get_height(index).zip(others.filter_map(get_height).max());
        heights.is_some_and(|(own, newest)| newest.saturating_sub(own) <= MAX_LAG_BLOCKS)
    }

    /// Records the time from a submission to its first receipt.
    pub fn record_latency(&self, latency: Duration) {
        let mut average = self.average_latency.lock();
        *average = (*average * 63 + latency.min(MAX_HEDGE_DELAY)) / 64;
    }

    /// Returns when to retry: after `delay`, and behind the retries that are already waiting.
    pub fn reserve_retry_time(&self, delay: Duration) -> Instant {
        let now = Instant::now();
        if delay.is_zero() {
            return now;
        }
        let mut next_time = self.next_retry_time.lock();
        *next_time = (*next_time + RETRY_SPACING).clamp(now, now + MAX_ATTEMPT_INTERVAL);
        (now + delay).max(*next_time)
    }

    /// How long to wait for one node before also asking another. It follows the latency, so that
    /// clients do not double the load of a network that is slow as a whole.
    pub fn get_hedge_delay(&self) -> Duration {
        (*self.average_latency.lock() * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

/// The delay before a retry, after `failure_count` failures in a row.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    const IMMEDIATE_RETRY_COUNT: u32 = 2;
    match failure_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1) {
        Some(exponent) => Duration::from_millis(15 << exponent.min(6)),
        None => Duration::ZERO,
    }
}

/// The delay after `overload_count` refusals for lack of room. It is random, so that the clients
/// of one node do not all return together.
pub(crate) fn compute_overload_delay(overload_count: u32) -> Duration {
    let max_ms = 100 << overload_count.min(5);
    Duration::from_millis(rand::random_range(max_ms / 2..max_ms))
}
