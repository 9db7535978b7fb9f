//! For how long this node suspects a leader whose term failed.

/// The penalty doubles with each further failure.
const MIN_PENALTY_TURNS: u64 = 4;
/// A failure is also forgotten this long after its penalty has ended. So in the long run, a faulty
/// leader fails at most one term in this many turns.
pub const MAX_PENALTY_TURNS: u64 = 32;

#[derive(Clone, Copy, Debug)]
struct Penalty {
    operator: usize,
    failed_term: u64,
    turn_count: u64,
    end_term: u64,
}

#[derive(Debug)]
pub struct Penalties {
    operator_count: u64,
    /// The one that ends last comes first.
    entries: Vec<Penalty>,
}

impl Penalties {
    pub fn new(operator_count: usize) -> Self {
        Self { operator_count: operator_count as u64, entries: Vec::new() }
    }

    pub fn record_failure(&mut self, operator: usize, term: u64) {
        let previous = self.list_remembered(term).find(|entry| entry.operator == operator);
        if previous.is_some_and(|entry| entry.failed_term == term) {
            return;
        }
        let turn_count =
            previous.map_or(MIN_PENALTY_TURNS, |entry| MAX_PENALTY_TURNS.min(2 * entry.turn_count));
        let end_term = term + turn_count * self.operator_count;
        self.entries.retain(|entry| entry.operator != operator);
        let index = self.entries.partition_point(|entry| entry.end_term >= end_term);
        self.entries.insert(index, Penalty { operator, failed_term: term, turn_count, end_term });
    }

    /// Lists the operators whose penalty lasts beyond `term`, the longest first.
    pub fn list_penalized(&self, term: u64) -> impl Iterator<Item = usize> {
        self.entries.iter().filter(move |entry| term < entry.end_term).map(|entry| entry.operator)
    }

    /// Lists the operators whose failure is not forgotten in `term`, in the same order.
    pub fn list_failed(&self, term: u64) -> impl Iterator<Item = usize> {
        self.list_remembered(term).map(|entry| entry.operator)
    }

    fn list_remembered(&self, term: u64) -> impl Iterator<Item = &Penalty> {
        let memory_terms = MAX_PENALTY_TURNS * self.operator_count;
        self.entries.iter().filter(move |entry| term < entry.end_term + memory_terms)
    }
}
