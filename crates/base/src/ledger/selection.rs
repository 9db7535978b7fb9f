//! Chooses packages that do not conflict, by fee rate alone.
//!
//! The result depends on the set of transactions, not on which of them replaced which. So a conflict
//! that does not confirm cannot keep a package out of a block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};
use std::convert::Infallible;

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

/// An entry of a package, and its fee.
pub(super) type Member = (EntryId, u64);

/// Returns the package that ends with `id`, parents first.
pub(super) fn list_members(entries: &BTreeMap<EntryId, Entry>, id: EntryId) -> Vec<Member> {
    entries[&id].package.iter().map(|id| (*id, entries[id].candidate.fee)).collect()
}

/// A child pays for its parents, but a parent's fee does not buy a slot for its child.
pub(super) fn compute_fee_rate(members: &[Member]) -> u64 {
    let fees = || members.iter().map(|(_, fee)| *fee);
    let mean_fee = fees().fold(0, u64::saturating_add) / members.len().max(1) as u64;
    fees().next_back().unwrap_or(0).min(mean_fee)
}

/// The ancestors and conflicts of the entries, in memory or on disk.
pub(super) trait PackageGraph {
    type Error;

    /// Returns the package that ends with `id`, parents first.
    fn list_members(&self, id: EntryId) -> Result<Vec<Member>, Self::Error>;
    /// Whether a selected entry spends an input of the unselected entry `id`.
    fn is_conflicted(&self, id: EntryId) -> Result<bool, Self::Error>;
    fn spend_inputs(&mut self, id: EntryId) -> Result<(), Self::Error>;
}

struct MemoryGraph<'a> {
    entries: &'a BTreeMap<EntryId, Entry>,
    conflicts: Conflicts,
}

impl PackageGraph for MemoryGraph<'_> {
    type Error = Infallible;

    fn list_members(&self, id: EntryId) -> Result<Vec<Member>, Infallible> {
        Ok(list_members(self.entries, id))
    }

    fn is_conflicted(&self, id: EntryId) -> Result<bool, Infallible> {
        Ok(self.conflicts.contains(&id))
    }

    fn spend_inputs(&mut self, id: EntryId) -> Result<(), Infallible> {
        self.conflicts.spend_inputs(&self.entries[&id]);
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Selection {
    /// Best first.
    pub packages: Vec<Rank>,
    /// The distinct entries of `packages`, parents first.
    pub ids: Vec<EntryId>,
}

/// Returns the packages of `entries` that fill `slot_count` slots.
pub(super) fn select_packages(entries: &BTreeMap<EntryId, Entry>, slot_count: usize) -> Selection {
    let mut graph = MemoryGraph { entries, conflicts: Conflicts::new(entries) };
    let mut queue: BinaryHeap<_> = entries.values().map(|entry| entry.rank).collect();
    let ranks = std::iter::from_fn(|| queue.pop().map(Ok));
    let Ok(selection) = select_from_graph(&mut graph, ranks, slot_count);
    selection
}

/// Returns the packages that fill `slot_count` slots. `ranks` lists every entry, best first.
///
/// The time is linear in the inputs and package lengths of `graph`, up to a logarithm.
pub(super) fn select_from_graph<G: PackageGraph>(
    graph: &mut G,
    mut ranks: impl Iterator<Item = Result<Rank, G::Error>>,
    slot_count: usize,
) -> Result<Selection, G::Error> {
    // Holds the next of `ranks`, and the ranks that were reduced.
    let mut queue = BinaryHeap::new();
    let mut read_rank = || Ok(ranks.next().transpose()?.map(|rank| (rank, false)));
    queue.extend(read_rank()?);
    let (mut selection, mut selected) = (Selection::default(), HashSet::new());
    'packages: while selected.len() < slot_count
        && let Some((rank, is_reduced)) = queue.pop()
    {
        if !is_reduced {
            queue.extend(read_rank()?);
        }
        let mut members = graph.list_members(rank.get_id())?;
        members.retain(|(id, _)| !selected.contains(id));
        let Some(&(_, own_fee)) = members.last() else { continue };
        if members.len() > slot_count - selected.len() {
            continue;
        }
        for (id, _) in &members {
            if graph.is_conflicted(*id)? {
                continue 'packages;
            }
        }
        // The fee of an ancestor that already has a slot does not count a second time.
        let fee_rate = compute_fee_rate(&members);
        if fee_rate < rank.fee_rate {
            // A second reduction goes to the lower bound, so no package is evaluated a fourth time.
            let fee_rate = if is_reduced { own_fee / members.len() as u64 } else { fee_rate };
            queue.push((Rank { fee_rate, ..rank }, true));
            continue;
        }
        for (id, _) in members {
            graph.spend_inputs(id)?;
            selected.insert(id);
            selection.ids.push(id);
        }
        selection.packages.push(rank);
    }
    Ok(selection)
}
