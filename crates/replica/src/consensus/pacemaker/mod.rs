//! Decides how long a leader gets, and how often it proposes. It is a pure state machine over the engine's events.
//!
//! - **Deadlines.** While this node's operations wait, it objects to a leader that leaves one of
//!   them out of its proposals, or that gets none certified. That covers slow leaders, and those
//!   whose blocks are empty or nearly so.
//! - **Slow voters.** A leader is not blamed for the time that its voters need. See [`finality`].
//! - **Agreement.** A term is over once more than a third object to it, so one of them is honest.
//! - **Heartbeats.** A leader that sends none, or whose connection has closed, is skipped without a timeout.
//! - **Exclusion.** This node suspects offline operators, those that report a lag in their
//!   commits, and for some turns those whose term failed under load. An operator that a quorum suspects leaves the schedule. See [`suspicions`].
//! - **Backoff.** When most terms time out, the timeouts are too short for the load or the network.
//!   They double, and shrink again after a term that the shorter ones would have allowed. They
//!   also follow this node's own disk, its backlog and the voters' speed, which it knows before any term
//!   fails.

mod backoff;
mod finality;
mod heartbeats;
mod penalties;
#[cfg(test)]
mod schedules;
mod suspicions;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use self::backoff::{Backoff, MAX_SLOWDOWN};
use self::finality::Finality;
pub use self::heartbeats::HEARTBEAT_INTERVAL;
use self::heartbeats::{HEARTBEAT_TIMEOUT, Heartbeats, SHORT_HEARTBEAT_TIMEOUT};
use self::penalties::Penalties;
use self::suspicions::{SUPPORT_LIFETIME, Suspicions};
use super::exclusions::{Exclusions, OperatorSet, count_tolerated_faults};
use super::schedule::Schedule;
use crate::runtime::Instant;

/// Objections to offline leaders go out this many terms ahead, so that skipping waits for none.
pub const MAX_LISTED_OBJECTIONS: usize = 8;
/// A term that fails longer than this after the last operations has harmed nobody.
const LOAD_MEMORY: Duration = Duration::from_secs(3);
const SAMPLE_COUNT: usize = 64;
/// A leader may leave operations out if the median block holds this many: it is probably at its
/// capacity.
const BUSY_BLOCK_OPERATIONS: usize = 512;
/// One such block may be the start of a burst, which the median does not show yet.
const FULL_BLOCK_OPERATIONS: usize = 8 * BUSY_BLOCK_OPERATIONS;
/// The timeouts grow by their base for each this many operations that wait at all operators. At
/// 3,000 a second, a dead leader's term ends before as many wait.
const BACKLOG_PER_SLOWDOWN: usize = 4_096;
/// A slow leader causes a backlog too, and gains no more time than this from it.
const MAX_BACKLOG_SLOWDOWN: usize = 4;
/// The proposal, the notarize vote and the finalize vote each wait for a sync.
const SYNCS_PER_TIMEOUT: u32 = 3;
/// For this many turns after a failed handoff, this node does not rely on its predecessor.
const DISTRUST_TURNS: u64 = 64;

/// Beyond this, a longer interval adds more latency than it saves, unless the voters fall behind.
const ADAPTIVE_BLOCK_INTERVAL: Duration = Duration::from_millis(60);
/// More blocks would only queue at the voters.
const MAX_BLOCKS_PER_FINALITY_DELAY: u32 = 4;
/// A block that takes this many base timeouts from notarization to finality counts as a failure.
const SLOW_BLOCK_TIMEOUTS: u32 = 4;
/// A node that has lagged says so for this long, so that it leaves the schedule in time.
const LAG_MEMORY: Duration = Duration::from_secs(5);

/// What makes this node object to the current term.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deadline {
    pub term: u64,
    /// An executable operation that arrived before this time.
    pub waiting_limit: Option<Instant>,
    /// An executable operation that arrived in this range, and that no proposal holds.
    pub unproposed_range: Option<Range<Instant>>,
}

/// What a heartbeat says beside its objections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub suspects: OperatorSet,
    /// The sender commits blocks too late to lead.
    pub is_lagging: bool,
}

/// A certified block with operations.
#[derive(Clone, Copy, Debug)]
struct Sample {
    interval: Duration,
    operation_count: usize,
}

#[derive(Debug)]
struct Term {
    index: u64,
    /// Whether this node objected to it from the start.
    is_skipped: bool,
    start: Instant,
    /// When more than a third first objected to it.
    end: Option<Instant>,
    /// When its leader last certified operations, or else `start`.
    last_certification: Instant,
    /// When operations last became final, or else `start`.
    last_progress: Instant,
    /// When a block last became final, or else `start`.
    last_finalization: Instant,
    max_finalization_interval: Duration,
    has_failed: bool,
    /// Whether the term before it was nullified.
    follows_failure: bool,
}

impl Term {
    fn new(index: u64, is_skipped: bool, start: Instant) -> Self {
        Self {
            index,
            is_skipped,
            start,
            end: None,
            last_certification: start,
            last_progress: start,
            last_finalization: start,
            max_finalization_interval: Duration::ZERO,
            has_failed: false,
            follows_failure: false,
        }
    }
}

#[derive(Debug)]
pub struct Pacemaker {
    pub schedule: Schedule,
    own_index: usize,
    /// Half of `operation_timeout_ms`: a round trip to the leader, and a little more.
    base_timeout: Duration,
    term: Term,
    /// The operators that object to the current term and to each of the next ones.
    objections: BTreeMap<u64, BTreeSet<usize>>,
    /// Faulty leaders cannot move their medians.
    samples: VecDeque<Sample>,
    median: Sample,
    last_operations: Option<Instant>,
    penalties: Penalties,
    suspicions: Suspicions,
    /// The last term of this node that failed together with the one before it.
    last_failed_handoff: Option<u64>,
    heartbeats: Heartbeats,
    backoff: Backoff,
    finality: Finality,
    /// The time from the timestamp of the last certified block until this node certified it.
    certification_age: Duration,
    /// The time from this node's last proposal until its notarization. Unlike the delay until
    /// finality, it shows a quorum's distance wherever this node is.
    quorum_round_trip: Duration,
    /// The oldest final view that this node is known to lack in its log, and since when.
    awaited_commit: (u64, Instant),
    last_own_lag: Option<Instant>,
    /// The slowdown that this node's disk needs.
    disk_slowdown: u32,
    /// The slowdown that the waiting operations need.
    backlog_slowdown: u32,
}

impl Pacemaker {
    pub fn new(
        owners: Vec<usize>,
        own_index: usize,
        operation_timeout: Duration,
        now: Instant,
    ) -> Self {
        let median = Sample { interval: Duration::ZERO, operation_count: 0 };
        Self {
            own_index,
            base_timeout: operation_timeout / 2,
            term: Term::new(0, true, now),
            objections: BTreeMap::new(),
            samples: vec![median; SAMPLE_COUNT].into(),
            median,
            penalties: Penalties::new(owners.len()),
            suspicions: Suspicions::new(owners.len()),
            last_operations: None,
            last_failed_handoff: None,
            heartbeats: Heartbeats::new(owners.len(), now),
            backoff: Backoff::new(now),
            finality: Finality::default(),
            certification_age: Duration::ZERO,
            quorum_round_trip: Duration::ZERO,
            awaited_commit: (0, now),
            last_own_lag: None,
            disk_slowdown: 1,
            backlog_slowdown: 1,
            schedule: Schedule::new(owners),
        }
    }

    /// The factor by which all timeouts are longer than configured.
    pub fn get_slowdown(&self) -> u32 {
        self.get_network_slowdown().max(self.disk_slowdown).max(self.backlog_slowdown)
    }

    /// Returns the least time between two blocks. Each block costs every operator a round of
    /// messages and syncs, so a short interval lowers the latency only while the voters are fast.
    /// It also shortens the terms, and a handoff between distant leaders delays receipts.
    pub fn get_block_interval(&self) -> Duration {
        let delay = self.finality.get_delay();
        let interval = delay.max(self.quorum_round_trip).min(ADAPTIVE_BLOCK_INTERVAL);
        interval.max(delay / MAX_BLOCKS_PER_FINALITY_DELAY)
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// Returns the least time between a term's first block and its uncertified parent. The engine
    /// allows the second block only once this node has certified that parent, so the first one divides
    /// that wait evenly. A faulty predecessor sets its own timestamps, and so the result has a limit.
    pub fn get_handoff_interval(&self) -> Duration {
        let interval = self.get_block_interval();
        (self.certification_age / 2).clamp(interval, 2 * interval)
    }

    pub fn set_certification_age(&mut self, age: Duration) {
        self.certification_age = age;
    }

    pub fn set_sync_duration(&mut self, duration: Duration) {
        let ratio = (SYNCS_PER_TIMEOUT * duration).div_duration_f64(self.base_timeout);
        self.disk_slowdown = (ratio.ceil() as u32).clamp(1, MAX_SLOWDOWN);
    }

    /// A new leader first verifies every operator's backlog. If its term ended meanwhile, the next
    /// leader would start again with a larger one, and no block would become final.
    pub fn set_backlog(&mut self, own_operation_count: usize) {
        let ready_count = self.schedule.count_operators() - self.heartbeats.list_unready().count();
        let slowdown = (own_operation_count * ready_count).div_ceil(BACKLOG_PER_SLOWDOWN);
        self.backlog_slowdown = slowdown.clamp(1, MAX_BACKLOG_SLOWDOWN) as u32;
    }

    /// Whether the leader of `term` is offline or lagging, and not yet excluded.
    pub fn should_skip(&self, term: u64) -> bool {
        self.heartbeats.list_unready().any(|operator| operator == self.schedule.get_leader(term))
    }

    /// Lists at most as many operators as can be excluded: the offline ones, the lagging ones, and
    /// then those with the longest penalties.
    pub fn list_suspects(&self) -> OperatorSet {
        let unready = OperatorSet::from_iter(self.heartbeats.list_unready());
        let penalized = self.penalties.list_penalized(self.term.index);
        let others = penalized.filter(|operator| !unready.contains(*operator));
        self.heartbeats.list_unready().chain(others).take(self.count_tolerated_faults()).collect()
    }

    /// Whether this node has recently taken too long to commit a final block.
    fn is_lagging(&self, now: Instant) -> bool {
        self.last_own_lag.is_some_and(|time| now < time + LAG_MEMORY)
    }

    pub fn record_head(&mut self, head_view: u64, now: Instant) {
        let (view, since) = self.awaited_commit;
        if head_view >= view {
            self.awaited_commit = (self.finality.get_final_view(), now);
        } else if now > since + 2 * self.base_timeout * self.get_network_slowdown() {
            self.last_own_lag = Some(now);
        }
    }

    /// Returns the exclusions of this node's block in `term`, whose parent has `parent`.
    pub fn propose_exclusions(&self, parent: &Exclusions, term: u64) -> Exclusions {
        let is_online = |operator| !self.heartbeats.is_offline(operator);
        let target = self.suspicions.choose_target(parent.get_target(), is_online);
        parent.build_child(term, target, self.schedule.count_operators())
    }

    /// Whether recent reports justify the changes from `parent` to `child`.
    pub fn supports_exclusions(
        &self,
        parent: &Exclusions,
        child: &Exclusions,
        now: Instant,
    ) -> bool {
        let is_recent = |time| now <= time + SUPPORT_LIFETIME * self.get_slowdown();
        self.suspicions.is_supported(parent.get_target(), child.get_target(), is_recent)
    }

    /// Whether this node may vote for its first proposal of `term` before the parent is certified.
    /// That saves a round trip, but loses the term if the outgoing leader withholds the parent.
    /// A sole operator's early vote would notarize the block, so after one uncertified view it would
    /// build every later term on that view.
    pub fn trusts_predecessor(&self, term: u64) -> bool {
        let distrust_terms = DISTRUST_TURNS * self.schedule.count_operators() as u64;
        self.schedule.count_operators() > 1
            && !self.has_leader_failed(term.saturating_sub(1))
            && self.last_failed_handoff.is_none_or(|failure| term > failure + distrust_terms)
    }

    pub fn enter_term(&mut self, index: u64, now: Instant) {
        if index <= self.term.index {
            return;
        }
        if !self.term.has_failed {
            let interval =
                self.term.max_finalization_interval.max(now - self.term.last_finalization);
            self.backoff.record_success(interval.div_duration_f64(2 * self.base_timeout), now);
        }
        self.objections.retain(|term, _| *term >= index);
        let is_skipped = self.should_skip(index);
        let follows_failure = self.term.has_failed;
        self.term = Term { follows_failure, ..Term::new(index, is_skipped, now) };
    }

    pub fn record_operations(&mut self, term: u64, operation_count: usize, now: Instant) {
        if term == self.term.index {
            let interval = now - std::mem::replace(&mut self.term.last_certification, now);
            self.last_operations = Some(now);
            self.samples.pop_front();
            self.samples.push_back(Sample { interval, operation_count });
            self.median = Sample {
                interval: self.find_median(|sample| sample.interval),
                operation_count: self.find_median(|sample| sample.operation_count),
            };
        }
    }

    pub fn record_objection(&mut self, term: u64, operator: usize) {
        if (self.term.index..self.term.index + 4 * MAX_LISTED_OBJECTIONS as u64).contains(&term) {
            self.objections.entry(term).or_default().insert(operator);
        }
    }

    /// `terms` replace the operator's earlier objections to future terms.
    pub fn record_heartbeat(&mut self, operator: usize, terms: &[u64], now: Instant) {
        self.heartbeats.record_arrival(operator, now);
        for (_, objectors) in self.objections.range_mut(self.term.index + 1..) {
            objectors.remove(&operator);
        }
        terms.iter().for_each(|term| self.record_objection(*term, operator));
    }

    pub fn record_report(&mut self, operator: usize, report: Report, now: Instant) {
        self.heartbeats.set_lagging(operator, report.is_lagging);
        self.suspicions.record_report(operator, report.suspects, now);
    }

    pub fn build_report(&self, now: Instant) -> Report {
        Report { suspects: self.list_suspects(), is_lagging: self.is_lagging(now) }
    }

    pub fn is_offline(&self, operator: usize) -> bool {
        self.heartbeats.is_offline(operator)
    }

    /// Treats `operator` as offline until its first heartbeat.
    pub fn presume_offline(&mut self, operator: usize) {
        self.heartbeats.forget_arrival(operator);
    }

    pub fn record_connections(&mut self, connected: OperatorSet) {
        self.heartbeats.record_connections(connected);
    }

    pub fn detect_offline_operators(&mut self, now: Instant) {
        self.heartbeats.record_arrival(self.own_index, now);
        let is_failing = self.term.follows_failure || self.is_opposed(self.term.index);
        let timeout = if is_failing { SHORT_HEARTBEAT_TIMEOUT } else { HEARTBEAT_TIMEOUT };
        self.heartbeats.detect_offline(timeout * self.get_network_slowdown(), now);
        self.record_report(self.own_index, self.build_report(now), now);
    }

    pub fn record_own_objection(&mut self, term: u64) {
        self.record_objection(term, self.own_index);
    }

    /// Lists the terms that this node objects to, from the current one on.
    pub fn list_own_objections(&self) -> Vec<u64> {
        let terms = (self.term.index..).take(MAX_LISTED_OBJECTIONS);
        terms.filter(|term| self.is_opposed(*term)).collect()
    }

    /// Whether this node should vote to nullify its current view. The blocks that an offline leader
    /// sent earlier get one timeout to be certified. A vote to nullify would keep them from becoming
    /// final until the next leader's first block.
    pub fn should_nullify(&mut self, has_proposal: impl FnOnce() -> bool, now: Instant) -> bool {
        if !self.is_term_over() {
            return false;
        }
        let end = *self.term.end.get_or_insert(now);
        let has_left = !self.term.is_skipped && self.should_skip(self.term.index);
        !(has_left && now < end + self.base_timeout * self.get_slowdown() && has_proposal())
    }

    fn is_term_over(&self) -> bool {
        let objectors = self.objections.get(&self.term.index).into_iter().flatten();
        let other_count = objectors.filter(|operator| **operator != self.own_index).count();
        other_count + usize::from(self.is_opposed(self.term.index)) > self.count_tolerated_faults()
    }

    pub fn record_notarization(
        &mut self,
        view: u64,
        term: u64,
        has_operations: bool,
        now: Instant,
    ) {
        // A block of an earlier term was skipped.
        let is_pending = has_operations && term >= self.term.index;
        self.finality.record_notarization(view, term, is_pending, now);
    }

    pub fn record_finalization(&mut self, view: u64, term: u64, now: Instant) {
        let max_delay = SLOW_BLOCK_TIMEOUTS * self.base_timeout * self.get_slowdown();
        let leader = self.schedule.get_leader(term);
        if leader != self.own_index
            && self.finality.has_pending_since(view, |time| now > time + max_delay)
        {
            self.penalties.record_failure(leader, term);
        }
        if self.finality.record_finalization(view, term, now) {
            self.term.last_progress = now;
        }
        let interval = now - std::mem::replace(&mut self.term.last_finalization, now);
        self.term.max_finalization_interval = self.term.max_finalization_interval.max(interval);
    }

    pub fn record_nullification(&mut self, term: u64, now: Instant) {
        if term != self.term.index || std::mem::replace(&mut self.term.has_failed, true) {
            return;
        }
        self.finality.record_nullification();
        if self.term.is_skipped {
            return;
        }
        // Only a term that used up the present timeouts, with a leader that usually completes
        // its terms, is evidence that they are too short.
        let slowdown = self.get_slowdown();
        let is_timeout =
            now >= self.term.start + self.base_timeout * slowdown && !self.has_leader_failed(term);
        if self.last_operations.is_some_and(|time| now < time + LOAD_MEMORY * slowdown) {
            if self.schedule.get_leader(term) != self.own_index {
                self.penalties.record_failure(self.schedule.get_leader(term), term);
            } else if self.term.follows_failure {
                self.last_failed_handoff = Some(term);
            }
        }
        if is_timeout {
            self.backoff.record_timeout(now);
        }
    }

    pub fn check_deadline(&self, now: Instant) -> Deadline {
        let term = &self.term;
        let pending_term = self.finality.find_pending_term();
        let waits_for_voters = pending_term.is_some_and(|pending| pending < term.index);
        let is_own = self.schedule.get_leader(term.index) == self.own_index;
        if is_own || waits_for_voters || self.is_opposed(term.index) {
            return Deadline { term: term.index, ..Deadline::default() };
        }
        let timeout = self.base_timeout.max(3 * self.median.interval) * self.get_slowdown();
        let get_past = |quarters: u32| now.checked_sub(timeout * quarters / 4);
        // A leader can pad its own blocks, so they excuse it only for as long as a busy term takes.
        let grace_quarters = if self.is_last_block_full() { 16 } else { 4 };
        let is_late = get_past(grace_quarters) >= Some(term.start)
            && self.median.operation_count < BUSY_BLOCK_OPERATIONS;
        // An operation that several leaders have left out says nothing about this one.
        let unproposed_range = get_past(20).zip(get_past(7)).map(|(start, end)| start..end);
        let last_progress = term.last_progress.max(term.last_certification);
        Deadline {
            term: term.index,
            waiting_limit: get_past(8)
                .filter(|limit| pending_term.is_none() && *limit >= last_progress),
            unproposed_range: unproposed_range.filter(|_| is_late),
        }
    }

    fn get_network_slowdown(&self) -> u32 {
        let ratio = self.finality.get_delay().div_duration_f64(self.base_timeout * 3 / 2);
        (ratio.ceil() as u32).clamp(self.backoff.get_slowdown(), MAX_SLOWDOWN)
    }

    fn count_tolerated_faults(&self) -> usize {
        count_tolerated_faults(self.schedule.count_operators())
    }

    /// Holds for at most a third of the operators, so the timeouts still grow if every term fails.
    fn has_leader_failed(&self, term: u64) -> bool {
        let mut failed = self.penalties.list_failed(term).take(self.count_tolerated_faults());
        failed.any(|operator| operator == self.schedule.get_leader(term))
    }

    fn is_opposed(&self, term: u64) -> bool {
        self.should_skip(term)
            || self
                .objections
                .get(&term)
                .is_some_and(|objectors| objectors.contains(&self.own_index))
    }

    fn is_last_block_full(&self) -> bool {
        self.samples.back().is_some_and(|last| last.operation_count >= FULL_BLOCK_OPERATIONS)
    }

    fn find_median<T: Ord + Copy>(&self, read: impl Fn(&Sample) -> T) -> T {
        *self.samples.iter().map(read).collect::<Vec<_>>().select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}
