//! Chooses packages that do not conflict, by fee rate alone.
//!
//! The result depends on the set of transactions, not on which of them replaced which. So a conflict
//! that does not confirm cannot keep a package out of a block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};

use bitcoin::OutPoint;

use super::chain::list_spent_outpoints;
use super::mempool::{Entry, EntryId};

/// The priority of the package that ends with an entry: highest rate first, then oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub fee_rate: u64,
    id: Reverse<EntryId>,
}

impl Rank {
    pub fn new(fee_rate: u64, id: EntryId) -> Self {
        Self { fee_rate, id: Reverse(id) }
    }

    pub fn get_id(self) -> EntryId {
        self.id.0
    }
}

/// The entries that conflict with a chosen one.
pub(super) struct Conflicts {
    spenders: HashMap<OutPoint, Vec<EntryId>>,
    ids: HashSet<EntryId>,
}

impl Conflicts {
    pub fn new(entries: &BTreeMap<EntryId, Entry>) -> Self {
        let mut spenders: HashMap<_, Vec<_>> = HashMap::with_capacity(entries.len());
        for (id, entry) in entries {
            for outpoint in list_spent_outpoints(&entry.candidate.transaction) {
                spenders.entry(outpoint).or_default().push(*id);
            }
        }
        Self { spenders, ids: HashSet::new() }
    }

    pub fn contains(&self, id: &EntryId) -> bool {
        self.ids.contains(id)
    }

    pub fn spend_inputs(&mut self, chosen: &Entry) {
        for outpoint in list_spent_outpoints(&chosen.candidate.transaction) {
            self.ids
                .extend(self.spenders[&outpoint].iter().filter(|id| **id != chosen.rank.get_id()));
        }
    }
}

/// A child pays for its parents, but a parent's fee does not buy a slot for its child.
pub(super) fn compute_fee_rate(entries: &BTreeMap<EntryId, Entry>, package: &[EntryId]) -> u64 {
    let fees = || package.iter().map(|id| entries[id].candidate.fee);
    let mean_fee = fees().fold(0, u64::saturating_add) / package.len().max(1) as u64;
    fees().next_back().unwrap_or(0).min(mean_fee)
}

/// Returns the packages that fill `slot_count` slots, best first.
///
/// The time is linear in the inputs and package lengths of `entries`, up to a logarithm.
pub(super) fn select_packages(entries: &BTreeMap<EntryId, Entry>, slot_count: usize) -> Vec<Rank> {
    let mut conflicts = Conflicts::new(entries);
    let mut queue: BinaryHeap<_> = entries.values().map(|entry| entry.rank).collect();
    let (mut packages, mut selected) = (Vec::new(), HashSet::new());
    while selected.len() < slot_count
        && let Some(rank) = queue.pop()
    {
        let entry = &entries[&rank.get_id()];
        let mut members = entry.package.clone();
        members.retain(|id| !selected.contains(id));
        if !(1..=slot_count - selected.len()).contains(&members.len())
            || members.iter().any(|id| conflicts.contains(id))
        {
            continue;
        }
        // The fee of an ancestor that already has a slot does not count a second time.
        let fee_rate = compute_fee_rate(entries, &members);
        if fee_rate < rank.fee_rate {
            // A second reduction goes to the lower bound, so no package is evaluated a fourth time.
            let min_fee_rate = entry.candidate.fee / members.len() as u64;
            let fee_rate = if rank == entry.rank { fee_rate } else { min_fee_rate };
            queue.push(Rank { fee_rate, ..rank });
            continue;
        }
        for id in members {
            conflicts.spend_inputs(&entries[&id]);
            selected.insert(id);
        }
        packages.push(rank);
    }
    packages
}
