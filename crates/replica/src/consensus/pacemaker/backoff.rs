//! Lengthens all timeouts while they are too short for the load or the network.

use std::time::Duration;

use crate::runtime::Instant;

/// Timed-out terms in excess of completed ones.
const TIMEOUTS_PER_DOUBLING: u32 = 6;
pub const MAX_SLOWDOWN: u32 = 32;
pub const HALVING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Backoff {
    timeout_count: u32,
    slowdown: u32,
    last_change: Instant,
}

impl Backoff {
    pub fn new(now: Instant) -> Self {
        Self { timeout_count: 0, slowdown: 1, last_change: now }
    }

    pub fn get_slowdown(&self) -> u32 {
        self.slowdown
    }

    /// `needed_slowdown` is the least with which the term would not have timed out.
    pub fn record_success(&mut self, needed_slowdown: f64, now: Instant) {
        self.timeout_count = self.timeout_count.saturating_sub(1);
        let halved = self.slowdown / 2;
        if needed_slowdown.max(1.0) <= halved.into() && now >= self.last_change + HALVING_INTERVAL {
            (self.slowdown, self.last_change) = (halved, now);
        }
    }

    pub fn record_timeout(&mut self, now: Instant) {
        self.timeout_count = (self.timeout_count + 1) % TIMEOUTS_PER_DOUBLING;
        if self.timeout_count == 0 {
            (self.slowdown, self.last_change) = (MAX_SLOWDOWN.min(2 * self.slowdown), now);
        }
    }
}
