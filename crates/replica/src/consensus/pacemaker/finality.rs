//! How long a quorum takes to finalize a block that it has notarized.
//!
//! Every member of that quorum has the block by then, so this time measures the voters and the
//! network, and not the leader. Another leader would not shorten it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::runtime::Instant;

/// The estimate is the median of this many terms, so that one heavy block or one stall does not move it.
const SAMPLED_TERMS: usize = 5;

#[derive(Debug, Default)]
pub struct Finality {
    /// When each view above the last final one was notarized.
    notarization_times: BTreeMap<u64, Instant>,
    final_view: u64,
    /// The views and terms of the notarized blocks with operations that may still become final.
    pending_terms: BTreeMap<u64, u64>,
    /// The longest delay of each recent term, oldest first.
    samples: VecDeque<(u64, Duration)>,
    delay: Duration,
}

impl Finality {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn get_final_view(&self) -> u64 {
        self.final_view
    }

    /// Returns the term of the oldest block with operations that waits for the voters.
    pub fn find_pending_term(&self) -> Option<u64> {
        self.pending_terms.values().next().copied()
    }

    /// Whether the block of `view` has waited for the voters since a time that `is_early`.
    pub fn has_pending_since(&self, view: u64, is_early: impl Fn(Instant) -> bool) -> bool {
        self.pending_terms.contains_key(&view)
            && self.notarization_times.get(&view).copied().is_some_and(is_early)
    }

    pub fn record_notarization(&mut self, view: u64, term: u64, is_pending: bool, now: Instant) {
        if view > self.final_view {
            self.notarization_times.insert(view, now);
            self.pending_terms.extend(is_pending.then_some((view, term)));
        }
    }

    /// The votes to nullify may keep the earlier blocks from becoming final by themselves.
    pub fn record_nullification(&mut self) {
        self.pending_terms.clear();
    }

    /// Returns whether a pending block has become final.
    pub fn record_finalization(&mut self, view: u64, term: u64, now: Instant) -> bool {
        if let Some(time) = self.notarization_times.get(&view) {
            self.record_sample(term, now - *time);
        }
        let pending_count = self.pending_terms.len();
        self.final_view = self.final_view.max(view);
        self.notarization_times.retain(|notarized, _| *notarized > view);
        self.pending_terms.retain(|pending, _| *pending > view);
        self.pending_terms.len() < pending_count
    }

    fn record_sample(&mut self, term: u64, delay: Duration) {
        match self.samples.back_mut() {
            Some((last_term, longest)) if *last_term == term => *longest = delay.max(*longest),
            _ => self.samples.push_back((term, delay)),
        }
        self.samples.drain(..self.samples.len().saturating_sub(SAMPLED_TERMS));
        let mut delays = Vec::from_iter(self.samples.iter().map(|(_, delay)| *delay));
        delays.sort_unstable();
        self.delay = delays.into_iter().rev().nth(SAMPLED_TERMS / 2).unwrap_or_default();
    }
}
