//! Keys are predictable, so an attacker can search for account keys that lengthen their paths.

use std::collections::BTreeSet;

use tovana_prover::State;
use tovana_state::{Store, Tree};

use crate::fixture::Fixture;

/// 2^80 hashes match this many bits of a given key with probability 2^-16.
const SHARED_BITS: usize = 96;

/// Repeats a step after every key that exists before or after it has been moved to that depth.
pub fn deepen_step(fixture: &Fixture, [before, after]: &[State; 2]) -> [State; 2] {
    let mut state = before.clone();
    insert_neighbours(&mut state.settlement.ledger, &after.settlement.ledger);
    insert_neighbours(&mut state.settlement.records, &after.settlement.records);
    fixture.run_step(state)
}

fn insert_neighbours(tree: &mut Tree, later: &Tree) {
    let keys: BTreeSet<_> = tree.iter().chain(later.iter()).map(|(key, _)| key).collect();
    for key in keys {
        // With two neighbours, the path is as long while the key itself is absent.
        for mask in [0x80, 0x40] {
            let mut neighbour = key;
            neighbour.0[SHARED_BITS / 8] ^= mask;
            tree.set(neighbour, &[]);
        }
    }
}
