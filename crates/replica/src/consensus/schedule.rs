//! Who leads each term.
//!
//! Every operator owns one term of each turn, in an order that the epoch fixes. The other operators
//! take the terms of an excluded one in turn.
//!
//! The engine gets its leaders from the [`Exclusions`] of the newest final block, and each answer
//! stays fixed. A node that sees a change become final too late has another leader than its peers
//! for some terms. That costs a timeout, and nothing else: safety does not depend on the leader, and
//! a block gets votes only if its own exclusions name its leader. Any two lists leave more than a
//! third of the terms to their owners, so one of those terms finalizes a block, which ends the
//! disagreement.

use std::collections::BTreeMap;

use super::exclusions::Exclusions;

/// After this many turns without a final block, all terms return to their owners. Nodes that were
/// restored from different backups could otherwise disagree on every term.
const EXPIRY_TURNS: u64 = 2;
/// More than the engine, the broadcast and the detection of duplicates look back.
const RETAINED_TERMS: u64 = 32;

#[derive(Debug)]
pub struct Schedule {
    /// The owner of each term of a turn.
    owners: Vec<usize>,
    /// The term and the list of the newest final block whose body this node has seen.
    final_term: u64,
    final_exclusions: Exclusions,
    /// The leaders that the engine was given, by term.
    elected: BTreeMap<u64, usize>,
}

impl Schedule {
    pub fn new(owners: Vec<usize>) -> Self {
        Self {
            owners,
            final_term: 0,
            final_exclusions: Exclusions::default(),
            elected: BTreeMap::new(),
        }
    }

    pub fn count_operators(&self) -> usize {
        self.owners.len()
    }

    pub fn get_final_exclusions(&self) -> &Exclusions {
        &self.final_exclusions
    }

    /// Blocks must come in the order of their views.
    pub fn record_final_block(&mut self, term: u64, exclusions: &Exclusions) {
        self.final_term = term;
        self.final_exclusions.clone_from(exclusions);
        self.elected.retain(|elected_term, _| *elected_term + RETAINED_TERMS >= term);
    }

    /// Returns the leader of `term`, and the same one on every later call.
    pub fn elect_leader(&mut self, term: u64) -> usize {
        let leader = self.get_leader(term);
        *self.elected.entry(term).or_insert(leader)
    }

    /// Returns the leader that [`Self::elect_leader`] would return now.
    pub fn get_leader(&self, term: u64) -> usize {
        let is_expired = term > self.final_term + EXPIRY_TURNS * self.owners.len() as u64;
        let exclusions = if is_expired { &Exclusions::default() } else { &self.final_exclusions };
        self.elected.get(&term).copied().unwrap_or_else(|| self.derive_leader(term, exclusions))
    }

    /// Returns the leader of `term` on a branch with `exclusions`.
    pub fn derive_leader(&self, term: u64, exclusions: &Exclusions) -> usize {
        let (count, excluded) = (self.owners.len() as u64, exclusions.list_excluded(term));
        let (turn, position) = ((term / count) as usize, (term % count) as usize);
        let owner = self.owners[position];
        if !excluded.contains(owner) {
            return owner;
        }
        let mut substitutes = self.owners.clone();
        substitutes.retain(|operator| !excluded.contains(*operator));
        // Only a faulty quorum can finalize a list that excludes everyone.
        (turn + position).checked_rem(substitutes.len()).map_or(owner, |index| substitutes[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exclude<const N: usize>(operators: [usize; N]) -> Exclusions {
        Exclusions::default().build_child(0, operators.into_iter().collect(), 7)
    }

    #[test]
    fn the_others_keep_their_terms_and_share_those_of_the_excluded_equally() {
        let (schedule, exclusions) = (Schedule::new((0..7).rev().collect()), exclude([1, 2]));
        let mut term_counts = [0; 7];
        for term in 7..7 * 6 {
            let (leader, owner) =
                (schedule.derive_leader(term, &exclusions), schedule.get_leader(term));
            assert!(leader == owner || [1, 2].contains(&owner));
            term_counts[leader] += 1;
        }
        assert_eq!(term_counts, [7, 0, 0, 7, 7, 7, 7]);
    }

    #[test]
    fn an_elected_leader_stays_and_exclusions_expire_without_final_blocks() {
        let mut schedule = Schedule::new((0..7).collect());
        assert_eq!(schedule.elect_leader(4), 4);
        schedule.record_final_block(1, &exclude([4]));
        let is_owner_elected = [4, 11, 18].map(|term| schedule.elect_leader(term) == 4);
        assert_eq!(is_owner_elected, [true, false, true]);
    }
}
