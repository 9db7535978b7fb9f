//! Which operators are offline: dead, cut off, or catching up without voting. And which say that
//! they lag, so that their terms would start late.

use std::collections::BTreeSet;
use std::time::Duration;

use super::OperatorSet;
use crate::runtime::Instant;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(700);
/// Applies while a term fails, and in the next one. Operators often fail together, and each further
/// dead leader would otherwise add the rest of [`HEARTBEAT_TIMEOUT`] to the same pause.
pub const SHORT_HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub struct Heartbeats {
    last_arrivals: Vec<Option<Instant>>,
    /// The operators that have had a connection to this node at some time.
    once_connected: BTreeSet<usize>,
    offline_operators: Vec<usize>,
    lagging_operators: BTreeSet<usize>,
}

impl Heartbeats {
    pub fn new(operator_count: usize, now: Instant) -> Self {
        Self {
            last_arrivals: vec![Some(now); operator_count],
            once_connected: BTreeSet::new(),
            offline_operators: Vec::new(),
            lagging_operators: BTreeSet::new(),
        }
    }

    pub fn record_arrival(&mut self, operator: usize, now: Instant) {
        self.last_arrivals[operator] = Some(now);
    }

    pub fn forget_arrival(&mut self, operator: usize) {
        self.last_arrivals[operator] = None;
    }

    /// An operator whose connection has closed is offline until its next heartbeat. The kernel closes
    /// the connections of a process that exits, so this detects a crash without a timeout.
    pub fn record_connections(&mut self, connected: OperatorSet) {
        self.once_connected.extend(connected.list_members());
        for &operator in self.once_connected.iter().filter(|it| !connected.contains(**it)) {
            self.last_arrivals[operator] = None;
        }
    }

    /// If half seem offline, the fault is in this node or its connections, so nobody is blamed.
    pub fn detect_offline(&mut self, timeout: Duration, now: Instant) {
        let operators = 0..self.last_arrivals.len();
        self.offline_operators = operators
            .filter(|operator| {
                self.last_arrivals[*operator].is_none_or(|time| now > time + timeout)
            })
            .collect();
        if 2 * self.offline_operators.len() >= self.last_arrivals.len() {
            self.offline_operators.clear();
        }
    }

    pub fn set_lagging(&mut self, operator: usize, is_lagging: bool) {
        self.lagging_operators.remove(&operator);
        self.lagging_operators.extend(is_lagging.then_some(operator));
    }

    /// Lists the offline operators, and then the lagging ones. If those make half of all, the load
    /// is too high for most, and the lagging ones are left out.
    pub fn list_unready(&self) -> impl Iterator<Item = usize> {
        let lagging = self.lagging_operators.iter().filter(|operator| !self.is_offline(**operator));
        let unready_count = self.offline_operators.len() + lagging.clone().count();
        let lagging = lagging.filter(move |_| 2 * unready_count < self.last_arrivals.len());
        self.offline_operators.iter().chain(lagging).copied()
    }

    pub fn is_offline(&self, operator: usize) -> bool {
        self.offline_operators.contains(&operator)
    }
}
