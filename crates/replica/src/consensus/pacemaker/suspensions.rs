//! Which leaders are skipped at once, because their last term failed.
//!
//! A suspended leader gets a trial in every 4th turn, then every 8th, then every 16th. The trial
//! turns depend only on its position in the order. So nodes that disagree on its record still agree
//! on some trials, and faulty leaders that follow each other are not tried in the same turn.

use std::collections::VecDeque;

const MIN_TRIAL_PERIOD: u64 = 4;
const MAX_TRIAL_PERIOD: u64 = 16;

#[derive(Clone, Copy, Debug)]
struct Suspension {
    /// The leader's next trial. It also leads the terms that differ by whole turns.
    end_term: u64,
    period: u64,
}

#[derive(Debug)]
pub struct Suspensions {
    operator_count: u64,
    /// Oldest first. An entry stays until its leader completes a term.
    entries: VecDeque<Suspension>,
}

impl Suspensions {
    pub fn new(operator_count: u64) -> Self {
        Self { operator_count, entries: VecDeque::new() }
    }

    pub fn is_suspended(&self, term: u64) -> bool {
        self.find_index(term).is_some_and(|index| term < self.entries[index].end_term)
    }

    pub fn has_failed(&self, term: u64) -> bool {
        self.find_index(term).is_some()
    }

    /// Fewer than half are suspended, so the oldest entry may make room. A limit of a third would
    /// let one honest leader's failure release each faulty leader just before its turn.
    pub fn record_failure(&mut self, term: u64) {
        let period = self
            .remove_entry(term)
            .map_or(MIN_TRIAL_PERIOD, |entry| MAX_TRIAL_PERIOD.min(2 * entry.period));
        let (turn, position) = (term / self.operator_count, term % self.operator_count);
        // A node that skipped the trial which all others hold could fail it, and so on forever.
        let common_trial = (turn + 1 + position).next_multiple_of(MAX_TRIAL_PERIOD);
        let trial_turn =
            (turn + 2 + position).next_multiple_of(period).min(common_trial) - position;
        let end_term = trial_turn * self.operator_count + position;
        self.entries.push_back(Suspension { end_term, period });
        if self.entries.len() as u64 > (self.operator_count - 1) / 2 {
            self.entries.pop_front();
        }
    }

    pub fn record_success(&mut self, term: u64) {
        self.remove_entry(term);
    }

    /// Gives the leaders that have failed only once a trial in their next turn.
    pub fn lift_first_suspensions(&mut self) {
        for entry in self.entries.iter_mut().filter(|entry| entry.period == MIN_TRIAL_PERIOD) {
            entry.end_term %= self.operator_count;
        }
    }

    fn remove_entry(&mut self, term: u64) -> Option<Suspension> {
        self.entries.remove(self.find_index(term)?)
    }

    fn find_index(&self, term: u64) -> Option<usize> {
        let is_same_leader =
            |entry: &Suspension| entry.end_term.abs_diff(term).is_multiple_of(self.operator_count);
        self.entries.iter().position(is_same_leader)
    }
}
