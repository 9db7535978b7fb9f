//! Bounds the work that one peer's failing operations cause.
//!
//! An honest peer forwards no forgery. It may forward an operation that fails here, because the two
//! nodes' states differ by a block or two.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tovana_protocol::Address;

use crate::runtime::Instant;

const FORGERY_PENALTY: Duration = Duration::from_secs(10);
const WINDOW: Duration = Duration::from_secs(1);
const MAX_FAILED_WEIGHT_PER_WINDOW: usize = 512;

#[derive(Default)]
struct Budget {
    ignored_until: Option<Instant>,
    window_end: Option<Instant>,
    failed_weight: usize,
}

/// Only authenticated members have an entry.
#[derive(Default)]
pub struct PeerBudgets(Mutex<HashMap<Address, Budget>>);

impl PeerBudgets {
    /// Whether all that `peer` sends is dropped unread.
    pub fn is_ignored(&self, peer: &Address, now: Instant) -> bool {
        self.0.lock().get(peer).is_some_and(|budget| budget.ignored_until > Some(now))
    }

    /// Whether this node may execute another operation of `peer` that could fail.
    pub fn allows_failure(&self, peer: &Address, now: Instant) -> bool {
        self.0.lock().get(peer).is_none_or(|budget| {
            let is_spent = budget.window_end > Some(now)
                && budget.failed_weight >= MAX_FAILED_WEIGHT_PER_WINDOW;
            !is_spent && budget.ignored_until <= Some(now)
        })
    }

    pub fn record_failure(&self, peer: Address, weight: usize, now: Instant) {
        let mut budgets = self.0.lock();
        let budget = budgets.entry(peer).or_default();
        if budget.window_end <= Some(now) {
            (budget.window_end, budget.failed_weight) = (Some(now + WINDOW), 0);
        }
        budget.failed_weight += weight;
    }

    pub fn record_forgery(&self, peer: Address, now: Instant) {
        let previous =
            self.0.lock().entry(peer).or_default().ignored_until.replace(now + FORGERY_PENALTY);
        if previous <= Some(now) {
            tracing::warn!(%peer, "ignoring the operations of a peer that forwarded a forgery");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_spends_only_its_own_budget_and_regains_it() {
        let (budgets, now) = (PeerBudgets::default(), Instant::now());
        let peers = [0, 1, 2].map(|byte| Address([byte; 32]));
        budgets.record_failure(peers[0], MAX_FAILED_WEIGHT_PER_WINDOW - 1, now);
        budgets.record_failure(peers[1], MAX_FAILED_WEIGHT_PER_WINDOW, now);
        budgets.record_forgery(peers[2], now);
        let list_allowed = |time| peers.map(|peer| budgets.allows_failure(&peer, time));
        assert_eq!(peers.map(|peer| budgets.is_ignored(&peer, now)), [false, false, true]);
        assert_eq!(list_allowed(now), [true, false, false]);
        assert_eq!(list_allowed(now + WINDOW), [true, true, false]);
        assert_eq!(list_allowed(now + FORGERY_PENALTY), [true; 3]);
    }
}
