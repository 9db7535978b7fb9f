//! Valid transactions that lost a conflict, kept in case that conflict disappears.
//!
//! Without them, an attacker could keep a transaction out of every block at the price of one slot:
//! replace it, then replace the replacement with a transaction that no longer conflicts.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use bitcoin::Txid;

use super::candidate::Candidate;

const MAX_STANDBY_TRANSACTIONS: usize = 100_000;
const MAX_STANDBY_BYTES: usize = 256 << 20;
/// Senders rebroadcast after every block, so this only has to cover their lag.
const RETENTION_BLOCKS: u32 = 3;

#[derive(Default)]
pub(super) struct Standby {
    /// Each with the tip height at which it lost.
    entries: HashMap<Txid, (Candidate, u32)>,
    byte_count: usize,
}

impl Standby {
    pub fn insert(&mut self, candidate: Candidate, tip_height: u32) {
        if self.entries.len() < MAX_STANDBY_TRANSACTIONS && self.byte_count < MAX_STANDBY_BYTES {
            self.byte_count += candidate.byte_count;
            let previous = self.entries.insert(candidate.txid, (candidate, tip_height));
            self.byte_count -= previous.map_or(0, |(candidate, _)| candidate.byte_count);
        }
    }

    pub fn remove_expired(&mut self, tip_height: u32) {
        self.entries.retain(|_, (_, height)| tip_height < *height + RETENTION_BLOCKS);
        self.byte_count = self.entries.values().map(|(candidate, _)| candidate.byte_count).sum();
    }

    /// Returns the transactions that may end a package, highest fee first. A parent that pays
    /// nothing returns only with a child.
    pub fn list_package_ends(&self) -> Vec<Txid> {
        let candidates = || self.entries.values().map(|(candidate, _)| candidate);
        let parents: HashSet<_> = candidates().flat_map(|candidate| &candidate.parents).collect();
        let mut ends: Vec<_> =
            candidates().filter(|end| end.fee > 0 || !parents.contains(&end.txid)).collect();
        ends.sort_unstable_by_key(|end| (Reverse(end.fee), end.txid));
        ends.iter().map(|end| end.txid).collect()
    }

    /// Returns `end` and its ancestors on standby that are not `is_known`, parents first.
    pub fn build_package(&self, end: Txid, is_known: impl Fn(&Txid) -> bool) -> Vec<Candidate> {
        let (mut package, mut visited, mut stack) =
            (Vec::new(), HashSet::new(), vec![(end, false)]);
        while let Some((txid, are_parents_added)) = stack.pop() {
            let Some((candidate, _)) = self.entries.get(&txid) else { continue };
            if are_parents_added {
                package.push(candidate.clone());
            } else if visited.len() < crate::MAX_PACKAGE_TRANSACTIONS
                && !is_known(&txid)
                && visited.insert(txid)
            {
                stack.push((txid, true));
                let inputs = candidate.transaction.input.iter().rev();
                stack.extend(inputs.map(|input| (input.previous_output.txid, false)));
            }
        }
        package
    }
}
