//! Refuses the excess when clients offer more than the chain executes.
//!
//! A fixed limit would either refuse bursts or let a queue of many seconds build up. So the limit
//! is high until this node's operations are late in block after block, or more wait than the chain
//! executes in [`TARGET_DELAY`] for longer than a burst lasts. It then falls to that number, and stays
//! there while anything is refused.
//!
//! Only operations that could execute when they arrived count as late. The others also wait for
//! their sender's earlier nonces, and refusing more would only hold those up.
//!
//! Senders share the limit by dynamic thresholds (Choudhury and Hahne, 1998): the less room is
//! left, the fewer operations one sender may queue. So the busiest senders are refused first.
//!
//! A sender with a pipeline of payments retries each by itself, so they return in any order, and
//! those rules would admit one for each backoff. A small reserve beside the limit takes them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::runtime::Instant;

const TARGET_DELAY: Duration = Duration::from_millis(700);
/// The backlog of one failed leader drains sooner than this.
const MIN_LATE_TIME: Duration = Duration::from_millis(300);
/// A backlog that grows for longer is no burst. Commits would show that only seconds later, because
/// the first blocks of an overload are the slowest.
const BURST_TIME: Duration = Duration::from_millis(500);
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// The limit stays for this long after the last sign of congestion, so that it does not oscillate.
const HOLD_TIME: Duration = Duration::from_secs(1);
/// Covers one of 40 nodes' share of 25 s of outage at 3,000 operations a second.
const BACKLOG_LIMIT: usize = 2_048;
/// An outage's backlog drains sooner than this. Afterwards the limit may fall below
/// [`BACKLOG_LIMIT`], because 40 nodes with that many operations each can be many seconds of work.
const BACKLOG_TIME: Duration = Duration::from_secs(3);
const MIN_LIMIT: usize = 256;
/// A sender may queue this many times the room that is left.
const SENDER_FACTOR: usize = 16;
/// A sender with fewer operations in flight gets none of the reserve. A flood of senders with two or
/// three each would otherwise fill it.
const MIN_PIPELINE_LENGTH: u64 = 8;
/// The most nonces by which an operation in the reserve is ahead: 10 s of 50 payments a second.
const MAX_RESERVED_DISTANCE: usize = 512;
/// An operation may be ahead by this many times the reserve that is left, so lower nonces go first.
const RESERVE_FACTOR: usize = 4;

pub struct Congestion {
    max_weight: usize,
    /// The time of each recent commit, and the weight of its owned operations.
    commits: VecDeque<(Instant, usize)>,
    /// The first of the late commits that came in a row.
    late_since: Option<Instant>,
    /// From the commit that showed the last congestion, until that ends.
    congested: Option<Range<Instant>>,
    refusing_until: Option<Instant>,
    /// Since when the backlog has been too large to drain in time.
    excess_since: Option<Instant>,
}

/// The owned operations of one commit.
#[derive(Default)]
pub struct CommitSample {
    weight: usize,
    total_delay: Duration,
    delay_count: u32,
}

/// The most weight of owned operations that may wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    shared: usize,
    /// For a sender with nothing else in the mempool.
    first_operation: usize,
    /// Beside the others, for pipelines. It is 0 unless a congestion has lowered the limit.
    reserve: usize,
}

impl CommitSample {
    /// `delay` is `None` for an operation that arrived ahead of its nonce.
    pub fn add_operation(&mut self, weight: usize, delay: Option<Duration>) {
        self.weight += weight;
        self.total_delay += delay.unwrap_or_default();
        self.delay_count += u32::from(delay.is_some());
    }
}

impl Limit {
    pub fn from_weight(max_weight: usize) -> Self {
        Self { shared: max_weight, first_operation: max_weight, reserve: 0 }
    }

    /// Whether the reserve takes an operation whose sender has `owned_count` others in the mempool.
    /// `get_distance` returns by how many nonces it is ahead of its account.
    pub fn has_reserve(
        self,
        reserved_weight: usize,
        owned_count: usize,
        get_distance: impl FnOnce() -> u64,
    ) -> bool {
        let room = self.reserve.saturating_sub(reserved_weight);
        room > 0 && {
            let distance = get_distance();
            distance.max(owned_count as u64) >= MIN_PIPELINE_LENGTH
                && distance < MAX_RESERVED_DISTANCE.min(RESERVE_FACTOR * room) as u64
        }
    }

    /// Whether an operation may enter behind `predecessor_count` others of its sender.
    pub fn has_room(self, owned_weight: usize, predecessor_count: usize) -> bool {
        match predecessor_count {
            0 => owned_weight < self.first_operation,
            count => count < SENDER_FACTOR * self.shared.saturating_sub(owned_weight),
        }
    }
}

impl Congestion {
    pub fn new(max_weight: usize) -> Self {
        let (commits, late_since, congested, refusing_until, excess_since) = Default::default();
        Self { max_weight, commits, late_since, congested, refusing_until, excess_since }
    }

    pub fn record_commit(&mut self, sample: &CommitSample, now: Instant) {
        while self.commits.pop_front_if(|(time, _)| now >= *time + RATE_WINDOW).is_some() {}
        self.commits.push_back((now, sample.weight));
        let Some(mean_delay) = sample.total_delay.checked_div(sample.delay_count) else { return };
        self.late_since = (mean_delay > TARGET_DELAY).then(|| self.late_since.unwrap_or(now));
        if self.late_since.is_some_and(|start| now >= start + MIN_LATE_TIME) {
            self.congested = Some(self.get_start(now).unwrap_or(now)..now + HOLD_TIME);
        }
    }

    /// `weight` is that of the owned operations that wait only for the chain.
    pub fn record_backlog(&mut self, weight: usize, now: Instant) {
        if weight >= BACKLOG_LIMIT.max(self.estimate_drainable_weight(now)) {
            self.excess_since.get_or_insert(now);
        } else if !self.is_refusing(now) {
            self.excess_since = None;
        }
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.refusing_until = Some(now + HOLD_TIME);
        self.congested = self.get_start(now).map(|start| start..now + HOLD_TIME);
    }

    /// Returns the start of the congestion that lasts at `now`.
    fn get_start(&self, now: Instant) -> Option<Instant> {
        self.congested.as_ref().filter(|range| now < range.end).map(|range| range.start)
    }

    /// Whether a gap in a sender's nonces is probably a refused operation.
    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refusing_until > Some(now)
    }

    pub fn get_max_limit(&self) -> Limit {
        Limit::from_weight(self.max_weight)
    }

    pub fn get_limit(&self, now: Instant) -> Limit {
        let mut shared = self.max_weight;
        let start = self.get_start(now);
        let has_excess = self.excess_since.is_some_and(|time| now >= time + BURST_TIME);
        if start.is_some() || has_excess {
            let is_backlog = start.is_none_or(|start| now < start + BACKLOG_TIME);
            let min_limit = if is_backlog { BACKLOG_LIMIT } else { MIN_LIMIT };
            shared = shared.min(min_limit.max(self.estimate_drainable_weight(now)));
        }
        let reserve = if shared < self.max_weight { MIN_LIMIT.max(shared / 2) } else { 0 };
        Limit { shared, first_operation: shared + shared / 2, reserve }
    }

    /// Returns the weight of owned operations that the chain executes in [`TARGET_DELAY`].
    fn estimate_drainable_weight(&self, now: Instant) -> usize {
        let recent = self.commits.iter().filter(|(time, _)| now < *time + RATE_WINDOW);
        let weight: usize = recent.map(|(_, weight)| weight).sum();
        (weight as f64 * TARGET_DELAY.div_duration_f64(RATE_WINDOW)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_WEIGHT: usize = 65_536;

    #[test]
    fn the_limit_falls_only_after_several_late_commits_and_holds_while_it_refuses() {
        let (mut now, mut congestion) = (Instant::now(), Congestion::new(MAX_WEIGHT));
        let mut sample = CommitSample::default();
        sample.add_operation(5_000, Some(2 * TARGET_DELAY));
        congestion.record_commit(&sample, now);
        assert_eq!(congestion.get_limit(now).shared, MAX_WEIGHT);
        now += MIN_LATE_TIME;
        congestion.record_commit(&sample, now);
        assert_eq!(congestion.get_limit(now).shared, 7_000);

        congestion.record_refusal(now + HOLD_TIME / 2);
        assert_eq!(congestion.get_limit(now + HOLD_TIME).shared, BACKLOG_LIMIT);
        congestion.record_commit(&CommitSample::default(), now + 2 * HOLD_TIME);
        assert_eq!(congestion.get_limit(now + 2 * HOLD_TIME).shared, MAX_WEIGHT);
    }

    #[test]
    fn a_burst_is_admitted_and_the_limit_falls_if_it_does_not_drain() {
        let (now, mut congestion) = (Instant::now(), Congestion::new(MAX_WEIGHT));
        let steps = [
            (Duration::ZERO, 40_000),
            (BURST_TIME / 2, 40_000),
            (BURST_TIME, 40_000),
            (9 * BACKLOG_TIME, BACKLOG_LIMIT),
            (10 * BACKLOG_TIME, 0),
        ];
        let limits = steps.map(|(delay, weight)| {
            congestion.record_backlog(weight, now + delay);
            congestion.get_limit(now + delay).shared
        });
        assert_eq!(limits, [MAX_WEIGHT, MAX_WEIGHT, BACKLOG_LIMIT, BACKLOG_LIMIT, MAX_WEIGHT]);
    }

    #[test]
    fn a_backlog_that_the_chain_drains_in_time_is_no_excess() {
        let (mut now, mut congestion) = (Instant::now(), Congestion::new(MAX_WEIGHT));
        let mut sample = CommitSample::default();
        sample.add_operation(10_000, Some(TARGET_DELAY / 2));
        for _ in 0..20 {
            now += RATE_WINDOW / 4;
            congestion.record_commit(&sample, now);
            congestion.record_backlog(14_000, now);
            assert_eq!(congestion.get_limit(now).shared, MAX_WEIGHT);
        }
    }

    #[test]
    fn a_lasting_congestion_leaves_no_room_for_a_backlog() {
        let (mut now, mut congestion) = (Instant::now(), Congestion::new(MAX_WEIGHT));
        let mut sample = CommitSample::default();
        sample.add_operation(250, Some(2 * TARGET_DELAY));
        let limits = [(); 8].map(|()| {
            now += RATE_WINDOW / 2;
            congestion.record_commit(&sample, now);
            congestion.get_limit(now).shared
        });
        assert_eq!(limits[1..], [2_048, 2_048, 2_048, 2_048, 2_048, 2_048, 350]);
    }

    #[test]
    fn operations_that_waited_for_earlier_nonces_are_no_sign_of_congestion() {
        let (now, mut congestion) = (Instant::now(), Congestion::new(MAX_WEIGHT));
        let mut sample = CommitSample::default();
        sample.add_operation(5_000, None);
        (0..9).for_each(|index| congestion.record_commit(&sample, now + MIN_LATE_TIME * index));
        assert_eq!(congestion.get_limit(now + MIN_LATE_TIME * 8).shared, MAX_WEIGHT);
    }

    #[test]
    fn the_busiest_senders_are_refused_first() {
        let limit = Limit { shared: 1_000, first_operation: 1_500, reserve: 0 };
        assert!(limit.has_room(900, 900));
        assert!(!limit.has_room(950, 950) && limit.has_room(950, 10));
        assert!(!limit.has_room(1_200, 1) && limit.has_room(1_200, 0));
        assert!(!limit.has_room(1_500, 0));
    }
}
