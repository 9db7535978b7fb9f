//! Replayed states, shared by all games and bounded in memory.
//!
//! Opponents choose the positions, and there may be a hundred games. Each state is charged for the
//! nodes that it does not share with the one before it, so the sum is an upper bound.

use std::collections::BTreeMap;
use std::ops::Bound;

use tovana_state::Tree;

use crate::{Position, State};

const MAX_ENTRY_COUNT: usize = 1_024;
/// More than `game_timeout`. A game replays its disputed height many rounds before it reads it.
pub(crate) const MAX_IDLE_HEIGHTS: u32 = 2_048;

pub(crate) struct StateCache {
    entries: BTreeMap<Position, Entry>,
    max_byte_count: usize,
    use_count: u64,
    idle_height_count: u32,
}

struct Entry {
    state: State,
    byte_count: usize,
    last_use: u64,
}

impl StateCache {
    pub fn new(max_byte_count: usize) -> Self {
        Self { entries: BTreeMap::new(), max_byte_count, use_count: 0, idle_height_count: 0 }
    }

    /// Notes that a base height has passed, and frees all states once no game has read any for long.
    pub fn count_height(&mut self) {
        self.idle_height_count += 1;
        if self.idle_height_count > MAX_IDLE_HEIGHTS {
            *self = Self::new(self.max_byte_count);
        }
    }

    /// Returns the last state at or before `target`.
    pub fn find_nearest(&mut self, target: Position) -> Option<State> {
        self.idle_height_count = 0;
        let (_, entry) = self.entries.range_mut(..=target).next_back()?;
        self.use_count += 1;
        entry.last_use = self.use_count;
        Some(entry.state.clone())
    }

    /// Evicts the least recently used states, but keeps the newest one whatever its size.
    pub fn insert(&mut self, state: State) {
        let position = state.get_position();
        self.use_count += 1;
        self.entries.insert(position, Entry { state, byte_count: 0, last_use: self.use_count });
        self.measure_first_entry(Bound::Included(position));
        self.measure_first_entry(Bound::Excluded(position));
        while self.is_over_limit()
            && let Some((&oldest, _)) = self.entries.iter().min_by_key(|(_, entry)| entry.last_use)
            && oldest != position
        {
            self.entries.remove(&oldest);
            self.measure_first_entry(Bound::Excluded(oldest));
        }
    }

    fn is_over_limit(&self) -> bool {
        let byte_count: usize = self.entries.values().map(|entry| entry.byte_count).sum();
        byte_count > self.max_byte_count || self.entries.len() > MAX_ENTRY_COUNT
    }

    /// Updates the charge of the first entry from `start` on.
    fn measure_first_entry(&mut self, start: Bound<Position>) {
        let Some((&position, entry)) = self.entries.range((start, Bound::Unbounded)).next() else {
            return;
        };
        let empty = Tree::default();
        let previous =
            self.entries.range(..position).next_back().map(|(_, entry)| &entry.state.settlement);
        let [ledger, records] =
            previous.map_or([&empty; 2], |previous| [&previous.ledger, &previous.records]);
        let own = &entry.state.settlement;
        let byte_count =
            own.ledger.count_unshared_bytes(ledger) + own.records.count_unshared_bytes(records);
        self.entries.entry(position).and_modify(|entry| entry.byte_count = byte_count);
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{BaseHeight, Digest, Domain, Era, Parameters};
    use tovana_settlement::Cursor;
    use tovana_state::Store;

    use super::*;

    /// Returns states at heights 1 to 8, each of which rewrites `write_count` entries of 10,000.
    fn build_states(write_count: u32) -> Vec<State> {
        let network = TestNetwork::start(Era::NEWEST);
        let mut state = State::from_genesis(&network.genesis, network.state);
        let finished = borsh::to_vec(&state.settlement.cursor).unwrap();
        let build_next = |height: u32| {
            for index in 0..if height == 1 { 10_000 } else { write_count } {
                state.settlement.ledger.put(Digest::hash_value(Domain::StateKey, &index), &height);
            }
            let encoded = [&height.to_le_bytes(), &finished[4..]].concat();
            state.settlement.cursor = borsh::from_slice::<Cursor>(&encoded).unwrap();
            state.clone()
        };
        (1..=8).map(build_next).collect()
    }

    #[test]
    fn a_state_outlasts_a_game_that_does_not_read_it() {
        let mut cache = StateCache::new(2_000_000);
        cache.insert(build_states(5).remove(0));
        (0..Parameters::default().game_timeout).for_each(|_| cache.count_height());
        assert_eq!(cache.entries.len(), 1);
    }

    #[test]
    fn only_unshared_nodes_count_against_the_limit() {
        for (write_count, expected) in [(5, 8), (10_000, 2)] {
            let states = build_states(write_count);
            let state_bytes = states[0].settlement.ledger.count_unshared_bytes(&Tree::default());
            // States that differ in every value still share their keys, which are half of the bytes.
            let mut cache = StateCache::new(state_bytes * 7 / 4);
            states.into_iter().for_each(|state| cache.insert(state));
            assert_eq!(cache.entries.len(), expected, "{write_count} writes a state");
            let nearest = cache.find_nearest(Position { height: BaseHeight(8), step_count: 1 });
            assert_eq!(nearest.unwrap().get_height(), BaseHeight(7));
            (0..=MAX_IDLE_HEIGHTS).for_each(|_| cache.count_height());
            assert!(cache.entries.is_empty());
        }
    }
}
