//! Every unconfirmed transaction that is valid in the next block, conflicting ones included.
//!
//! The *active* entries have no conflicts among them, and are what wallets see as the mempool. The
//! others are on *standby*. Block selection makes no distinction between the two.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::OnceLock;

use bitcoin::{OutPoint, Txid};

use super::candidate::Candidate;
use super::chain::list_spent_outpoints;
use super::eviction::rank_for_retention;
use super::selection::{Rank, compute_fee_rate, list_members, select_packages};
use super::spill::Spill;
use crate::{
    BLOCK_SLOT_COUNT, FeeBand, FeeMarket, MAX_PACKAGE_TRANSACTIONS, RejectReason, Rejection,
};

/// Besides its size, an entry counts these toward the capacity, which therefore also bounds the work
/// of one eviction.
const ENTRY_BYTES: usize = 4_096;
const INPUT_BYTES: usize = 512;
const ANCESTOR_BYTES: usize = 128;
/// Senders rebroadcast after every block, so this only has to cover their lag.
const STANDBY_BLOCKS: u32 = 3;

/// The order of admission. A parent's is below its children's.
pub(crate) type EntryId = u64;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub candidate: Candidate,
    /// Its unconfirmed ancestors, parents first, and then itself.
    pub(super) package: Vec<EntryId>,
    pub(super) rank: Rank,
    /// The best rate of a package that has activated it since the last block.
    replacement_rate: u64,
    /// The consecutive blocks that were mined while it was on standby.
    standby_block_count: u32,
}

impl Entry {
    pub(super) fn count_bytes(&self) -> usize {
        self.candidate.byte_count
            + ENTRY_BYTES
            + INPUT_BYTES * self.candidate.spent.len()
            + ANCESTOR_BYTES * (self.package.len() - 1)
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    entries: BTreeMap<EntryId, Entry>,
    ids: HashMap<Txid, EntryId>,
    next_id: EntryId,
    byte_count: usize,
    active: BTreeSet<Rank>,
    /// The inputs of the active entries.
    spenders: BTreeMap<OutPoint, EntryId>,
    /// Every node asks for it after each block, so it is computed once per change.
    fee_bands: OnceLock<Vec<FeeBand>>,
    /// Exists from the first eviction until the next block.
    spill: Option<Spill>,
}

fn log_spill_error(error: &redb::Error) {
    tracing::error!(%error, "the mempool spill file failed; the next block omits evicted packages");
}

impl Mempool {
    pub fn get_active(&self, txid: &Txid) -> Option<&Candidate> {
        let id = self.ids.get(txid).filter(|id| self.is_active(**id))?;
        Some(&self.entries[id].candidate)
    }

    pub fn get_active_or_standby(&self, txid: &Txid) -> Option<&Candidate> {
        self.ids.get(txid).map(|id| &self.entries[id].candidate)
    }

    /// Returns the active transaction that spends `outpoint`.
    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).map(|id| self.entries[id].candidate.txid)
    }

    /// Iterates newest first.
    pub fn list_active(&self) -> impl Iterator<Item = &Candidate> {
        let entries = self.entries.values().rev();
        entries.filter(|entry| self.active.contains(&entry.rank)).map(|entry| &entry.candidate)
    }

    fn is_active(&self, id: EntryId) -> bool {
        self.active.contains(&self.entries[&id].rank)
    }

    /// Puts all of `candidates`, which are listed parents first, on standby. An error changes nothing.
    /// Returns them together with their ancestors.
    pub fn insert_package(
        &mut self,
        candidates: Vec<Candidate>,
    ) -> Result<BTreeSet<EntryId>, Rejection> {
        let (first_id, mut members) = (self.next_id, BTreeSet::new());
        let mut spent_outpoints = HashSet::new();
        let result = candidates.into_iter().try_for_each(|candidate| {
            let txid = candidate.txid;
            let id = self.ids.get(&txid).copied().unwrap_or_else(|| self.insert_entry(candidate));
            let package = self.entries[&id].package.iter();
            let added: Vec<_> = package.filter(|member| members.insert(**member)).collect();
            if members.len() > MAX_PACKAGE_TRANSACTIONS {
                return Err(RejectReason::PackageTooLarge { count: members.len() }.for_txid(txid));
            }
            let duplicate = (added.into_iter())
                .flat_map(|id| list_spent_outpoints(&self.entries[id].candidate.transaction))
                .find(|outpoint| !spent_outpoints.insert(*outpoint));
            duplicate.map_or(Ok(()), |outpoint| {
                Err(RejectReason::DuplicateInput { outpoint }.for_txid(txid))
            })
        });
        if let Err(rejection) = result {
            for entry in self.entries.split_off(&first_id).into_values() {
                self.ids.remove(&entry.candidate.txid);
                self.byte_count -= entry.count_bytes();
            }
            return Err(rejection);
        }
        members.iter().for_each(|id| self.get_entry_mut(*id).standby_block_count = 0);
        Ok(members)
    }

    fn insert_entry(&mut self, candidate: Candidate) -> EntryId {
        let id = self.next_id;
        self.next_id += 1;
        let parents = candidate.parents.iter().filter_map(|txid| self.ids.get(txid));
        let ancestors: BTreeSet<_> = parents.flat_map(|id| &self.entries[id].package).collect();
        let package = ancestors.into_iter().copied().chain([id]).collect();
        self.ids.insert(candidate.txid, id);
        let rank = Rank::new(0, id);
        let entry = Entry { candidate, package, rank, replacement_rate: 0, standby_block_count: 0 };
        self.store_entry(id, entry);
        id
    }

    fn store_entry(&mut self, id: EntryId, entry: Entry) {
        self.byte_count += entry.count_bytes();
        self.entries.insert(id, entry);
        let fee_rate = compute_fee_rate(&list_members(&self.entries, id));
        self.get_entry_mut(id).rank.fee_rate = fee_rate;
    }

    fn get_entry_mut(&mut self, id: EntryId) -> &mut Entry {
        self.entries.get_mut(&id).expect("an entry is removed only with all references to it")
    }

    /// Activates `members`, which include their ancestors, if each pays more than its conflicts.
    pub fn replace_conflicts(&mut self, members: &BTreeSet<EntryId>) -> Result<(), Rejection> {
        let mut conflicts = BTreeSet::new();
        for id in members.iter().filter(|id| !self.is_active(**id)) {
            let descendants = members.range(id..).map(|member| &self.entries[member]);
            let descendants = descendants.filter(|entry| entry.package.binary_search(id).is_ok());
            let fee_rate = descendants.map(|entry| entry.rank.fee_rate).max().unwrap_or(0);
            let candidate = &self.entries[id].candidate;
            for outpoint in list_spent_outpoints(&candidate.transaction) {
                let Some(conflict_id) = self.spenders.get(&outpoint) else { continue };
                let entry = &self.entries[conflict_id];
                let (conflict, conflict_rate) = (entry.candidate.txid, entry.replacement_rate);
                if fee_rate <= conflict_rate {
                    let reason = RejectReason::ReplacementFee { fee_rate, conflict, conflict_rate };
                    return Err(reason.for_txid(candidate.txid));
                }
                conflicts.insert(*conflict_id);
            }
        }
        self.deactivate_with_descendants(conflicts);
        members.iter().for_each(|id| self.activate_package(self.entries[id].rank));
        Ok(())
    }

    fn activate_package(&mut self, rank: Rank) {
        self.fee_bands.take();
        for id in self.entries[&rank.get_id()].package.clone() {
            let entry = self.get_entry_mut(id);
            entry.replacement_rate = entry.replacement_rate.max(rank.fee_rate);
            let entry = &self.entries[&id];
            if self.active.insert(entry.rank) {
                let outpoints = list_spent_outpoints(&entry.candidate.transaction);
                self.spenders.extend(outpoints.map(|outpoint| (outpoint, id)));
            }
        }
    }

    /// No other step of admission visits descendants. Each visit undoes one earlier activation.
    fn deactivate_with_descendants(&mut self, mut ids: BTreeSet<EntryId>) {
        while let Some(id) = ids.pop_first() {
            self.get_entry_mut(id).replacement_rate = 0;
            let Entry { candidate, rank, .. } = &self.entries[&id];
            self.active.remove(rank);
            for outpoint in list_spent_outpoints(&candidate.transaction) {
                self.spenders.remove(&outpoint);
            }
            let txid = candidate.txid;
            let outputs = OutPoint { txid, vout: 0 }..=OutPoint { txid, vout: u32::MAX };
            ids.extend(self.spenders.range(outputs).map(|(_, child)| *child));
        }
    }

    /// Evicts down to 90% of `max_bytes`, so that the cost of sorting is amortized. The next block's
    /// packages always stay. `salt` must be secret, and must change only with each block.
    ///
    /// The evicted entries remain candidates for the next block, in a file in `spill_directory`.
    pub fn trim(&mut self, max_bytes: usize, salt: ([u8; 32], u64), spill_directory: &Path) {
        if self.byte_count <= max_bytes {
            return;
        }
        let spill = self.spill.take().map_or_else(|| Spill::create_in(spill_directory), Ok);
        let spill = spill.and_then(|spill| spill.append_entries(&self.entries));
        let next_block = select_packages(&self.entries, BLOCK_SLOT_COUNT);
        let mut retained: HashSet<_> = next_block.ids.into_iter().collect();
        let mut byte_count: usize = retained.iter().map(|id| self.entries[id].count_bytes()).sum();
        let ranks = rank_for_retention(&self.entries, max_bytes / 2, salt);
        for id in self.list_distinct_ids(&ranks) {
            if !retained.contains(&id) {
                byte_count += self.entries[&id].count_bytes();
                retained.extend((byte_count <= max_bytes / 10 * 9).then_some(id));
            }
        }
        self.rebuild(&HashSet::new(), |entry| retained.contains(&entry.rank.get_id()));
        self.spill = spill.inspect_err(log_spill_error).ok();
    }

    /// Iterates over the distinct entries of `packages`, parents first.
    fn list_distinct_ids(&self, packages: &[Rank]) -> impl Iterator<Item = EntryId> {
        let mut visited = HashSet::new();
        let members = packages.iter().flat_map(|rank| &self.entries[&rank.get_id()].package);
        members.copied().filter(move |id| visited.insert(*id))
    }

    fn select_block(&mut self) -> Vec<Candidate> {
        let spilled_block = self.spill.take().and_then(|spill| {
            let block = spill.append_entries(&self.entries).and_then(Spill::select_block);
            block.inspect_err(log_spill_error).ok()
        });
        spilled_block.unwrap_or_else(|| {
            let ids = select_packages(&self.entries, BLOCK_SLOT_COUNT).ids;
            ids.iter().map(|id| self.entries[id].candidate.clone()).collect()
        })
    }

    /// Removes the transactions of the next block and their conflicts. Returns them parents first.
    pub fn take_block(&mut self) -> Vec<Candidate> {
        let block = self.select_block();
        let ids = block.iter().filter_map(|candidate| self.ids.get(&candidate.txid));
        let confirmed: HashSet<_> = ids.copied().collect();
        self.entries.retain(|id, _| !confirmed.contains(id));
        let spent_outpoints: HashSet<_> = block
            .iter()
            .flat_map(|candidate| list_spent_outpoints(&candidate.transaction))
            .collect();
        for entry in self.entries.values_mut() {
            let is_active = self.active.contains(&entry.rank);
            entry.standby_block_count = if is_active { 0 } else { entry.standby_block_count + 1 };
        }
        self.rebuild(&confirmed, |entry| {
            let mut outpoints = list_spent_outpoints(&entry.candidate.transaction);
            entry.standby_block_count < STANDBY_BLOCKS
                && !outpoints.any(|outpoint| spent_outpoints.contains(&outpoint))
        });
        block
    }

    pub fn remove_with_descendants(&mut self, txid: Txid) {
        self.rebuild(&HashSet::new(), |entry| entry.candidate.txid != txid);
    }

    /// Removes everything, and returns it parents first.
    pub fn drain(&mut self) -> Vec<Candidate> {
        std::mem::take(self).entries.into_values().map(|entry| entry.candidate).collect()
    }

    /// Removes the entries that fail `is_retained` with their descendants, and activates the best of
    /// the others. The entries in `confirmed` are already removed. Discards the spill file.
    fn rebuild(&mut self, confirmed: &HashSet<EntryId>, is_retained: impl Fn(&Entry) -> bool) {
        let Self { entries, next_id, .. } = std::mem::take(self);
        for (id, mut entry) in entries {
            entry.package.retain(|member| !confirmed.contains(member));
            let is_present = |member: &EntryId| *member == id || self.entries.contains_key(member);
            if is_retained(&entry) && entry.package.iter().all(is_present) {
                self.ids.insert(entry.candidate.txid, id);
                self.store_entry(id, Entry { replacement_rate: 0, ..entry });
            }
        }
        for rank in select_packages(&self.entries, usize::MAX).packages {
            self.activate_package(rank);
        }
        self.next_id = next_id;
    }

    pub fn get_fee_market(&self, tip_height: u32) -> FeeMarket {
        let bands = self.fee_bands.get_or_init(|| self.compute_bands()).clone();
        FeeMarket { tip_height, bands, ..FeeMarket::default() }
    }

    fn compute_bands(&self) -> Vec<FeeBand> {
        let mut visited = HashSet::new();
        let slot_rates = self.active.iter().rev().flat_map(|rank| {
            let package = self.entries[&rank.get_id()].package.iter();
            std::iter::repeat_n(rank.fee_rate, package.filter(|id| visited.insert(**id)).count())
        });
        let slot_rates: Vec<_> = slot_rates.take(FeeMarket::SLOT_COUNT).collect();
        let to_band = |rates: &[u64]| FeeBand { fee_rate: rates[0], slot_count: rates.len() };
        slot_rates.chunk_by(u64::eq).map(to_band).collect()
    }
}
