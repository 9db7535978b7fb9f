//! Which operators are offline: dead, cut off, or catching up without voting.

use std::time::Duration;

use crate::runtime::Instant;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Debug)]
pub struct Heartbeats {
    last_arrivals: Vec<Instant>,
    offline_operators: Vec<usize>,
}

impl Heartbeats {
    pub fn new(operator_count: usize, now: Instant) -> Self {
        Self { last_arrivals: vec![now; operator_count], offline_operators: Vec::new() }
    }

    pub fn record_arrival(&mut self, operator: usize, now: Instant) {
        self.last_arrivals[operator] = now;
    }

    /// If half seem offline, the fault is in this node or its connections, so nobody is blamed.
    pub fn detect_offline(&mut self, timeout: Duration, now: Instant) {
        let operators = 0..self.last_arrivals.len();
        self.offline_operators =
            operators.filter(|operator| now > self.last_arrivals[*operator] + timeout).collect();
        if 2 * self.offline_operators.len() >= self.last_arrivals.len() {
            self.offline_operators.clear();
        }
    }

    pub fn list_offline(&self) -> impl Iterator<Item = usize> {
        self.offline_operators.iter().copied()
    }

    pub fn is_offline(&self, operator: usize) -> bool {
        self.offline_operators.contains(&operator)
    }
}
